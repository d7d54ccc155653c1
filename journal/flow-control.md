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

## Following the measured capacity

The sections above describe the earlier design. This one replaces its fixed sizes and rates.

### Problem
With records of 15 KiB, throughput fell from 8,000 to 4,100 writes/s as the offered load rose, on idle cores. Four constants met there:

| Constant | Effect |
|---|---|
| A client is bulk from 8 MiB pending | 50 MB/s for 270 ms is 13.5 MB, so an ordinary client became bulk. Its pending bytes then stayed above the threshold |
| The pacer starts at 12 MB/s, cuts 10% at each queue of 6 ms, and regrows from 0.1% | A busy processor causes such a queue several times a second, so the rate stayed at its floor |
| The bulk window is at least 4.5 MiB, and live writes have none | A backlog was in flight, where no write can be refused |
| A client may hold 128 MiB | At 9 MB/s that is 15 s, so 13% of the accepted writes ended as unknown |

### Design
**Each node has a window for each class** (`forward.sendWindow`), in the manner of FAST TCP. Each result moves it toward the measured rate times the base latency plus a tolerated queue.
Only latency is measured, so processor time counts like bytes. That matters because a delta shrinks an edit's bytes fifty-fold, and not its cost.

- The tolerated queue is 150 ms at 50 MB/s, and inversely proportional to the root of the rate. Nodes that share a queue then converge on equal rates.
- The base latency shows only without a queue. Every 5 s of the journal's uptime, all nodes with a standing queue drain it together.
- A client is bulk while it has more pending than the live window plus the bulk bytes that are in no queue. That threshold grows with its throughput.

**The backlog waits on the node, in a fair queue, and is refused there** after 500 ms. A burst or an import builds a backlog too, and did not fail before. So a node refuses early only while its pending bytes keep growing.
The queue now charges a client when an item is served. With the earlier finish tags, refused writes would have counted, and the heavier of two clients would have starved.

**The pacer has no floor and no initial rate.** It sets no limit until a queue has lasted for 300 ms, and then starts from the delivery rate. A shorter queue lowers the rate only while it lasts.
Bulk writes get at least 1.5 times the heaviest node's live rate. A delay that pacing does not shorten within a second becomes the base.

**Regions** (K286). Voters and relays report their applied index every 100 ms, on a stream of their own. A second instance of the pacer follows the best node of the region that is furthest behind.

### What was tried
All figures are from `sim.TestOverload*`, `TestImport*` and `TestPeak*`, which are deterministic.

| Attempt | Result |
|---|---|
| Pacing only bulk writes for a slow region | At three times that region's rate the others never became bulk, and it got 3% of an equal share. It now limits all writes if two or more of its nodes keep falling behind: 79-96% |
| A pacer that starts at the live rate plus 12 MB/s, and grows by 8% | After a step to 250 MB/s beside a light client, p99 was still 480 ms in the third second, with refusals. Without an initial limit it is 9 ms |
| Lowering the capacity at every queue | An import beside delays of up to 40 ms in a third of the syncs got 43 of 125 MB/s. Requiring 300 ms, with the change above, gave 74, and growth that accelerates by a factor gave 83 |
| That growth without a bound | A region's tolerance hid the queue until the rate was 2.5 times its capacity, and 5 s then saved 74%. The capacity now stays within 1.2 times the recent delivery rate |
| Progress reports on the live stream | A report that waits behind a write looks like a lag. After a narrow link had ended, the rate stayed at 7 of 125 MB/s |
| A region's lag relative to the best region | Measurements of different ages showed a lag whenever a common queue ended. It is now the time since the writer applied the batch |
| A probe of fixed length, with 90% of the pipe | 90-96% of the capacity, and under an archive's throttle 75%. A probe now lasts until the queue is empty, with 95%: 97-100%, measured together with the change of the pacer's start |
| Refusing every write that has waited for 10 s | A real import on a starved machine failed, although its writes had 5 s left. The limit now follows the latency |

Rejected on paper:

- **A fixed total latency instead of a base.** The nearest region would take the queue's whole allowance, and the farthest would starve.
- **Refusing on arrival.** It would save the encoding of about half of the excess, or about 0.6 cores at 60,000 writes/s. By the age of the queue it oscillates, and by size it needs a rate for each client.
- **Replacing the archive's throttle.** Its input is a backlog on disk of minutes, not a latency, and it must also bound light clients. It stays as one more limit at the writer, and the nodes' windows follow it like any other.
- **Removing the writer's window.** Nodes of format 3 have no window for live writes, and hundreds of nodes can each start with 8 MiB.

So this removes four constants and the half window, but not a mechanism. The product has about 690 lines more.

