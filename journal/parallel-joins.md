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

Both targets are still missed. We do not know the cause of the 71 ms. Joins of Large records, and joins on separate machines, were not measured.

## Not built

- **Huge pages for the index.** Random access to it is a tenth of a join's CPU time. A prototype with `MADV_HUGEPAGE` halved that part, but loading took longer, and memory would return in units of 2 MiB. One run, on a busy machine.
- **Values during the index.** The index now takes about 0.3 s, which bounds the gain, and values would compete with it for the link and the cores, so the replica would serve later.
- **Requests in file order.** A request is a range of versions, which is the order of a log file, and the source sorts it by location. Compaction keeps the order within each victim.
- **A new chunk format.** None is needed. Earlier releases read chunks that start with a whole key, and a chunk of theirs that does not is decoded after its predecessor.
