# Membership as a lease

## Problem
A killed replica stayed in the roster until an operator removed it. Without a bound every wait then failed, and with
`max-staleness 30s` every wait took 30 s, for good. At 400 replacements an hour that state was permanent.

## What a silent member does at its bound
A member that hears nothing cannot tell a lost quorum from a partition, and the writer cannot tell a dead member from one that
is cut off. So either the member stops and a lost quorum stops every service, or it keeps serving and a result must say so.
`experiments/fleet-lease/compare.py` measures both on a local cluster, here in two runs on a machine with other load.

| Design | Wait with ap-south cut off | It then serves | Reads answered during 20 s without a quorum |
|---|---|---|---|
| Stop at the bound: `max-staleness 6s` | 6.4 and 6.4 s, `fenced` | Nothing | 32%: those before the bound |
| **Serve stale: the default** | 8.4 and 9.1 s, `expired` | Both keys, marked stale | 100% |
| Serve stale, with 6 s for `access/` | 9.5 and 9.9 s, `expired` | Only `routing/` | 27 and 28% of `access/`, and 100% of `routing/` |

In each, all nodes confirmed again within 2 s of the voters' restart.

Serving stale is the default, because the other makes the quorum a single point of failure for 40,000 services. Its cost is a
weaker promise: a client that ignores the stale mark, as stock etcd clients do, can read a withdrawn rule from an expired node.

Options that we did not build:

| Option | Why not |
|---|---|
| Stop at a long bound, such as a day | A wait lasts as long as the bound |
| Take a refused connection as proof of death | A vanished machine refuses nothing, and a firewall refuses for a live one |
| Stop at the bound, unless a majority of regions say that they are stale too | It would give both properties for most failures, but needs a second quorum protocol among replicas. Untried |

## An expired member is not forgotten
The first sketch dropped the entry. The next wait would then have said "10 of 10 confirmed" while ap-south served `allow`, which is
the silent split again. So the entry moves to a second table that every result counts. Only the member's return or an operator clears it.
The table keeps 4,096 names, and merges older rows into a count for each region.

A review found that the CLI of 0.2.0 still printed "8 of 8 nodes confirmed" beside an expired replica, and that stock etcd clients hide the count.
Reporting is not enough for a caller that cannot see the report, so success beside an expired member now needs the option `accept_expired`.

A bound that is set later does not reach a member that has already expired. Such a member makes confirmations fail, so that success always
means that no key with a bound is served from before the write.

## Why an eviction has two steps
Silence at the writer does not date the member's last proof: its reports can be lost while the journal still reaches it. Dropping the
entry after one bound of silence would leave it serving for up to another bound. So the writer marks the entry, a member takes no proof from a
state that has its mark, and the bound counts from the mark. `member-timeout` then has no part in safety, and changing it needs no registrations.

The mark clears the lowest bit of the member's ID. A node of 0.2.0 takes that for a replacement and registers again, so fencing and
`fleet remove` are safe during a rolling upgrade. Renewal through the journal would need no mark, but costs a write for each member every few seconds.

Silence is counted in heartbeats. With a clock, the writer would have marked the whole fleet at the end of every outage.

## The default of 10 s
Seconds until every node confirms again, in ten trials each:

| Fault, with an immediate restart | Seconds |
|---|---|
| The writer is killed, or loses power | 0.7 to 1.3 |
| The farthest replica is killed | 3.2 to 3.5 |
| The farthest replica is wiped | 4.1 to 4.5 |

The sample units wait 1 s before a restart, and a large store takes longer to open. With 10 s the mark comes after about 6 s of silence, so these faults weaken no
confirmation. A longer timeout costs more: with a death every 9 s, the share of waits that one delays is 1 - exp(-T / 9 s), which is 67% at 10 s and 96% at 30 s.

