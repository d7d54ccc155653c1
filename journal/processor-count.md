# Processors and garbage collection

## Problem

At peak a write was 6 ms over the floor at the median and 15 ms at p99, and 22 ms on a joiner. [Rare collections](join-tail.md#changes) had brought the
tail there, but a relay then needed 830 MB instead of 500, and the writer 1,300 instead of 870.

## Where the time goes

`experiments/writepath/stage-trace.patch` follows one write in 32 from every region to every replica, along the voters that were earliest, and subtracts the network's delay.
These are 7c4f5e9 on a quiet 32-core machine, with `main --records 20000 --join-interval 0 --loss 0.1` for 4 s, in ms. A floor is a sleeping receiver on a bare socket (0.1),
the emulator's own delay (0.24), half of a deliberate wait, or the CPU time of the work with warm caches.

| Stage | Floor | p50 | Mean of the slowest 2% of paths |
|---|---|---|---|
| The generator's timer | 0 | 0.13 | 0.4 |
| Client to replica | 0.1 | 0.35 | 0.9 |
| The forwarder gathers writes | 0.25 | 0.57 | 0.8 |
| Forward to the writer | 0.3 | 0.72 | 4.4 |
| Order, and wait for the seal | 0.5 | 0.71 | 1.4 |
| The writer's sync, on tmpfs | 0 | 0.06 | 0.3 |
| Compress the batch | 0.15 | 0.48 | 0.8 |
| Ship | 0.3 | 0.72 | 1.7 |
| Decompress and sync on the follower | 0.05 | 0.16 | 0.3 |
| Acknowledge | 0.1-0.3 | 0.22 | 0.6 |
| Apply on the voter | 0.04 | 0.07 | 0.1 |
| Feed the relay | 0.1-0.3 | 0.69 | 2.0 |
| Decompress and apply on the relay | 0.1 | 0.15 | 0.2 |
| Watch, to the client | 0.1 | 0.46 | 2.0 |
| Whole path | About 2.4 | 5.99 | 16.0 |

No stage holds more than an eighth of the median. The fleet and the generator use 23 of 32 hardware threads, and 14 more threads are waiting for one at any moment.
A fifth of the nodes' CPU time is the kernel's switching and waking of threads. The two deliberate waits are 1.3 ms, and removing either costs CPU time that all other stages then wait for.

The tail is in the stages that wake a process. Parity is a small part of it by calculation: 8 lost packets a second on the six forwarding streams, at about 3 ms each, delay 0.4% of the writes.

## The tail is collection on 32 processors

A cycle needs only about 16 ms of CPU time. But Go marks on every idle processor, so it wakes up to 32 threads on a machine with nine free cores. The kernel queues those with
the threads of every node, and the cycle cannot end, nor release a goroutine that has to assist, until each has run.

The same runs, three of each, alternating. The figure is the worst replica's.

| Nodes | The generator collects | p50, ms | p99, ms | Writer's cores |
|---|---|---|---|---|
| A cycle every 4 s at most, on 32 processors | Yes | 7.2, 6.4, 6.3 | 16.6, 15.7, 14.1 | 3.03 |
| The same | No | 6.6, 6.4, 6.5 | 13.3, 11.2, 13.5 | 2.97 |
| 48 MiB of garbage on replicas | No | 7.0, 7.1, 6.4 | 13.6, 14.0, 13.2 | 3.01 |
| **48 MiB, with 6 processors on voters and 4 on replicas** | No | 6.5, 6.4, 6.1 | 11.8, 11.3, 10.7 | 2.80 |
| A cycle every 4 s, with 6 and 4 | No | 6.5, 6.4, 6.0 | 11.5, 11.6, 11.1 | 2.80 |
| A cycle every 4 s, with 4 and 2 | No | 6.1, 5.9, 5.7 | 12.0, 11.5, 10.6 | 2.60 |

With few processors, the frequency of collections no longer matters. So the garbage between collections is back at 48 MiB on a replica and 256 MiB on a voter, and `platform/maxprocs` keeps `GOMAXPROCS` near twice
the cores in use. A fixed count would cap reads and joins. The least count is 4, although 2 is cheaper, because a voter on a real disk often has two goroutines in system calls.

Two details rest on reasoning, and have no measurement of their own:

- A node that uses less than 0.15 cores keeps all its processors. It rarely collects, a burst then starts on all of them, and the node is sampled once a second instead of 40 times.
- A replica keeps up to a second of its garbage, at most 256 MiB, because a copy allocates about 1 GB, which would be 20 cycles. The runs that should have decided this were disturbed (below).

The cost is that a burst on a busy node needs up to 75 ms to get from 4 processors to 32, and that a busy node stops the world twice every 10 s to read its CPU limit again.

The load generator's own collections were another 2-3 ms of the p99 (the first two rows), because the emulated network runs in its process. Its `GOGC` in the main job is now 1,000
instead of 400, for every system that it measures. Figures from before that change are not comparable.

## Other changes

| Change | Gain |
|---|---|
| A batch is compressed during its sync, not after it. This replaces a threshold for parallel compression | From the seal to the compressed batch: 0.54-0.58 ms before, 0.43-0.49 after, on tmpfs. A real disk's sync of 0.9 ms should hide all of it |
| Scratch buffers of up to 4 MiB are kept. The limit was 1 MiB, just below a full batch | Those buffers were 8 GB of the 22 GB that the writer allocated in an import of 2M records and the 15 s after it |
| Forwarded requests are encoded and decompressed into pooled buffers | They were 13% of the writer's garbage at peak, and 5% of a relay's |
| LZ4's tables come from a stack instead of a `sync.Pool` | None: the writer used 2.9-3.0 cores before and 3.0-3.1 after all four changes |

## What was kept after a test without it

One run each on 32 processors, against 2.97 and 2.89 cores on the writer, 1.23 and 1.19 on the voter beside it, and a p99 of 18.7 and 15.8 ms.

| Without | Result |
|---|---|
| The timer slack of 1 ms | 3.15 and 1.36 cores, and 10% more on relays; p99 16.7 ms. With 250 µs: 3.00 and 1.29, and 18.3 ms. The slack does not make the tail |
| The forwarder's gathering | That stage falls from 0.57 ms to 0.02. The writer used 3.13 cores although the host withheld 2.6, and 2.8-2.9 against 2.1-2.4 in later disturbed runs |

## Not decided

Six runs of 27 s with joins should have compared three settings, but the host withheld 3.4-7.2 cores in each, and the p99 followed that.

| Setting | Withheld cores | Permanent replicas' p99 | Joiners' p99 | A relay's MB |
|---|---|---|---|---|
| 48 MiB of garbage | 5.9, 7.2 | 96, 153 | 111, 201 | 430-490 |
| 160 MiB | 5.3, 3.4 | 89, 79 | 37, 52 | 550-630 |
| 48 MiB, and a batch every 2 ms | 3.6, 4.7 | 49, 45 | 31, 44 | 420-490 |

A batch every 2 ms saves about a fifth of the CPU time, and may shorten the tail on a saturated machine. It adds 0.5 ms to every write on machines that are not, so the interval stays 1 ms.

## Not built

- **Reusing the buffers of encoded watch events,** which are a quarter of a relay's garbage. Watches share them, so they need a reference count, and a mistake would send a client another's bytes.
- **Gathering writes in the Go client.** By estimate it saves 2-3% of the fleet's CPU time.
- **A smaller table for Zstandard.** Its 256 KiB are cold for each batch, which probably explains most of the compression's time, but the library has no option for it.

## Wrong guesses

- That the timer slack made the tail, by lengthening each stop of the world to 1 ms.
- That the amount of garbage was the root cause. It only set how often a cycle woke 32 threads.

## Result

[The full runs](earlier-figures.md#the-main-job) of f5cebdd gave 27, 57 and 20 ms. Two quiet runs of 6019d4c, with rare collections and the earlier generator, had given 22 and 22,
and 15 and 16 on permanent replicas, where these have 18, 57 and 17. So the memory is back, but **the p99 with joins has not improved**, and the 3-4 ms of the short runs did not carry over.
Other things changed in between: voters keep an archive, the transport has another controller, and a joiner is timed from about 0.4 s earlier. Their shares were not separated.

A leaf at peak (`replica --duration 4s`, one run on a shared machine) used 0.24 cores after its join and 0.40 once it compacted, with 475 MB. That equals 0.2.0, and misses 0.21 cores and 417 MB.
