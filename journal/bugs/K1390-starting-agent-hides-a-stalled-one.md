# K1390: a starting agent hides a stalled one from `TidemarkAgentStalled`

**Found by** a tester of the fix of [K1255](K1255-K1258-gaps-in-alerts-and-runbooks.md), on 10bfdb47. It was never released.

**How it showed.** Beside an agent that started every 45 s, a paused OPA raised no alert in 8 minutes. Overlapping starts of healthy agents raised it.

**Cause.** An agent that has activated nothing has index 0, so the least pending index was 1 during every start.

**Fix.** Such an agent counts from the batch at which the voter first saw its row.
The first version counted from each change of the row. A reviewer showed that an OPA in a restart loop then raised no alert ([K1443](K1443-restarting-opa-raises-no-alert.md), open in part), so a change keeps that batch while the agent has activated nothing.

**Cost.** 8 bytes for each agent on a voter.

**Test.** `agenthost.TestStartingAgentIsPendingSinceItsRegistration`.