### On real processes
[The figures](earlier-figures.md#large-records-and-overload) are worse than the simulation's. No write is unknown, refusals come within 0.8 s, and a saved write's p99 falls from 5-9 s to 2 s.
But at three times the limit the saved rate is 52-84% of the best, and below cfa861c's in two of three pairs. One region still had as little as 5% of its share for 3 s.

- The regions' pacer was active in 44-55% of the intervals, and the other one in 30-35%, although no client was light. cfa861c reaches its rate by letting a region fall seconds behind, so some of the loss is intended. How much is not known.
- The emulated network was up to 77 ms late, which the transport takes for a queue. A path's capacity therefore varies within a run.
- **A guess that was not confirmed:** that the transport's bulk class limits the distant regions. With bulk writes on the journal's connection, the last step saved 7,642, 4,811 and 12,073 writes/s, and the least region had 17, 14 and 33%. That is within the noise, so it was not kept.
- With six voters and 15,000 to 45,000 offered, 9fad3d6 with progress reports saved 3,400 to 8,500 writes/s.
- `transfer --bandwidth 1000 --records 300000` imported at 84, 77 and 48 MB/s in that build, and the other writes' p99 was 525, 396 and 492 ms. Earlier runs on another machine had 31-33 MB/s and 169-230 ms.
  So a short import is faster, and delays others more. Its first second is not paced, and it lasts only 4 to 6 s.

The next steps are a run on separate machines, a window that does not take a region's lag for its own queue, and an initial limit for large writes.

### Costs
- The first second of an import is not paced, and delays other writes by up to the node's tolerated queue.
- Beside a paced import, the other writes' p99 in simulation is 44-50 ms, and was about 40. On a link of 10 MB/s it is 63 ms, and was 360.
- A route that becomes over 150 ms longer passes for a queue for up to 10 s. A node that forwards 50 MB/s refuses some writes meanwhile.

### Replaced tests
| Removed | Successor |
|---|---|
| `TestWindowHoldsBulkWritesFirstAndOpensWhenBatchesAreApplied` | `TestWindowHoldsAllWritesAndOpensWhenBatchesAreApplied`; the half window is gone |
| `TestPacerSetsNoLimitWhileNoOtherClientWrites` | `TestPacerLimitsOnlyAfterALastingQueueAndWhileOthersWrite` |
| `TestBulkWindowMeasuresTheLatencyAnewOnlyAfterItWasEmpty` | The probe, in `sim.TestOverloadOfAThrottledWriterLeavesNoWriteUnknown` |

The earlier `sim.TestLoad*` tests are unchanged. Their gateways do not call `ShedLoad`, so `TestLoadWaitsInFrontOfTheJournalOnANarrowLink` still requires every write of a twofold overload to be saved.

## Slow start, and encoding after the queue

The runs with processes had three regions with one voter and one replica each, on four shared cores of a busy machine. They compare builds, and give no figure for a target.

### An import's start
Beside other writes, a bulk transaction of over 64 KiB now starts the pacer at 24 MB/s. The rate grows by 8% in each interval until the first queue, and then falls by up to 30% at once.

| Other writes' p99 in the first 5 s, in simulation, ms | Path of 40 MB/s | 60 | 80 | 125 | Import on a path of 300, MB/s |
|---|---|---|---|---|---|
| No initial limit | 154 | 126 | 109 | 88 | 280 |
| 10% until a lasting queue | 133 | | 114 | | 191 |
| 10% until the first queue | 106 | | 64 | | 191 |
| **8% until the first queue** | 43 | 57 | 89 | 88 | 162 |
| 6% until the first queue | 43 | 30 | 49 | 89 | 122 |

**The initial limit alone gained almost nothing,** because the rate kept growing while the feedback was on its way. Its first test hid that: its transactions had 32 KiB, and never started the limit.

With processes, `transfer --bandwidth 200 --records 12000 --value-size 15360 --rate 300` gave a p99 of 1,254, 1,048 and 1,331 ms before, and 761, 706 and 467 after.
The import, which lasts 4 to 6 s, fell from 49, 40 and 47 MB/s to 34, 33 and 37. T3 is still missed by far.

### Recovery after a queue
A trace with processes showed one stall that took the capacity from 40 to 12 MB/s. Three seconds later it had reached only 17. The pacer now grows by 8% until it has 85% of its capacity before the queue.
In simulation, an import gets 64 of 80 MB/s in the second and third second after a narrow path has recovered, and got 36.

That may be what held an import at 16-25 MB/s [on separate machines](full-size-machines.md), but it was not reproduced. `tidemark_flow_wait_seconds_total` now shows which rule holds an import back.

### Refusals on a node that lacks CPU time
Encoding values was 72% of the work on a client's stream. That goroutine was the slowest stage, so the forwarder saw no backlog and refused nothing, while writes waited for seconds in their connections.
A node now encodes on arrival for at most an eighth of the time, and encodes the other writes when it sends them. Encoding all of them there was rejected: a slow read of a base would delay every client's writes and barriers.

| `overload`, last step | Build | Saved writes/s | Refused writes/s | Slowest refusal, s | p99 of the saved writes, s | Least region in any step, percent of an equal share |
|---|---|---|---|---|---|---|
| `--rate 6000`, this change alone | Before | 885 | 0 | | 6.5 | 84 |
| | After | 1,367 | 1,524 | 2.0 | 2.7 | 52 |
| `--rate 9000`, all three changes | Before | 2,044, 2,134, 2,906 | 0 | | 4.0, 3.7, 2.9 | 81, 78, 82 |
| | After | 2,109, 2,177, 3,782 | 3,325, 4,112, 2,194 | 1.8, 1.0, 1.1 | 2.0, 2.1, 1.4 | 31, 39, 79 |

The builds alternated. Refusals come within 1.1 s in the earlier steps. In the last one, reading the connections is probably the limit again.
The shares are less equal, probably because the nodes' windows now divide the capacity, which the scheduler did before. A window's rate falls with the square of its queue, so a region with a lag of its own loses much. That is not fixed.

### On 32 cores
Three alternating runs each, with six voters and 0.1% loss. The later commit also has the event loop and a lighter emulated network, so the gains are not the flow control's alone.

| | 600ff07 | 2df6703 |
|---|---|---|
| `overload --rate 24000 --duration 3s`: best step, saved/s | 6,521, 7,607, 7,802 | 8,516, 9,661, 11,290 |
| Worst later step, percent of that | 92, 89, 92 | 71, 82, 100 |
| Least region, percent of an equal share | 11, 35, 31 | 42, 72, 24 |
| `transfer --bandwidth 1000 --records 300000`: import, MB/s | 79, 79, 96 | 50, 50, 52 |
| Other writes' p99 beside it, ms | 487, 429, 434 | 182, 264, 212 |

The slow start halves the other writes' delay, and costs this import of 6 s over a third of its rate.

## A node that is behind

### Problem
A node's window measures the loop through the writer and back through its own feed. A relay that is a second behind therefore sees a queue of a second, and the rate that tolerates it is 1 MB/s ([K869](bugs/K869-lagging-node-refuses-writes.md)).
Its own writes are a sixth of the journal, so refusing them does not end the lag. But when all feeds are too slow, or the node's own import is what it cannot apply, the same signal is right.

### Options
All but the last were rejected on paper.

| Option | Verdict |
|---|---|
| Subtract the node's lag from each sample | The window then has to hold the rate times the lag, and learns of a real overload only one lag later |
| No window while the node gains on the journal's clock | Nodes also gain while their windows drain a common queue, and would all refill it at once |
| Receipts for every write | No window would see a feed, so nothing would limit an import through a slow node, or a load that no feed carries |
| The writer sends the outcome, and the node answers at once | A client would not read its own write there, unless reads waited for the whole lag |
| **Receipts for a node whose lag is its own** | Chosen. Only the writer can compare the nodes, and each request already names its node's applied index |

The common delay is the one that the nodes with a third of the forwarded bytes stay within. A node gets receipts beyond twice that, plus 30 ms. A node that writes alone is its own reference, and gets none.
That comparison cannot tell whose writes cause the lag, so the node also bounds the bytes that have receipts ([K1033](bugs/K1033-own-writes-exceed-the-result-timeout.md)).

| At 307 MB/s in simulation, with links of 1.25 times that | Refused in 4 s, without receipts | With them |
|---|---|---|
| Three of six feeds stop for 1 s | 1,872 of 20,000 | 0 |
| One feed has half its bandwidth for 2 s | 1,561 | 0 |
| A relay or a follower pauses for 500 ms, or the writer for 300 ms | 0 | 0 |

### On real processes
Three voters and a relay shared four cores. The relay took 450 writes/s of 15 KiB, and two voters 350. Each row is one run, and gives the relay's writes.

| Case | Build | Saved | Refused | Unknown |
|---|---|---|---|---|
| Its link carries 40% of the journal for 16 s | bde1430 | 13,421 | 7,537 | 545 |
| | With receipts | 21,507 | 0 | 0 |
| It, the writer and a follower pause for 300 ms in turn, and then the writer is killed | With receipts | 15,961 | 138, which the old writer had received | 0 |
| It is cut off for 60 s; counted from about 2 s after the heal | With receipts | 10,309 | 551, in the first 4 s | 0 |

The voters' clients had no refusal, except 64 in the failover. At twice those rates the cores were saturated during the catch-up, and the voters' clients had 1,300 to 2,600 refusals, against 790 with bde1430. The relay then saved 28,000 to 46,000 writes instead of 8,700, so the cluster did more work.

These runs showed two faults that the simulation had not. A window that filled while its node had over two thirds of the writes stayed full for the whole lag, so the writer now sends withheld receipts later.
And after a heal the stream to the writer opened 0.6 s before the feed, so the node dropped its first receipts and waited 10 s for a resend. It now holds them.

### What remains
- **A healed region's writes are durable at once, but answered only when its node has caught up to them.** That took 10 to 14 s after the cut, so T24's 5 s are missed for answers. An earlier answer would break read-your-writes.
- Beyond 15 s those writes are `unknown`, and the Go client's repeats add to the load.
- A node that is behind in a failover keeps sending to the old writer until it reaches the new epoch.
- A writer that pauses for 500 ms loses its epoch in simulation, and the writes in flight are refused.

## The rules in full

This is the behavior when format version 4 was introduced. The manual has what users rely on.

### More writes than the cluster saves

The cluster keeps saving at its capacity, and refuses the excess with the code `overloaded`. Repeat such a write after a backoff.

Each node sends the writer only as much as its recent results show that the path carries, with a short queue. The limit follows any bottleneck: a link, a disk,
a processor or the archives. The other writes wait on the node, by client in turn. So nodes with a backlog get about equal shares,
each node divides its share equally among its clients, and a client that needs less than its share does not wait.

| A write waits on its node because | It is refused after |
|---|---|
| The node's backlog keeps growing, and has at least 100 writes | 0.5 to 0.8 s |
| A client sent a burst, or keeps a fixed amount pending, as `import` does | Up to 14 s, once its result could no longer arrive in time |
| The node has no connection to the writer | 3 s, as `unavailable` |

A busy node compresses a write's values only when it sends them, so a refusal costs little CPU time. These writes were never sent, so their refusal is certain unless their request ID may have been used before.
Under overload a saved write takes one to two seconds. On a machine whose processors are the limit, the saved rate and the regions' shares are not yet steady. Lease calls and linearizable reads are never refused for a backlog.

A node can send up to 16 MiB before it has measured anything. If a cluster that saves less than 1 MB/s for each writing node is suddenly flooded, some of those writes are `unknown` after 15 s.

### Bulk writes

A client's writes are *bulk* while it has more pending on a node than the path carries without a backlog. That is at least 8 MiB on a healthy cluster, and grows with the client's
throughput, so a steady load below the cluster's capacity is not bulk. Writes over 64 KiB are also bulk while more than 256 KiB of them are pending. A client's lease calls are counted apart.

Bulk writes have their own connection to the writer, and other writes pass them there. While any node forwards eight or more writes a second for other clients, the writer
paces bulk writes to the rate at which those meet no lasting queue of over 6 ms, anywhere between the writer and their nodes. The slowest quarter of the nodes is ignored.
An import of large transactions starts at 24 MB/s beside such writes, and doubles its rate about every second until it meets a queue.
A node's bulk writes always get at least 1.5 times the rate of any node's other writes, so heavy clients cannot starve each other.

These delays remain:

- The journal has one order, so a write that follows a large transaction waits until that one is copied and applied, on every node on its way.
  That takes long for the largest ones. Delete prefixes of up to about 20,000 keys where it matters.
- Other writes wait for up to about 100 ms once, when an import reaches the path's capacity. They can wait for about 150 ms at 50 MB/s, and longer on a slower path,
  in the first second of a flood of small transactions, and if fewer than eight of them arrive in a second.

### A region with a slower path

While the journal is busy, each voter and relay reports its progress to the writer. A region is behind if all of its reporting nodes are over 350 ms behind the writer.

| The region | The writer |
|---|---|
| Is behind | Slows bulk writes to the region's rate, but not below a sixteenth of their earlier rate |
| Keeps falling behind, and has two or more reporting nodes | Slows all writes in the same way. The heaviest clients are then refused |
| Takes less than a quarter of the journal, or has only one reporting node | Slows only bulk writes, so that one failure does not stop the other regions |

In the last case the region can fall further behind, and its writes are `unknown` once it is 15 s behind. Write through another region until it has caught up.
With TLS, nodes whose certificates have the same name count as one, so one leaked key can slow only bulk writes. Give the relays of a region without voters at least two names.
A cluster in format 3 has no such reports.
