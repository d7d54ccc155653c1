# K879: `fleet remove --silent-for` keeps a dead agent that has not expired

**Found by** a tester, on bde1430.

**How it showed.** With `member-timeout 0`, a replica and an agent died. `--silent-for 10s` removed only the replica, and confirmations kept failing.

**Cause.** `selectAgents` takes 3 s as the silence of every agent that has not expired.

**Fix.** A host reports the whole seconds of each silent agent's silence. For the agents of a silent host, the voter counts that host's missed heartbeats.
With `member-timeout 0` such an agent raised no alert either, so `TidemarkAgentsInDoubt` now covers silent agents.

**Cost.** A host's report has one group for each distinct silence, and changes every second while an agent is silent. The agents of a host of 0.4.0 still count as silent for 3 s.

**Test.** `agenthost.TestRemovalBySilenceTakesAnAgentThatHasNotExpired` and `TestRemovalBySilenceTakesTheAgentOfASilentHost`.
