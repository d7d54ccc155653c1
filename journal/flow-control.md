# One owner of backpressure

## Problem
The writer had five rules for holding back forwarded writes, and the simulator ran only the first:

1. 64 MiB of unsaved batches.
2. For live writes, 5 MiB in the send queues toward the quorum.
3. For bulk writes, 256 KiB there.
4. For bulk writes, 2 MiB for each sync.
5. For bulk writes, a paced rate, for which each request slept while it held a fair lock.

The lock let one bulk message through at a time, with two goroutine switches for each, and the cluster saved about 100,000 writes/s.
After a stall of 1 s at twice the peak, ordinary writes exceeded their client's 8 MiB and became bulk, and latency needed 7 s to recover.

## Design
`voter.Core` now queues the requests and orders them itself, so no goroutine waits for a turn. The first rule stays in `consensus`, as a
bound on memory. `flowController` replaces the other four with two.

- **A window.** The bytes that are ordered and not applied stay within 4 MiB plus what was applied in about the last 400 ms. That covers the
  writer's disk, its send queues, the quorum and its store at once, and needs no knowledge of the transport.
- **A pacer,** only while other clients write. A queue that stands for a whole interval keeps its bottleneck busy, so the rate at which
  a forwarder's applied index then advances is the capacity. The pacer goes to 90% of that. The old one took a fifth off its own rate in each
  round trip, down to 12 MB/s, also for a queue that a stall had left.

The rate is that of the whole journal, and bulk writes get what the others leave. A write that turns from live to bulk thus keeps its share.
Both rules count uncompressed bytes, because values that compress well still cost CPU time.

The forwarder's window for bulk writes could not be folded in. It protects the keep-alives of one node that is behind, and the writer must
ignore one slow node. Both windows are now one type, `admission.Window`.

## Results
A quiet 32-core machine, with real packets and 20,000 keys. The first two rows ran alternately.

| Build | `throughput-voters --rate 200000 --loss 0`, thousands of saved writes/s | `quorum-stall`: seconds until every region's p99 stays below 100 ms |
|---|---|---|
| Five rules | 98, 104, 103 | 7.25, 6.75, 7.0 |
| Two rules, first version | 172, 177, 160 | 6.25, 7.25, 6.0 |
| The whole window for an import (with 3 cores stolen) | | 6.25 |
| And no samples from a node that sends bulk writes | | 4.75 |
| Instead, no pacer at all | | 4.5 |
| Instead, no write becomes bulk | | 4.75 |

A run ended 7 s after the stall in the first two rows and 6 s in the others, so a figure that large means that it did not recover.
The rows after the second are one run each. The final code has the changes of the third and fourth, and was not measured again.

