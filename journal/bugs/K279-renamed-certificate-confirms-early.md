# K279: a confirmation succeeds early while a replica's certificate changes its name

**Found by** an independent model tester of the fix of [K232](K232-renamed-certificate-leaves-expired-entry.md), which caused it. No release has it.

**How it showed.** During each of 8 renames, a confirmation succeeded with 3 of 4 nodes and reported no other. The replica then answered from before that write for up to 93 ms, without the stale mark.

**Cause.** The last step of a rename registers at the usual location. That registration took the process's own private row for that of an ended predecessor on the same listener, and removed it.
A confirmation in progress held only that row, so it stopped waiting before the node had applied the registration.

**Fix.** A registration removes no row of its own process. The node removes that row once its store has the new one, as it does the row of the earlier name.

**Cost.** One more roster update for each rename.

**Test.** `roster.TestReturnToTheUsualLocationCompletesNoConfirmation`, with a mutation. The earlier tests had no listener ID.

**Real processes.** The tester's case passes, in one run.

## A rename that is reverted on a lagging replica
The same tester read that a replica which lags over 15 s could lose both rows. Renamed from A to B, it removes A's row. Renamed back before its store shows that, it takes A's row for current, and removes B's.

Each such removal now depends on the row that it leaves, unless the node has stopped serving for good. `roster.TestRevertedRenameOfALaggingMemberKeepsAnEntry` shows it, with a mutation.
The tester's three attempts did not reach that state with real processes.
