# Parallel joins

## Problem

A replica of 2M Small records served after 1.5 s and was complete after 6.3 s, for targets of 0.7 and 3. A profile of `BenchmarkJoin`, with both ends on three cores, gave these CPU-s for one join:

| Step | CPU-s | What serialized it |
|---|---|---|
| Encode the index; decode it | 0.7; 0.75 | One goroutine on each end |
| Source: look up, read and verify the values | 0.65, 0.65 and 0.8 | One read at a time |
| Joiner: list, verify and locate them | 0.9, 1.75 and 1.25 | Three streams, each of which waited for its own step |
| Joiner: write them to tmpfs | 2.4 | One write at a time |

The window is meant to bound the queue on the link. It stayed at three streams, and each stream also verified and wrote its response, so the window bounded the joiner's cores too.

## Changes

| Change | Its own gain |
|---|---|
| Each chunk of the index starts with a whole key, so up to four goroutines encode and decode chunks. The hash table is built last, one shard at a time | With three goroutines, encoding takes 0.22 s and decoding 0.16 (`BenchmarkIndex`, one run). A start loads its checkpoint the same way |
| Responses are stored in the background, and a replica keeps four requests in its disk's queue | Measured only together with the next row: the copy takes 3.0 s instead of 4.5 |
| The source does not verify a copy's values. After a mismatch the joiner asks again with verification, so the source still finds its corrupt value | 0.8 CPU-s of the source's 3.5, by the profile |
| The copy waits for the journal for as long as batches arrive. Before, it waited for 100 ms at most | Not measured on a narrow link. A test has a journal that lags for 1 s |
| A subscriber that reads a backlog pins it, within the limits of a long read | Four times the changes before it is trimmed. The import with 20 joiners was not run again |

`main --duration 24s --join-interval 8s --loss 0.1` on 32 cores and tmpfs, alternating, with three joins in each run. The commits also differ in other work on the transport.

| | Slowest join serves, s | Is complete, s | Joiners' p99, ms | Permanent replicas' p99, ms |
|---|---|---|---|---|
| Before | 3.34, 1.56, 1.55 | 11.2, 6.40, 6.31 | 48, 28, 24 | 45, 48, 21 |
| After the first four rows | 0.99, 1.00, 0.88 | 3.98, 4.24, 3.76 | 23, 71, 23 | 22, 25, 19 |

The 71 ms were probably [a stall during a collection](main-tail.md#attribution). Joins of Large records, and joins on separate machines, were not measured.

## Huge pages

Page faults were 40% of the decoding of an index in a new process: 0.45 of 1.15 CPU-s. An earlier prototype had loaded more slowly with huge pages, in one run on a busy machine.
A joiner now advises the next 200 bytes of its heap for each key, through one large allocation that it frees untouched. The index keeps its small chunks, which return to the heap one by one.
[The join serves 0.3 s sooner and is complete 1 s sooner](main-tail.md#changes). A start from a checkpoint does not use it.

## The time to serve

With six joins in one run, in ms from the start of the process: the index starts at 55 and is installed at 460-510. The joiner serves at 570-620 in the three regions with voters, 700 in sa-east, and 910-940 in ap-northeast and ap-south.
The benchmark adds about 60 for the joiner's network namespace. In a far region the limit is the first connection to the writer: TCP, TLS and gRPC's preface take three round trips, and the barrier a fourth.
From ap-south that is 765 ms, so the target of 700 needs a registration through a node that the joiner reaches sooner. That is not built.

## Twenty joiners during an import

`experiments/bootstrap/join-during-import.sh` with 3M records on a busy machine, twice for each version. It counts the upstreams that 21 replicas lost as trimmed.

| Cores of the 20 joiners | cfa861c | 169e834 | Index copies, for 21 replicas |
|---|---|---|---|
| Three, shared with the voters | 0, 0 | 0, 0 | 28-29, of which 7-8 were refused as busy |
| Two of their own | 0, 0 | 3, 0 | 28-33 |

So one machine does not reproduce the 53 losses that separate machines had, and these runs show no gain from the pin. With a tenth of a core each, joiners miss their parents' reports and move,
and the new upstream has pinned nothing for them. Most of these runs ended with expired joiners, in both versions.
[K751](bugs/K751-late-joiner-leaves-the-only-parent-with-its-backlog.md) has since stopped such moves.

## Not built

- **Values during the index.** The index now takes about 0.3 s, which bounds the gain, and values would compete with it for the link and the cores, so the replica would serve later.
- **Requests in file order.** A request is a range of versions, which is the order of a log file, and the source sorts it by location. Compaction keeps the order within each victim.
- **A new chunk format.** None is needed. Earlier releases read chunks that start with a whole key, and a chunk of theirs that does not is decoded after its predecessor.
