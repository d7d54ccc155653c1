# K1390: a starting agent hides a stalled one from `TidemarkAgentStalled`

**Found by** a tester of the fix of [K1255](K1255-K1258-gaps-in-alerts-and-runbooks.md), on 10bfdb47. It was never released.

**How it showed.** Beside an agent that started every 45 s, a paused OPA raised no alert in 8 minutes. Overlapping starts of healthy agents raised it.

**Cause.** An agent that has activated nothing has index 0, so the least pending index was 1 during every start.

**Fix.** Such an agent counts from the batch at which the voter first saw its current row.

**Cost.** 8 bytes for each agent on a voter. An agent that never activates anything, and registers again more often than every 2 minutes, no longer raises the alert.

**Test.** `agenthost.TestStartingAgentIsPendingSinceItsRegistration`.
