# K1245: `fleet remove` for a running node takes a stopped agent with its name

**Found by** a reviewer of the fix for [K881](K881-agent-name-blocks-a-removal.md), which caused it.

**How it showed.** A replica and an agent were both named by their host, and the agent was stopped. After the runbook "Failed disk", a confirmation succeeded while the agent's files were old.

**Cause.** A name selected the silent rows of both kinds, although the runbook names a running node only to remove its earlier entry.

**Fix.** While a node with the name runs, an administrator's removal takes no agent, unless it has `--silent-for`. If nothing else is silent, the refusal names that flag.
The role `remover` keeps the rule of K881: a hook knows only a name, and attests that its machine is gone.

**Rejected.** A flag for the runbooks, which would leave the default unsafe. One rule for both roles, with which a running replica would again block a hook's removal of an agent.

**Cost.** An administrator needs `--silent-for 3s` to remove such an agent. Whoever follows the runbook with a `remover` certificate still removes it.

**Test.** `agenthost.TestRemovalByNameKeepsTheSilentAgentOfARunningNode`.
