# K1255, K1256 and K1258: gaps in the alerts and runbooks

**Found by** a reviewer who followed the runbooks on real processes, with Prometheus.

| Bug | How it showed | Cause | Fix |
|---|---|---|---|
| K1255 | A paused or dead OPA failed every confirmation of its keys, and no alert fired | Its agent is `lagging`, which no rule covered | `TidemarkAgentStalled` fires while the new `tidemark_fleet_agent_pending_index` does not advance |
| K1256 | After "Lost majority" with an erased voter, every confirmation failed | The runbook omitted `fleet remove` for that voter's earlier entry | It has that step. So do "Diverged node", and the remedy in the guarantees that erases a disk |
| K1258 | Until `permissions approve`, a restored cluster with a writer paged `TidemarkNoWriter`, whose runbook is "Lost majority" | The voters deny Prometheus, and the rule took absent metrics for an absent writer | `TidemarkNoVoterScraped` pages instead, and names both causes |

**Rejected, on paper.** Adding `lagging` to `TidemarkAgentsInDoubt`. Under constant writes some agent lags at every scrape.

**Cost.** One field in `FleetAgents`. Whoever routes alerts by name must add the two new ones.

**Tests.** `agenthost.TestOldestPendingIndexStaysWhileAnAgentIsStalled` covers the metric. `test.TestVotersThatDenyPrometheusAreNotTakenForALostWriter` evaluates the rules of K1258 in Prometheus.
`test.TestConfirmationsSucceedAfterTheRunbooksThatEraseAVoter` runs the `fleet` commands that it finds in the two runbooks of K1256. Both tests fail with the earlier text.