In [an hour with 400 deaths](earlier-figures.md#confirmations-while-machines-vanish), 69% of the waits named a member that had died within 10 s, and no running node expired.

## Whose word counts
Any node's key could report for every member, and a report of batch 2⁶⁰ counted for ever.

| Option | Result |
|---|---|
| Each member signs each report | About 50 µs to verify, so 5 cores for 1,000 members at 100 confirmations a second (computed) |
| A MAC for each pair of member and waiting node | Reports grow with the number of waiting nodes, and cannot be merged by position |
| Secret member IDs | Any node can request reports, and so learns them |
| **A report counts for the entries of its sender's certificate name, and only those merge** | Chosen. It costs a shared certificate nothing. A replica below a parent of another name reports directly |

## Replacing an entry
Containers share host names and paths, so a data directory now has a random ID. A wiped node then has a new location, and its old entry
would be reported as expired for good. It is removed if the new process has the same boot ID, network namespace, listen address and path,
because the kernel would not have let it bind that address otherwise.

## Many waits
One run each on loopback, on a machine with other load.

| Change | Case | Before | After |
|---|---|---|---|
| Wait for a cursor in the queue that reads use | 9,000 waits for a future cursor: the writer's extra cores, and another client's p99 for puts | 0.76, 977 ms | 0.06, 13 ms |
| Group waits by the member that holds them up, and name only 100 nodes | 2,000 silent members and 5,000 waits: another client's slowest confirmation | 5.2 s | 1.0 s |
| Let late results queue apart | The same | 1.0 s | 57 ms |

## Wrong guesses
- We expected that decoding the roster once, with sorted names, would make results cheap enough. It left 0.2 ms for each result under the mutex, and 5.2 s in all.
- "The store is empty" did not mean "the directory is new". A voter of 0.2.0 can stop with all its data in the log, and then lost its entry's location.
- A node that starts on a full disk could not write its ID, and exited.
- The first simulator seeds missed 6 of 40 mutations, since few had a writer for as long as an eviction takes. Most seeds now have few other faults,
  and cut a member off just after it has seen its mark or a new bound. Two mutations were then caught by some sets of 120 seeds and not by others, and have tests of their own.
- The README's tour failed in its last line, which we took for a slow election. The node sent the next write to a writer that had just reported its failed sync.

## The rules in full

This is the behavior when format version 4 was introduced. The manual has what users rely on.

### Mirrors

```sh
tidemark put access/payments/checkout deny --wait-fleet   # waits for the mirrors that hold this key
tidemark fleet wait --prefix access/payments/             # for those that hold a key with this prefix
tidemark fleet wait                                       # for all mirrors
```

A mirror answers under a lease of at most 5 s from its node, and is not in the roster. A confirmation waits until each mirror of
its keys has acknowledged the changes of those keys, has surrendered its lease, or has no lease left. It says nothing about a mirror's other keys.
So **mirrors never delay a confirmation by more than 5.15 s.** With a shorter timeout, the result can list `mirrors of NODE` as unconfirmed.

| Event | Confirmations that wait for up to 5.15 s |
|---|---|
| A mirror stops with `Close`, or moves because its node stops | None |
| A mirror crashes, pauses or loses its connection | Those of its keys, until its lease ends |
| A mirror loses a grant, or a staleness bound changes | Those of its keys, until it has surrendered or acknowledged |
| A node with mirrors crashes, is cut off, or stops before they have moved | All, until 5 s after it has restarted, was removed, or has missed four heartbeats |
| More than 64 prefixes lag on one node | Also those of neighbouring keys, since the node reports the latest ones under shorter prefixes |

- `WaitFleet` takes up to 10,000 `keys` and `prefixes`. Without any it covers all keys, as do `admin revoke` and the changes of permissions.
- With `--fleet-regions`, a mirror counts in the region of the node that granted its lease.
- A node grants leases only while the journal lists it as a *lessor*. It adds that row for its first mirror, and removes it 5 s after its last. A cluster without mirrors has no such row, and never waits.
- Leases need format version 4, because nodes of the previous release would confirm without them.

### Agents

A proxy or a policy engine cannot check a lease, and keeps enforcing what it has after its agent has died. So the journal lists each agent with
its prefixes, and a confirmation of those keys waits until the agent's consumers have **activated** the change. It waits for no other agent.

| An agent is | When | A confirmation of its keys |
|---|---|---|
| Live | Its consumers have activated every change of its keys | Counts it as confirmed |
| Lagging | They have not, or its node has not reported | Waits. At the timeout it lists the agent as `unconfirmed` |
| Silent | It has no stream to its node, or it or its node has not reported for 3 s | Waits too, unless the agent is known to have the change |
| Rejecting | A consumer has refused the newest state | Fails without waiting, and lists it as `unconfirmed`. The next write to its keys gets a new chance |
| Expired | It has been silent for `member-timeout` | Fails without waiting, and lists it as `expired`, except with `--accept-expired` |

**An agent is never fenced,** not even with `max-staleness`. Its entry stays until it returns, deregisters or is removed, and it outlives the agent's node.

- Results have `agent_count`, `confirmed_agent_count`, and in `agents` the `state` and `reason` of up to 100 that have not confirmed. A reason includes the agent's own
  text only if the caller may read all of that agent's prefixes. A node passes on 8 different texts at a time.
- `tidemark fleet`, the status page and the metric `tidemark_fleet_agents` count the agents in each state. The first two list up to 1,000 that are not live, with the reason.
- An agent activates whole states. While it rejects one key, later writes to its other keys fail too.
- With `--fleet-regions`, an agent counts in the region of its latest node.
- `admin revoke` and the changes of permissions wait for no agent, since consumers enforce no grant. An agent that loses its grant gets no further change, and expires.
- A Go service with a cache or a compiled policy of its own can be an agent: set `MirrorOptions.Agent`, and call `ReportActivation`. Agents need format version 4.

| Event | The agent's entry |
|---|---|
| It starts | Is added before it delivers anything, so it delivers nothing from before that write |
| It starts with `--allow-stale`, and cannot register within 2 s | Is added later. No confirmation covers it until then |
| It starts again with the same certificate name, name and directory | Is replaced. It keeps the former prefixes until the consumers have activated the new ones |
| It moves to another node | Names that node. A running agent causes no other write, unless its number of consumers changes |
| Another agent has its name | Stays. Each has its own, and both must confirm |
| It stops with its consumers, and deregisters | Is removed. A registration that was delayed can add it again, and it then expires |
| The cluster is restored | Is that of the backup, and expires unless the agent registers again. Before you remove `replicas-before-restore`, check that the agents which are newer than the backup are back |

An entry may have 64 KiB, and a node 10,000 agents. All entries share 32 MiB, of which one with three short prefixes takes about 220 bytes. The agents
of one certificate name may take as much as then remains free, so a single client gets half of the table, and cannot fill it.

### The roster

The journal lists every node that may answer reads: voters, replicas and embedded replicas. Membership is a lease, which a node
renews by answering the writer's heartbeat once a second. The answer may reach any voter that the writer can ask.
A running replica that cannot reach the writer registers again through another voter.

| Event | The node's entry |
|---|---|
| It starts | Is added before its first read |
| It gets SIGTERM, or `Close` is called | Is removed, if the node can reach the writer within 2 s |
| It starts again from the same data directory, host name and advertised host | Is replaced |
| It starts again with an emptied directory, on the same address and without a reboot | Is replaced |
| It crashes, pauses or is cut off | Stays at first. After 3 s the node is *silent* |
| It stays silent, with `max-staleness` for all keys | Is removed once the node is fenced. The node registers again before it answers |
| It stays silent, without that bound | Moves to the expired members. The node registers again before it answers without the stale mark |

An eviction has two steps. The writer first marks the entry, and a member that sees its mark registers again. The writer removes the entry
once the member's bounds, and at least 3 s, have passed since the mark. A marked member is stale 3 s after its last proof from before the mark.
One that was marked although it kept reporting through its parent sends its reports itself for 15 minutes. Silence is counted in heartbeats, so no member is evicted while the quorum is lost.
`tidemark admin set member-timeout 1m` makes confirmations wait longer for a member without a bound. The least value is 8 s, and with `0` no member expires.
If the response to a saved `admin set` is lost, the command exits with status 4, because a repeat could undo a later change. Run it again.

`tidemark fleet`, `verify` and the status page list silent nodes first, with their last confirmed cursor, and summarize expired nodes by
region. Their JSON output lists each node. The cluster keeps the names of 4,096 expired nodes, and merges older ones into a count for each region.

A node that starts answers no read until it has registered and passed a barrier, whatever its disk holds. Both need the writer.

A restore adds the entry `replicas-before-restore`, which makes confirmations fail until it is removed.

### Remove nodes

```sh
tidemark fleet remove replica-17          # from an autoscaler's hook, once the machine is gone
tidemark fleet remove --silent-for 1h     # every node and agent that has been silent or expired for that long
```

By a removal you attest that a node is gone, so confirmations stop waiting for it and stop reporting it. That keeps `expired`
meaningful: on a fleet whose hook removes each terminated machine, it names only the nodes that may be cut off.
`admin revoke` and `admin permissions apply` have no `--accept-expired`, because such a node still accepts the withdrawn access.

- Give the hook a certificate with the role `remover` (`tidemark certs tls --remover autoscaler`), which may do nothing else.
- The command can be repeated: a name that the cluster does not have is no error. A node is refused if it answers the called voter at its address,
  or if it still reports, however far it lags, to any voter that this one can ask. The command takes up to 5 s to find that out, 4 s more
  while a voter does not answer, and 2 s for each 256 nodes whose addresses drop packets, so raise `--timeout` from its 20 s for many of those.
- All attempts of a command share one request ID, and only the first that the journal records takes effect. So once the command has succeeded, a delayed attempt removes nothing.
  In format version 4, an attempt of an abandoned command also removes no entry that changed after the command started. The command needs this release of the CLI and of one voter.
- One command removes at most 5,000 nodes, or 4 MiB of entries.
- An agent is removed by its name too, and you attest that its consumers are gone as well. The command waits up to 6 s for it to become silent, and otherwise refuses.
  One that still runs registers again. Without names, the command takes any number of agents, in groups of 4,000.
- The voter that takes the call logs the caller and the names.
- A node with a bound is listed as `pending`, and leaves the roster once that bound has passed. A mistaken removal therefore never weakens a bound.
- A node of an earlier release with `--serve-stale` would answer from its disk if it started again while cut off. Start it on this release, or erase its data directory and then pass `--data-erased`.
- The command removes every silent entry of a name. To remove only an earlier entry of a node, run it while `tidemark fleet` shows that node live.
  If the node is not running and has several entries with `--serve-stale`, one may belong to a copy that still exists, so `--data-erased` also needs `--silent-for`.
  Give a duration that selects only the erased directories, or `1ms` if all are gone, as in an autoscaler's hook.
