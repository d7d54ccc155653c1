# Read latency at 500,000 gets a second

## Problem
T8 asks for a p99 of 2 ms at half of a million gets a second. The benchmark reported 9 ms, and a p50 above 1 ms.

The first fault was in the benchmark. It halved the rate that it had reached, so a faster replica was tested at a higher load, and it
started from an empty page cache. It now has a cold phase, a warm phase, and a fixed 500,000/s. With 400,000 keys and three regions, that gave 4.5-6.0 ms.

## Roofline
A get is about 2 µs of work in the replica. The rest is handoffs: caller, sender, gRPC's writer, the node's reader, handler and writer,
the client's reader, and the callbacks. On these virtual machines a lone get between two idle processes takes 150-320 µs, against
65 µs inside one process that never lets its threads sleep. A batch's round trip under load is 550-850 µs, and 13% of the replica's and 29% of the
generator's CPU samples are in the kernel's context switch. So the floor is set by thread wakeups, and the tail by whatever stops all threads.

## What was found
An execution trace of one second on the quiet 32-core machine, 400,000 keys, 20,000 writes/s:

| Cause | Evidence | Change |
|---|---|---|
| Garbage collection | 5-6 cycles a second, each with 6-8 ms of marking and two stops of about 1 ms. The garbage was decoded requests, a value buffer for each batch, and pooled buffers that each cycle dropped | The buffer and the request are reused. The request alone took allocation from 75 to 45 MB/s, half of which is replication |
| A descheduled reader | The index's writer waited for it, and all other readers for the writer: 35 ms of waiting a second, and 900 ms on a busy machine | The writer lets readers in again while it waits, three times at most: 2-6 ms |
| One handoff too many | A goroutine received each batch for the handler | One goroutine receives and answers |

`tidemark-bench replica --topology internal/dev/topology/three-regions.json --duration 3s`, 2M keys, quiet machine, alternating. "Before" lacks the
reused request, the merged goroutine and the change to the lock; their gains in p99 were not separated.

| | Before | After |
|---|---|---|
| p99 with 16 clients, ms | 4.77, 4.32, 5.16 | 3.62, 3.59, 4.04 |
| p99 with 4 clients, ms | 2.79, 2.41, 2.25 | 2.33, 2.37, 2.58 |
| Highest rate, million gets/s | 2.57, 2.71, 2.70 | 2.81, 2.86, 2.68 |
| CPU-s per million | 3.56, 3.43, 3.44 | 3.29, 3.26, 3.42 |

The target is missed with either number of clients. More clients are slower because each sends smaller batches, and because each has a
generator thread that sleeps ten thousand times a second. With 16, that thread alone is 0.7-1.1 ms late at p99.

## Partial batches in flight
Four clients, 100,000 keys, busy machine, medians of four alternating runs of one second:

| `partialBatchWindow` | p50, ms | p99, ms | Replica's cores |
|---|---|---|---|
| 2 (before) | 0.92 | 2.86 | 2.2 |
| 3 | 0.80 | 2.69 | 2.35 |
| **4** | 0.74 | 2.49 | 2.4 |
| 8 | 0.69 | 2.41 | 2.5 |

With 16 clients the p50 fell from 1.14 to 0.98 ms at 4, and the p99 did not change beyond its noise.

## Wrong guesses and failures
- **Hot keys go to the device after each flush.** They do not: the newest flushed segment stays in memory until it has been loaded.
- **A generator that spins instead of sleeping** had the same p50 and a worse p99 (6.7-7.0 against 3.5-4.8 ms). Runs with fewer
  processors were too noisy to compare.
- **One connection** cannot carry 500,000 gets of 1 KiB a second: one goroutine answers it. The client's default of up to 8 can.

What remains is gRPC's own handoffs, two in each direction. Removing them needs a second protocol on the socket, which was not built.
