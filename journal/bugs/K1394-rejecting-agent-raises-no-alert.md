# K1394: no alert for an agent that rejects every state while its keys keep changing

**Found by** a tester, on 10bfdb47. bde1430 has it too.

**How it showed.** Beside a broken module and two writes a second, no confirmation succeeded for 12 minutes, and no alert fired.

**Cause.** The agent alternates between `lagging` and `rejecting`. `TidemarkAgentsInDoubt` needs one state for 10 minutes, and the index of `TidemarkAgentStalled` covered only `lagging`.

**Fix.** That index covers both.

**Cost.** An agent that rejects unchanged keys raises both alerts.

**Test.** `agenthost.TestOldestPendingIndexStaysWhileAnAgentRejectsEachChange`.
