# Agents in the cluster

**Problem.** With OPA, Traefik and a cache behind a replica that was then cut off, a revocation with `--wait-fleet` succeeded, and all three still allowed the request.
A mirror's lease does not help, because such a consumer cannot check one. The cluster must know of it, and time must never count as its confirmation.
[fleet.md](../docs/fleet.md#agents) has the result. The options below were compared on paper, and only the chosen ones were built.

## What a host reports

| Option | Result |
|---|---|
| Agents as members of the roster | 30,000 IDs in each heartbeat's report, and every wait would be for all of them |
| The lessors' list of 64 lagging prefixes | It names no agent. It merges on overflow, so 500 OPAs that reject one module would fail the writes of neighbouring keys until the fix |
| **A position, and the serials of the agents that lag** | Nothing for a current agent, and about 2 bytes for one that lags. The waiting node has the prefixes in the rows, so its choice is exact |

Positions are kept for each agent, and not for each of its prefixes, since a consumer activates whole states.

"All my agents but these" must say which agents are meant. Three drafts were wrong:

| Draft | Counterexample |
|---|---|
| The agents that have a stream | An agent's stream ends, and its consumers go on |
| The serials up to a maximum | The host would have to remember each serial for as long as a delayed update might still add its row |
| The rows up to a version | A lagging waiter still has the row of an agent that has moved away, and the old host no longer lists it |

Now the journal decides: a host answers for each row that names it, and lists one without a stream as lagging. A report counts only once the waiter has its batch.
For the same reason a wait checks all hosts at one head. It cannot settle them one by one, as it does members, because an agent can move to a settled host.

## The row

The key begins with the name in the client's certificate. So no rule is needed against a takeover or a squatted name, and two agents with one name have two rows.

- **A restart replaces the row.** A row for each process would cover copies exactly, but a restart after a power loss would fail waits until its predecessor had expired.
- **Copies.** Two running processes with one key take the row from each other. The first draft gave a process a new key when the same rival had taken the row twice.
  Seed 423311976693829 showed a dead predecessor doing that with two delayed registrations, which left a row that expired. Now a registration names the process
  to which it has lost the row, which proves that both were running.
- **A delayed registration can follow a deregistration,** and the row then expires (seed 423311976693811). A condition on the table's latest removal would starve
  registrations during a rolling deployment, and a tombstone would not stop a request that is delayed before the node. The failure is on the safe side, so it stays.
- **Registration is a request of its own,** and not a field of `start`. A mirror opens several streams to hedge and to spread, and each would have taken the row.
- **The number of consumers** is in the row, because an agent that restarts beside a paused OPA would otherwise see no consumer, and confirm.
- **A client may take as much as remains free.** A fixed number for each name would be wrong both for one certificate on 30,000 hosts and for 30,000 certificates.
- **A backup has the rows,** unlike the roster's. Consumers keep enforcing through a restore, and may have writes that it has lost. The rows name hosts of the old cluster, so they expire by the usual rule.
- **Changes of permissions wait for no agent.** They accept no expired holder, so one dead agent of 30,000 would fail each of them, and consumers enforce no grant.

## Cost

The writer orders one row for a start, one for a first consumer and one for a move, up to 256 in an update. A running agent adds nothing to a batch, and only a lagging one to a report.
The table keeps a list of its latest changed keys, so its followers need no scan.

`go test ./internal/serving/agenthost -bench ThirtyThousand` has 30,000 agents on 600 hosts. One run, on a shared 2.8 GHz core:

| Work | Time |
|---|---|
| The writer checks one registration, and its table follows it | 15 µs |
| The writer looks for expiries, ten times a second | 5 µs |
| A confirmation of a key that one agent holds | 94 µs |
| A confirmation of a key that all hold | 4.6 ms |

The last row is paid by the node that takes the call, under the roster's mutex. It is linear in the agents that hold the key, because the result counts them.

The writer's CPU time with that many real connections is not measured. `tidemark-bench mirrors-as-agents --mirrors 1000 --rate 100 --records 5000 --duration 3s`, once on three shared cores
with the whole cluster, confirmed every write, with a p99 of 252 ms. With 3,000, neither agents nor plain mirrors finished their start on those cores within 40 s.

## Checks

`TestAgentChurn -agents 30000 -agent-churn-duration 30s` ran once, in 17 minutes and 5 GB. In 58 simulated seconds, 23 nodes registered the agents with 616 updates, and
their consumers made 2.8 million activations. 10 agents were replaced, 3 of them silently. None of 293 confirmations was false. That run has no other fault, and is far shorter than an hour.

Three reports of `TestAgentSeeds` were errors of its new checks. One expected no row after a deregistration, and one followed a process that had been replaced.
One (seed 423311976694000) did not know that a consumer's records equal those of a later cursor when a key was created and deleted in between.
