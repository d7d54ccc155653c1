# Finding the cause of a slow write

**Problem.** With three slow disks a put took 1.3 s, and no output named a disk ([K720](bugs/K720-stale-reason-hides-slow-disks.md)).
The operator usually talks to a replica, which knew nothing about the voters' disks, paths or CPUs.

## Where the diagnosis is made

| Option | Why not |
|---|---|
| `tidemark status` probes the voters | It needs an administrator's rights and a route to each voter. A slow path delays the answer, and the log of slow writes gains nothing |
| Fields in `consensus.Report` | Only the writer can measure a path, so followers would have to repeat its results. The state machine and its search would carry state that decides nothing |
| Prometheus alone | It must have been set up before the incident |

Chosen: each node judges its own measurements once a second. A voter attaches the result to one report on its stream, outside the state machine.
A replica takes the combined list from its parent's status, which it receives anyway. Only this option was built.

## What is measured

- **Disk:** the duration of each disk task.
- **Path:** the writer times one batch at a time for each voter, until the report that it has arrived, and then until its acknowledgement.
  The first duration excludes that voter's disk. No setting gives the normal round trip, so the baseline is the best window of the last hour.
- **CPU:** the lateness of a 100 ms timer that shares the forwarder's wake-up. Unlike the run-queue delay in `/proc`, it also shows a stopped process and a full Go scheduler.
  A starved process measures slow syncs and paths too, so the rules omit those.

Trials with `tidemark dev`, one writing client, and the status of its replica. A healthy put from the replica in sa-east took about 230 ms.

| Fault | Put | Status |
|---|---|---|
| Four voters with `slow-disk --by 200ms` | 1.2 s | Those four disks, at 400 ms a sync |
| `limit-bandwidth --mbit 2` on the writer's region, 150 KB values | 1.0 s | The four paths from the writer |
| `limit-bandwidth --mbit 1` on the replica's region, 50 KB values | 1.7 s | The path between the replica and the writer |
| Four voters on one core with 60 busy loops | 0.8-2.5 s | Those four CPUs, 100-210 ms late |
| The replica stopped for 90% of the time | 1.3 s | Its CPU |
| Four voters on one core with 8 busy loops | 0.3 s | Nothing, at a threshold of 10 ms. It is now 5 ms; this trial was not repeated |

## Wrong guesses

- **The least `forward` as its baseline.** `forward` is the difference of two nodes' means, so its minimum is the greatest error: 10 ms instead of 108 ms,
  and a healthy path was then reported as slow. The baseline is now the difference of two minima, and the rule subtracts the writer's maxima.
- **Timing any one batch for `quorum`.** Heartbeats pass a narrow link quickly, so 400 ms of the quorum's time appeared as `forward` on a replica beside the writer.
  Now every batch with writes is timed, and no other. Progress reports had also counted as writes, which made `seal` 46 ms.
- **The fastest delivery as a path's baseline.** It was once 49 ms on a path of 80 ms, probably a retransmission that the report of the first copy answered.
  The baseline is now a mean, and retransmissions are not timed.

## Traces

The Go client sends the writes of many callers on one stream, so each `TransactRequest` carries its own `traceparent`. The forwarder lists the sampled ones in its
message, beside the writes, where an older writer ignores them. The writer records its four stages afterwards, from timestamps, outside its lock.
`client` and `embed` link only OpenTelemetry's API. The SDK's default sampler would start a trace for each write, so the default here only continues traces.

## Cost

Three voters and three replicas on three shared cores, with 10,000 writes/s of 1 KiB through one replica. The share of the samples in the new code and in OpenTelemetry, from one profile of 20 s:

| Export | All nodes | Writer | The replica that takes the writes |
|---|---|---|---|
| Off | 0.2% | 0.3% | No sample of 1,019 |
| On, no write is sampled | 1.1% | 0.5% | 3.9%, or 2 µs a write |
| On, 1% are | 1.7% | 2.0% | 4.3% |
| On, all are | 10.7% | 20.8% | 12.7% |

`BenchmarkRecordWrite`, which is the diagnosis's work for each write, takes 14 ns.

The total CPU time for a write, in three alternating runs, was 222, 234 and 249 µs before the diagnosis and 231, 245 and 248 µs with it.
It was 243, 244 and 252 µs before the traces, and 239, 242 and 242 µs with them turned off. The cores were 80% busy, so these runs cannot resolve a few percent.

## Limits

- The slow-write record names the longest stage in the 5 s around the write, on the writer. Only a trace has the stages of one write.
- A node cannot tell its own queue during an import from a slow path to the writer.
- The estimate of loss falls slowly on an idle path. It was still reported 15 s after the fault had ended.
