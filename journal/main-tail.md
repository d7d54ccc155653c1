# What makes the main job's writes late

## Problem
The worst replica's p99 was 21-29 ms over the floor, for a target of 10, and single runs had 57 or 71 ms without a known cause.

## Measuring
- The benchmark's table `slowest writes` divides each replica's slowest 1% into three parts: overtaken on the way to the writer, late on every replica, and late on this one only.
  It also says how many were in flight during a join. It uses only versions and times, so it works for etcd too.
- `experiments/writepath/stage-trace.patch` follows one write in 32 through 14 stages, and marks the steps that overlap a garbage collection of their process.

Every figure is **one run** of `main --loss 0.1` on 32 cores, with the trace on, in ms over the floor. Runs with joins have one every 5 s for 15 s unless stated, which is more often than in the target.
The host withheld 0-3 cores, and **each withheld core adds about 3 ms to the p99**, which is more than most changes gain. So each row names that figure.

## Attribution
Of the permanent replicas' slowest 1%, 94-100% were in flight during a join, although joins took half of the time. No region was worse than another by more than 3.5 ms.
Those writes lost 6 ms before the writer, 12 ms on every replica, and 7-12 ms on their own.

| Stage: median, and mean of the slowest 2% | No join | Beside a copy | On the joiner |
|---|---|---|---|
| The generator's timer | 0.13, 0.6 | 0.13, 0.6 | 0.13, 0.5 |
| Client to replica | 0.34, 0.9 | 0.43, 1.2 | 0.43, 1.1 |
| The forwarder gathers | 0.98, 1.4 | 1.02, 1.3 | 1.02, 1.3 |
| Forward | 0.46, 1.0 | 0.56, 1.9 | 0.56, 1.7 |
| Wait for the seal | 1.22, 1.6 | 1.28, 2.3 | 1.27, 2.2 |
| The writer's sync, and its compression | 0.62, 0.8 | 0.67, 1.2 | 0.68, 1.1 |
| Ship to the later voter of a region | 0.94, 2.5 | 1.15, 3.0 | 1.12, 2.4 |
| Its sync, its acknowledgement, and the apply | 0.63, 1.1 | 0.69, 1.3 | 0.69, 1.0 |
| Feed, which is two hops for a joiner | 0.66, 1.8 | 0.81, 1.9 | 1.49, 3.9 |
| Apply on the replica | 0.23, 0.4 | 0.25, 0.5 | 0.16, 1.4 |
| Watch | 0.54, 1.2 | 0.67, 1.7 | 0.74, 2.6 |
| Whole path: p50, p99 | 7.1, 12.7 | 8.6, 16.3 | 9.4, 18.3 |

That run has the first three changes below, and 0.1 withheld cores. There are three kinds of delay:

1. **Fixed waits** are 2.2 ms of the median, and the compression 0.5. A gathering of 1 ms should cost 0.65 at the median. The other 0.35 are not explained, and [a precise timer](event-loop.md) did not remove them.
2. **Waits for a core** are in every stage, and a join raises all of them, in all regions. The nodes and the benchmark use 20 of 32 hardware threads, and a join about six more.
   A thread that wakes on a busy core waits for the running thread's time slice. Loss adds about 2 ms to the p99, all in the shipping: 12.8 ms without it, and 15.1 and 14.6 with it.
3. **Stalls of one process during a collection.** Most cycles take 10-15 ms and delay little. One of the writer's cycles made up 54% of all long steps of a run, and gave one joiner a p99 of 67 ms.
   A joiner is timed for a few seconds, so one stall sets the worst replica's figure.

