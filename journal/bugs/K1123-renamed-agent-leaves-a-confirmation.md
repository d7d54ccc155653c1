# K1123: a waiting confirmation omits an agent whose certificate gets another name

**Found by** a tester, on 7a364663. The fix of [K916](K916-renamed-agent-leaves-its-entry.md) caused it, and it was never released.

**How it showed.** While `delete --wait-fleet` waited for a paused OPA, its agent registered again under a renewed certificate. The command exited with 0, and OPA allowed the revoked user.

**Cause.** The registration moves the row to another key. A confirmation omits rows that were added after its start, and the former row was gone.

**Fix.** A row takes the `addedVersion` of a row with the same agent name and directory ID that disappears in the same step. The process ID is not compared, because a node can skip the states between a rename and a restart.

**Cost.** One more pass over the changed rows.

**Test.** `agenthost.TestWaitingConfirmationFollowsARenamedAgent`.
