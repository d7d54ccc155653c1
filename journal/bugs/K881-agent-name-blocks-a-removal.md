# K881: an agent with a node's name blocks `fleet remove`

**Found by** a tester, on bde1430.

**How it showed.** A read-only client ran an agent with the name of a lost replica. The removal of that name exited with 3, and so did the reverse case.

**Cause.** Nodes and agents are selected apart, and each selection refuses a running name unless it has a silent row of its own kind.

**Fix.** Nodes and agents are selected together. A running one blocks the command only if no silent row of either kind has its name, as was already the rule within each kind.

**Cost.** A removal that is meant for a replica that still runs now takes a cut-off agent with the same name, instead of being refused. The same command took that agent before, as soon as the replica had stopped.
An option for the owner was rejected, because an autoscaler's hook knows only the name. Since [K1245](K1245-removal-of-a-running-node-takes-its-agent.md), only the role `remover` has this cost.

**Test.** `agenthost.TestRunningAgentDoesNotBlockTheRemovalOfANodeWithItsName`. The tester's cases cover both directions.
