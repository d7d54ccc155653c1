# K881: an agent with a node's name blocks `fleet remove`

**Found by** a tester, on bde1430.

**How it showed.** A read-only client ran an agent with the name of a lost replica. The removal of that name exited with 3, and so did the reverse case.

**Cause.** Nodes and agents are selected apart, and each selection refuses a running name unless it has a silent row of its own kind.

**Status.** Open, and no fix has been built. Accepting a silent row of either kind would let the removal of a running replica take another team's agent that is only cut off, so the command needs an owner too.

**Test.** `agenthost.TestRunningAgentDoesNotBlockTheRemovalOfANodeWithItsName` is expected to fail.