## Changes
| Change | Before | After |
|---|---|---|
| The emulator takes each packet's send time from the kernel, and sleeps until one is due. No joins | p50 8.3, p99 17.2, 6.6 cores (0.7 withheld) | 7.2, 15.1, 5.8 cores (0.1) |
| It runs in its own process, so the generator's collections stop no packet | With huge pages on the whole heap: permanent 19.6, joiner 22.6, p99.9 42 (0.1) | With the next row: 16.0, 17.7, and 25 (0.1) |
| A joiner loads its index into huge pages | Index 0.67-0.74 s; serves in 0.91-0.97 s; complete in 4.1-4.3 s (0.7, 0.1) | 0.39-0.41 s; 0.62 s; 3.0 s (0.1) |
| Time slices of 0.3 ms for the nodes and the benchmark, and 14 processors for the generator. Both runs had more processors and garbage on the nodes | 16.4 and 17.4; sends 2.2 ms late at p99 (0.6) | 14.3 and 16.0; 1.1 ms (0.2) |
| A busy node keeps 2.5 s of its garbage instead of 1 | The writer collects 10 times in 17 s, and a relay 16-19 times | 6-7 and 7 times, for up to 120 MB more. No gain beyond the noise |
| The archive's index grows in steps that can be preempted | It copied 7 MB into 16 MB of new memory in one step, for each file | That this was the writer's stall is inferred from the allocation profile; no other part of a voter allocated over 4 MB at once |
| [A relay leaves a later voter at a high rate](bugs/K590-relay-stays-with-a-later-voter.md) | `main-random`: p50 79, p99 87 (0.6) | p99 21.5 and 22.6 (1.4, 0.8). In the first, the relay of eu-west moved to us-west as the load began, and returned a second later |
| The joiner connects to the writer once its seed has answered | Up to 100 ms later | Not measured alone |

The first two rows change the benchmark and not the product, so figures from before them are not comparable. The packets, their sizes and their delays are the same.

## Result
[The manual](earlier-figures.md#the-main-job) lists the runs. The only quiet ones of the main job precede the last changes, and had a p99 of 16-18 ms, or 67 with the stall. In the three runs of the final code the host withheld 2-7 cores, so they show no gain.
In its four traced runs, 63 s in all, no collection took over 32 ms. That is too short to prove the stall gone.

Before the last two fixes, the variants gave 19 ms (step), 87 (random), 55 (dark; 2.4 withheld cores) and 49 (1% loss; the feed of ap-south was 40 ms late for 0.3 s).

What remains, by expected gain:

1. **CPU time.** Six relays with clients use 7 cores, the voters 7 and the benchmark 6. Every saving shortens all stages.
2. **The two fixed waits.** A forwarder that sent just before the writer's next seal would save about 1 ms without more messages.
3. **The compression of a batch** takes 0.5 ms after the seal. Each client's group is independent, so the groups could be compressed in parallel.
4. **A dark path** delays the two regions behind it by 39 ms at p99, in the shipping and the forwarding. It was 22 in one run of 0.2.0, with five voters.
5. **The generator's collections** twice stalled it for over 30 ms at the end of a run. The cause is unknown.

## Not taken
| Variant | Result |
|---|---|
| A batch every 1 ms, and gathering for 0.5 ms | About 3 more cores without joins, for a p50 of 7.0 instead of about 8. With joins the p99 was 22.6 and 28.0 (1.4 withheld) |
| Huge pages for the whole heap of every node | The same join times as for the index alone. A fault can then wait for the kernel's compaction at any time |
| Requests of 256 KiB in a copy, so eight streams | Complete in 4.3 s against 4.1 |
| Two workers instead of four | The index takes 0.6 s instead of 0.5 at equal withheld cores, and the copy is no slower |
| Three responses stored at once instead of five, and more processors from 50% use | 15.7 and 17.1; complete in 3.4 s (0.1). No gain |
| At least eight processors, and three to four times the garbage | 16.4 and 17.4 (0.6), against 16.0 and 17.7 (0.1) |

## Wrong guesses
- That the joiner's apply was starved by its copy. It takes 0.16 ms at the median and 0.5-1.4 in the tail.
- That the source relay was the cause. Regions without a join were as late as the one with it.
- That the emulator was as late as it reported. It dated a packet when its thread had woken and read it, so that wait was in no report.
