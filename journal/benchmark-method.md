# How the benchmark measures and checks

## Problem

The main figure is a few milliseconds on top of a 40-220 ms floor, at 20,000
writes/s, and a run with one wrong answer must have no figures. The generator
shares the machine with the cluster, so its own cost is part of every result.

## Checking without a history

A recorded history of 30 million reads does not fit beside the cluster, and a
linearizability search would take longer than the run. Instead every value
carries the ID of its write, and the ledger keeps 56 bytes for each write:

| Check | How | Cost |
|---|---|---|
| A value is one that was sent, for that key | XXH3 of the value against the ledger | per answer |
| A write has one version everywhere | compare-and-swap of the first version seen | per answer |
| A watch skips nothing | versions increase, and the event count equals the writes in the range | per event, one pass at the end |
| A read is current at its cursor | each write keeps the highest cursor at which it was read; that must be below the key's next version | per answer, one sort at the end |
| A refused write is invisible | it never gets a version | one pass at the end |
| No saved write is lost | every written key is read back at the end | one read per key |

Generating, recording and checking one 1 KiB write takes 2.3 µs on a busy
machine (`BenchmarkGenerateAndCheckWrite`). `run_test.go` runs the scenarios
against stores with four deliberate defects, and each run must fail.

## Visibility: a watch, confirmed by reads

Polling reads would need a poll of every key in flight. A watch of all keys
gives one timestamp for each write and replica, but measures the wrong thing if
events run ahead of reads. So one event in 64 is followed by a read that must
show at least that cursor.

Wrong guess: that this holds for etcd. The first run failed with "a read
reported cursor 4052 after the node had reached 4053". etcd notifies watchers
before it advances the revision that reads use. The check is off for the peers,
which favours them slightly.

## Timing

- `time.Sleep` wakes up to 1 ms late in an idle process, a fifth of the p50
  target. The senders sleep in `select(2)`. The lateness that remains is
  reported as `send_lateness_p99_ms`, and counts as latency.
- A context with a timeout for each request was replaced by one shared context
  per second, so that a request allocates no timer.
- `rand.Zipf` needs an exponent above 1. The generator searches an exact
  cumulative table instead.

## Giving the peers the same topology

- All systems run on the same [emulated network](packet-network.md).
- First plan: etcd learners as the six replicas. Learners refuse writes and
  watches. Regions with a voter use a follower, and the others cross a delayed
  link to a follower beside the leader. etcd thus keeps 5 copies where Tidemark
  keeps 12, and its main job has no joins.
- Throughput runs have only the voters, with clients in their three regions. From
  ap-south, etcd's floor alone (270 ms) is above T2's bound of 250 ms.
- Wrong guess: that NATS reads slowly under 8,192 concurrent requests. Each first read
  of a client looked up the stream, and the server dropped thousands of those lookups.
  They now share one.

## A peer that collapses

The first comparison never finished: after an overload etcd delivered events 80 s late,
and each wait for it could last 5 minutes. A peer's run now ends at `--peer-timeout`, and
is reported as failed, without figures. The targets that a peer cannot reach at 20,000
writes/s also run at a lower load, for all systems.

The likely cause in etcd 3.7.5, read from its source and not traced: a watcher that once
fills its buffer of 128 responses is served at most 1,000 revisions every 100 ms
(`watchBatchMaxRevs`, `watchResyncPeriod`), so above 10,000 writes/s it never catches up.
That matches the runs: 10,000 writes/s held on a quiet machine, and not on a busy one.

## The harness's own error

**Latency.** `BenchmarkHarnessLatency` runs the main job at 20,000 writes/s against a store
in memory, without delays. On a quiet 32-core VM it reports 0.16 ms at p50, 0.41 ms at p99
and 11 ms at p99.9 (one run). The last includes that store's garbage, since it keeps every
value on the generator's heap. In a real run with 200,000 keys the generator collects once
a second, with pauses of 1-2 ms in total and 3-7 ms of marking. That is left in the figures.

**The disk's state.** Runs of one binary differed tenfold, and the slow ones followed the
import. A synthetic load on the same VM isolates it: five logs that sync 24 KiB every
millisecond, beside streams of 512 KiB direct writes. One run, phases in this order:

| Phase | Streams, MB/s | Sync p50, ms | Sync p99, ms |
|---|---|---|---|
| As at peak | 264 | 0.4 | 1-2 |
| As during a join | 637 | 0.4 | 2-9 |
| As at peak, in the second in which 4 GB are deleted | 264 | 0.4 | 27 |
| As during the import, 20 s | 1,015 | 6, rising to 39 | 18, rising to 150 |
| No streams, the next 2 s | 0 | 0.4 | 1 |
| As during a join, the next 8 s | 582 | 4-7 | 14-19 |
| The same, from 12 s on | 582 | 0.4 | 1-2 |
| No streams, for 3 s while 35 GB are deleted | 0 | 6-12 | 18-28 |

Two changes follow, for every system alike:

- A run waits for a quiet disk at its start and after the import: 2 s without a sync above
  5 ms, for at most `--settle-timeout`. It reports the total as `settle_s`. The first version
  probed an idle disk, and passed at once before a run with a p50 of 41 ms. The fifth row
  shows why. The probe now runs beside a stream of 350 MB/s.
- A terminated joiner's files stay until the run ends. The file system is mounted with `discard`,
  so deleting them every 9 s stalled all nodes. A machine that is terminated does not do that.

The `baseline` tag's own harness has neither change; see [the baseline](baseline.md).

The wait does not remove every slow spell: the 180 s main job had its worst one in its first 35 s. In most runs it ends after its minimum of 2 s.

A new NATS mirror often receives nothing for 30 s. The first guess, that moving the leader caused it, was wrong. A run now starts
once every mirror has a first message.

## A stall that was the harness's
With the writer's region paused, all replicas seemed to stop receiving some seconds after the failover, until the region resumed. The voters'
logs and goroutines showed nothing. The median had hardly moved, so only some writes were late, and logging their senders showed which: 8,589 of
8,592 writes that took over a second, in five runs, had been sent to the paused replica. It forwarded them when it resumed, and every observer then
timed them from their scheduled send. The time series shows each interval's maximum, so one sender looked like all. Such writes are no longer timed.
