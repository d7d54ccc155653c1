# K879: `fleet remove --silent-for` keeps a dead agent that has not expired

**Found by** a tester, on bde1430.

**How it showed.** With `member-timeout 0`, a replica and an agent died. `--silent-for 10s` removed only the replica, and confirmations kept failing.

**Cause.** `selectAgents` takes 3 s as the silence of every agent that has not expired.

**Status.** Open, and no fix has been built. A host could report each agent's silence.

**Test.** `agenthost.TestRemovalBySilenceTakesAnAgentThatHasNotExpired` is expected to fail.
