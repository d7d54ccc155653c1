# K1245: `fleet remove` for a running node takes a stopped agent with its name

**Found by** a reviewer of the fix for [K881](K881-agent-name-blocks-a-removal.md), which caused it.

**How it showed.** A replica and an agent were both named by their host, and the agent was stopped. After the runbook "Failed disk", a confirmation succeeded while the agent's files were old.

**Cause.** A name selected the silent rows of both kinds, although the runbook names a running node only to remove its earlier entry.

**Fix.** While a node with the name runs, an administrator's removal takes no agent, unless it has `--silent-for`. If nothing else is silent, the refusal names that flag.
Nor does a `remover`'s, if that node has an earlier entry, which is the case of the runbooks.

**What remains.** Without an earlier entry, as when the command is repeated, a `remover` still removes the agent.
The request and the state then equal those of K881, in which a hook names the lost machine of an agent, and must succeed. So no rule of the cluster can decide both cases; the caller would have to say which it means.

**Rejected.** A flag for the runbooks, which would leave the default unsafe. One rule for both roles, with which a running replica would again block a hook's removal of an agent.

**Cost.** An administrator needs `--silent-for 3s` to remove such an agent. If a new node already runs under the name of a lost machine, one call of the hook removes only the lost node, and the lost agent fails confirmations until a second call.

**Tests.** `agenthost.TestRemovalByNameKeepsTheSilentAgentOfARunningNode` and `TestRemoverTakesOnlyTheEarlierEntryOfARunningNode`.
`TestRemoverKeepsTheSilentAgentOfARunningNodeWithoutAnEarlierEntry` is expected to fail.
