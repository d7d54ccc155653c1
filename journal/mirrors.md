# The client's side of mirrors

**Problem.** A service that enforces policy needs its few prefixes in memory, with the promises of a replica (I18). A read must take at most 200 ns,
lease check included, and must not allocate. A change must not copy the state.

## The records

Each state is immutable and published with one atomic store, so a read is one clock reading, one load and one lookup.

| Option | Why not, or why |
|---|---|
| A Go map under a lock | Reads take a lock, and a view at one cursor blocks changes |
| A copy of a map for each commit | The cost of a change follows the size of the state |
| A copy-on-write B-tree alone | A get among 20,000 keys with long common prefixes makes about 15 string comparisons. Estimated above the budget, and not built |
| **A hash trie for gets, and a B-tree of the keys for lists** | Chosen. A put of an existing key copies one path of the trie, and does not touch the B-tree |

The trie also gives `Watch` its events: it compares two versions and skips the nodes that they share. So no queue exists for a slow caller, and
a consumer such as an agent can compute the difference from any state that it has delivered.

## Two streams at once

A mirror that moves must not refuse a read, so it opens the new stream first. The protocol's first draft let it commit from only one stream at a time, which needs a
handover with its own waiting state, because the new stream's snapshot can be behind the old stream's latest commit.

Persistent records remove that. Each stream keeps its own version, and the mirror publishes the one with the greatest position. Every commit of every stream is then one that reads
show or have passed, which is all that an acknowledgement or a lease requires. Leases combine as a maximum. A stream that ends without a surrender leaves its lease behind, since its node still counts it.

Spreading is the same move, tried once. An endpoint that names unreachable nodes, as behind a load balancer, therefore costs one failed connection and no delay.

## Decisions that users see

- A lost grant and the memory limit fail reads, but do not end the mirror. A grant that is withdrawn by mistake would otherwise need a restart of every service.
- A lost stream marks reads stale at once. The next node reports only the stale periods that it sees after the mirror has arrived, so the mirror could miss a failover.
- A `View` is evaluated at the time at which it was taken. Checking the lease in each of its calls would let one view fail halfway, and would still not put an old view under a confirmation.
- The mirror uses the types and the rule of `servingstate` for bounds, but not its `Machine`. That has no lease, and it allocates on each read while a bound is exceeded.

## Wrong guesses

- The first checker required a mirror's cursor to reach each confirmed cursor. A confirmation waits only for the mirrors of its keys, so the check compares records instead.
- The simulator's first rule was that no input leaves a tick due. A mirror that resumes from a pause has its timeouts due after the first buffered response, so the rule holds only after a tick.

## Measurements

Each is **one run** of `tidemark-bench main --duration 20s --loss 0.1` at peak on one 32-core AMD EPYC VM, with every state of every mirror checked. The replicas alone missed
their own p99 there by far, because the cluster, the load and the emulated network share the cores. The prefix that all mirrors hold gets about one write a second.

| Arguments | Mirrors over the floor, p50 and p99 | Worst replica's p99 | `ap-south-replica-1` | Writer | The mirrors' processes |
|---|---|---|---|---|---|
| `--mirrors 1 --mirror-prefixes 400` (T20: 1% of the keys, in us-east) | 13 and 41 ms | 84 ms | 1.12 cores, 473 MB | 2.47 cores | 0.057 cores, 53 MB; current 0.47 s after its start |
| `--mirrors 10000 --mirror-regions ap-south` | **182 and 706 ms** | 104 ms | **5.15 cores,** 1,167 MB | 2.21 cores | 2.49 cores, 7.7 GB; 99% current 1.6 s after their start |
| `--mirrors 40000` | Did not end within the 160 s that the run was given. The cause was not examined | | | | |

**T19 is missed.** 10,000 mirrors add 4.0 cores to their replica, where the target is 2, and their p99 is 14 times the target. They add 0.7 GB, and nothing to the writer, which meets those parts.
No read was refused, but the mirrors reported 19,151 stale updates, so renewals were late too. The replica's threads waited 8.5 s each second for a core, against 1.3 without mirrors.
The 10,000 mirrors ran in two processes of four threads each, whose collections of a 4 GB heap count toward their latency. The shares of those two causes are not known.

T20's read is `go test ./client -run '^$' -bench MirrorGet`, with 20,000 keys in 400 prefixes, on the same VM. No read allocates.

| Trie | Uniform keys, present | Uniform keys, absent |
|---|---|---|
| A separate node for each leaf | 334 to 495 ns | 348 to 462 ns |
| Leaves in their branches | 276 to 433 ns | 310 to 374 ns |

A profile showed cache misses in the trie as the largest part, so each branch now holds its leaves by value. The ranges of six runs overlap, and the second row reads its keys from
consecutive memory, so that change shows no gain by itself. **T20's 200 ns is missed:** Zipf keys take 231 to 313 ns.

## A retry storm

`TestWriterSyncFailsBesideMirrors -full` opens 5,000 mirrors at once. On three shared cores with all twelve nodes, only 118 had opened after 30 s. In the code, a mirror whose node was
stale or slow tried every other address at intervals of 100 ms, and abandoned each attempt after 3 s. The pause now doubles with each attempt, up to 8 s, and the timeouts double after each
timeout, up to four times. A second run on the same cores was stopped after 4 minutes without a result, so that test has not passed at full size.