**The wrong guess was that the pacer was the whole cause.** Without any pacer the recovery still takes 4.5 s. A trace of the controller
shows that the writer's own backlog is gone about 1.5 s after the stall. One or two regions' feeds then stay 400-900 ms behind for 3 s more, and two
end 46 and 67 ms above their earlier delay. The paused voters also feed those regions, and the relays had moved to later voters ([below](#the-recovery-traced)).
The simulation has no tree, and recovers within the stall's own duration.

That trace showed two faults of the first version, which are fixed. An interval could span the stall, and so measured a capacity of 1 MB/s.
Or it collected a few background requests over several seconds, and then halved an import's rate for a second.

## The recovery, traced
`experiments/writepath/stage-trace.patch` gave each node's lag behind the seal, for every 250 ms after the stall. The writer's flow control was not the limit in any trace. There were three causes:

1. **Relays stayed on their fallback voters,** 45-80 ms later, because the journal's rate was high. They now [return](two-paths.md#at-high-rates).
2. **The transport took the catch-up for congestion.** Six seconds after the stall the writer's paths to both voters of us-west still had 12-13 MB/s, and two paths had moved to TCP as throttled.
   Those voters' lag then grew to 0.5-1.2 s. The transport now backs off deeply only after a probe, and takes a path as throttled only below 3 MB/s.
3. **A follower that the quorum does not need gains only 12 MiB/s,** which protects the other followers on its link. The first remote voter to catch up completes the quorum, so the other two
   are 300-500 ms behind for 1-2 s more, and with them the regions that they feed. A large backlog has since been given a faster rate, whose effect here was not measured on a quiet machine.

At the peak rate, half of the target's, on a shared machine with a load average of 90-150:

| Build | Seconds until every region's p99 stays below 100 ms |
|---|---|
| With the first change | 6.25, the end of the run |
| And with that milder backoff, but before the threshold of 3 MB/s (**kept**) | 1.5, 1.75 |
| And `experiments/writepath/backlog-gathering.patch`, alternating with the previous row | 2.5, 5.0 |

The writer takes one message of a stream at a time, and a backlog consists of messages of three or four writes. The patch makes them larger, and the writer's backlog did end about 0.4 s sooner.
But the faster burst left a follower further behind in both runs, so it was dropped.

## Choosing the constants
`TestLoad*` in `testing/sim` runs three cores and six sessions over links of limited bandwidth. An import beside 1,000 writes/s, for three
bottlenecks of 60-125 MB/s at the quorum or behind it:

| Tolerated queue, ms | Share of the capacity after a queue | Growth step | Others' p99, ms | Use of the bottleneck |
|---|---|---|---|---|
| 8 | 85% | 0.2% | 55-75 | 93% |
| 8 | 90% | 0.1% | 40-61 | 95% |
| 5 | 90% | 0.1%, up to 8% | 33-49 | 94% |
| 5 | 90% | 0.05% | 22-38 | 94% |

The product has 6 ms, 90% and 0.1%, which give about 40 ms. The last row is better in simulation, but needs 2 s to undo one reduction,
and real machines have delays that are no queues. That caution was not measured. With ten samples a second from each node, the
overshoot reached 400 ms until the rate grew only after a fresh measurement.

The window for bulk writes was first 2 MiB and 200 ms, also without other writes. On separate machines an import of 2M records then took 63 s instead
of 30. The likely cause is that a batch of 1 MB needs over 200 ms there: with such a latency the simulation gives 45 of 125 MB/s. An import now has the
whole window while nobody else writes, which gives the full rate in simulation. On one machine 1M records take 8.6-9.0 s, against 9.1 with the five rules (one run).

## Rare writes
The pacer needs eight samples a second, so nothing but the windows protected a client that writes less. The forwarder's window held a second of throughput, and the writer's 400 ms.
The forwarder now measures the least latency of its bulk writes, and allows 100 ms of queue beyond it. Its loop covers the quorum and its own feed, and it needs no write of another client.
It measures anew only after the window has been empty, so an import cannot take its own queue for the path.

| Slowest of six writes beside an import of 60 MB/s, in simulation | Bottleneck at the quorum | Behind it |
|---|---|---|
| 8 MiB and 1 s | 396 ms | 944 ms |
| 4 MiB, and the latency plus 100 ms | 177 ms | 177 ms |

With a latency of 380 ms that window grew too slowly, and the import had 91% of the path after 2 s. It therefore allows half of the latency if that is more.
The price: if the latency grows by more than that during an import, the import slows to 4 MiB for each excess, until it pauses. The window was not measured on separate machines.

Sending empty requests as samples would have paced every import from 12 MB/s on, which had doubled its time before. It was not built.

## Not built
- **A window on the writer that follows the least commit latency.** A long import never drains its own queue, so that minimum either drifts upward for good or misses a change of the quorum.
- **Classifying a client by its rate instead of its pending bytes.** A stall would then make nothing bulk, but neither would a narrow link.

## What remains
- The first 8 MiB of an import are live, and delay other writes by about 200 ms in simulation, once.
- Fewer than eight other writes a second are not measured, and wait for the queue that the forwarder's window allows. Nothing bounds the queue on a slower path to another region then.
- A bottleneck below 12 MB/s is left to the window. Other writes have a p99 of 360 ms on a simulated link of 10 MB/s.

## Refusals in one region under overload

An unpaced import twice left both voters of us-west behind, and that region then refused writes. `throughput-voters --rate 200000 --duration 4s --records 20000` shows the same symptom:

| Build | Cores that the host withheld | Runs in which us-west refused writes, with "no writer is reachable" | Saved writes/s |
|---|---|---|---|
| 7c4f5e9 | 1-4 | 0 of 3 | Not recorded |
| 2b99ea1, alternating with it | 1-4 | **3 of 3** | Not recorded |
| 2b99ea1 with the transport of 7c4f5e9, on another host | 0.4-1.5 | 0 of 4 | 104,000-133,000 |
| 2b99ea1 without the pacing of a follower's backlog, alternating with it | 0-1.2 | 0 of 4 | 118,000-165,000 |

So it is a regression, and the suspects are the third congestion controller and the backlog's pacing, alone or together. The last two rows do not decide it, because their host was
quieter and did not run the unchanged build. Both us-west voters share one path, while the quorum runs through eu-west, so nothing slows the writer when that path falls behind.

[K286](bugs/K286-slow-region-refuses-writes.md) traces how such a lag becomes a refusal.
