# The main job's tail while replicas join

## Problem

Runs of 27 s gave the main job a p99 of 31 ms over the floor. Runs of the required 180 s gave 65-101 ms, for a target of 15, and the worst
replicas were the joiners that started after the first 70 s. On separate machines the benchmark gave no result, because it waited for each join.
Without joins those machines had spikes of 130-230 ms in all regions at once.

The benchmark now starts joins on schedule, reports joiners and permanent replicas apart, and gives each writing region its own certificate.
A joiner is timed for about 7 s, so one delay of 70 ms sets its p99, and the figure is the worst of 20 joiners.

Figures are the worst replica's p99 over the floor in ms, at peak with 0.1% loss, and **one run each** unless several are listed.
Single runs differ by a few ms on a quiet host. We omit six runs in which the host withheld 0.7-4.6 cores; their p99 was 43-302 ms, whatever they tested.

## Roofline

A join moves 1.31 GB of values and 60 MB of index. Reading, encrypting and sending those bytes should take the source about 1.2 CPU-s. Receiving, decoding,
hashing and writing them to tmpfs should take the joiner 2.4, and the index takes 1.1 on both ends together. These are estimates from the profile's
system calls and library routines. Release 0.2.0 used about 14 CPU-s and made 3.8 GB of garbage (`BenchmarkJoin`, without TLS).
On separate machines the limit is the tunnel, which carries 50-100 MB/s: 13-26 s.

## Causes

Release 0.2.0 in namespaces. Compaction begins after 78 s, so the first minute is what compares:

| Run | Duration, s | Permanent replicas | Joiners | Any replica in the first minute |
|---|---|---|---|---|
| No joins | 72 | 15 | | 16 |
| Joins | 117 | 27 | 48 | 29 |
| Joins with `GOGC=300`, and 1.7 GB for each replica | 81 | 19 | 27 | 22 |
| Joins with `--copy-rate-limit 200000000` | 72 | 20 | 31 | 31 |
| Joins with `GOMAXPROCS=4` | 72 | 19 | 36 | 36 |

1. **Garbage collection.** A relay collected twice a second, and a joiner five to eight times. Each cycle marks for 10-30 ms, stops the world twice for about
   1 ms, and makes allocating goroutines assist for up to 9 ms. A write passes through four nodes.
2. **All nodes compacted at the same moment.** From 78 s on there was a spike every 7.7 s, at the same seconds in every run. That is the time in which the load
   makes the garbage that one compaction frees. Flushes and checkpoints had a jitter, but compaction had none. This is why later joiners were slower.
3. **A compaction's sweep starved `Apply`.** The compacting replica alone fell 20 ms behind for about 200 ms. A writer that has to wait longer than it spins
   parks, lets readers in again three times, and needs the lock several times for each batch.
4. **On separate machines, BBR.** Every 10 s BBR limits a connection to four packets for 200 ms. Each client's connection and the streams inside the writer's
   region are TCP, and a late write is late on every replica. Probes of each machine's timers, disk and network showed nothing at those moments.
5. **On separate machines, the copy delayed the catch-up.** A joiner served while it was still 100-350 ms behind, for up to 2 s.

## Changes

In namespaces, for 63 s. Each row adds to the previous one.

| Change | Permanent | Joiners | Complete, median, s | Cost |
|---|---|---|---|---|
| None (the host withheld 0.2 cores) | 33 | 49 | 6.6 | |
| The garbage between collections follows the allocation rate, for a cycle every 4 s | 19 | 27 | 5.5 | A relay with clients has 710-860 MB instead of 470, and the writer 1,300 instead of 830 |
| A copy and a compaction reuse their memory: 1.0 GB of garbage instead of 3.8, and about 11 CPU-s | 16 | 20 | 5.2 | A read lock on values that are not flushed yet |
| One window replaces three throttles, and the copy waits for the catch-up | | 21 on any replica, in the first minute of 117 s | 4.9 | |

The first row was [later replaced](processor-count.md) by fewer processors.
The window gains nothing here; its gain is on separate machines, and less code. That last run had 22 and 37 in all, because of cause 2. With `--retention 6s`, which starts compaction after 35 s:

| Variant | Permanent | Joiners | Complete, s |
|---|---|---|---|
| A jitter on the threshold of compaction (**kept**) | 19 | 22 | 4.6 |
| Pauses that limit a task to a quarter of a core (`experiments/bootstrap`) | 18 | 22 | 4.7 |
| Both, and at most three streams | 17 | 22 | 5.3 |
| Both, and a queueing target of 1 ms instead of 4 (**kept**, without the pauses) | 15-17, and 55 on one relay that was 70 ms late for its first 0.7 s | 20 | 5.4 |

The runs with neither change and with both were among the disturbed ones, so the jitter's gain rests on the comparison with the run of 117 s.

`BenchmarkApplyBesideIndexPass` isolates cause 3. The median `Apply` takes 128 µs alone. Beside a sweep it takes 1,440 µs with steps of 240 µs, which we estimate
for a compaction's 4,096 revisions, 267 µs with steps of 60 µs, and 160 µs with steps of 8 µs. Beside an export it takes 237 µs with 256 keys in a step, and 188 µs
with 64. Steps are now 256 revisions and 64 keys. Only [the final runs](earlier-figures.md#the-main-job) include this change.

### Separate machines

Without joins, 45 s each, alternating:

| The hosts' default | p99 | Slowest write |
|---|---|---|
| BBR | 88, 83 | 176, 137 |
| CUBIC | 57, 38 | 88, 92 |
| BBR, with Reno on connections whose handshake takes under 20 ms (**kept**) | 46 | 87 |

CUBIC would need a privilege on these hosts, and Reno never does. A client other than ours keeps BBR for what it sends.

Five joins of 1M keys:

| Throttle | The joiners' p99, best to worst | Complete, median, s |
|---|---|---|
| Release 0.2.0 | 43, 48, 60, 90, 193 | 11.5 |
| One window, at least two streams | 29, 33, 34, 47, 75 | 14.5 |
| The same, with the base delay taken from probes | 34, 36, 41, 42, 76 | 15.0 |
| That, with at least three streams (**kept**, without the probes) | 37, 39, 40, 42, 68 | 12.2 |

A copy had five throttles: the request size, a weighted semaphore, a wait for the joiner's lag, the source's limit on streams, and `--copy-rate-limit`.
The window replaced the first three, which was a mistake for the wait. It is part of `Schedule`, so the simulator runs its limit on streams.

## Late joiners on slow machines

In three full runs, three of 60 joiners had a p99 of 556-741 ms, where the worst of 0.2.0 had 140. We traced when each batch was synced, received
and applied on every node. Twelve joiners on ordinary machines showed nothing, but machines differ: plain TCP carried 113-189 MB/s between six pairs, and another
pair copied at 18 MB/s. Capping a joiner's link, or running six busy loops on its four cores, reproduced the symptom in two ways. We have no traces of the original three, and these two are [not the only causes](#what-the-full-runs-showed).

1. **The copy starved the subscription.** The smallest window has three requests in flight, and a request holds a whole transaction, which is 650 KB after an import.
   On a slow link that raises the round trip from 3 ms to 40-80. The lag then grew and shrank over seconds, which fits Reno: it needs a congestion window
   of 500 packets there, and gains one in each round trip. Release 0.2.0 had BBR and a wait for the joiner's lag, and we had replaced both.
2. **The joiner became a relay after 10 s,** while it still copied. That adds a feed from a voter, and for a second or more another one, each starting with a backlog.
   The joiner fell behind, stepped down, and was promoted again a second later, up to 15 times.

Peak lag of a joiner of 700,000 keys in ms, read from the traces of one run each:

| The joiner's machine | Without a wait: before, after a promotion | With the wait of 0.2.0: before, after |
|---|---|---|
| 240 Mbit/s | 5,500, never promoted | 170, 310 |
| 260 Mbit/s | 750, 850 | 130, 1,670 |
| 280 Mbit/s | 650, 1,400 | 120, 340 |
| Six busy loops | Under 100, 1,000 | 110, 520 |

So the wait is needed, and is not enough. **A joiner is now promoted only once it is complete.** The cost is that a joiner in a region with one replica has no
second path during its copy. If that replica fails, the joiner still replaces it at once.

With that rule we compared ways to pace the copy. Joiners of 450,000 keys took turns on the same machines, capped at 260 or 340 Mbit/s. Each figure is one joiner's p99 over the floor:

| Pacing | First cluster | Second cluster |
|---|---|---|
| The wait of 0.2.0: the lag is sampled every 200 ms, and compared with 15 or 250 ms | 151, 158 | 61, 86, 115, 121, 146, 184 |
| A stream pauses for 2-4 times a response's excess delay (`experiments/bootstrap`) | 54, 55, 58, 60, 60, 130, 131, 287, 371, 537 | |
| Each response names the source's head, and the joiner waits for that batch (**kept**) | | 54, 68, 69, 89, 94, 149 |
| Both of the last two | | 58, 89, 95, 131, 142, 167 |

The pause shortens the link's queue, but cannot see a backlog in the source's socket. The kept wait needs no threshold, and copied as fast as the others: 16-17 MB/s
beside the journal at 260 Mbit/s. On machines of ordinary speed all variants gave 25-63 ms. The samples are small, and the first row overlaps the third.

A promotion after the copy still delayed joiners at 260 Mbit/s by up to 400 ms, for under a second. The benchmark on machines stops timing a joiner
when it is complete, so its figures omit that. These runs also read the head for a new subscription after the handshakes, to shorten its backlog. We dropped that: it did not
remove the delay, and a subscription that never delivers a batch looks stalled to the relay.

### What the full runs showed

[Six runs of 180 s](earlier-figures.md#the-main-job) followed, on three clusters at once, and they did not confirm a fix. The earlier runs of 5929bfe had a p99 of 42, 42 and 68 ms
on permanent replicas and 556, 741 and 86 ms on the worst joiner, beside 77, 81 and 64 ms and 140, 119 and 137 ms for 0.2.0. This time 0.2.0 itself had 89-104 and 280-338 ms, so the machines were slower.
The slowest join took 101, 98 and 78 s, against 35, 60 and 29 s for 0.2.0 on the same machines. These runs were not traced.

- In cluster A, the three late joiners were on one machine, and none was promoted. The first took over 5 s to catch up **before its copy began**, so the subscription alone barely exceeded the journal's 14 MB/s.
  The copy then took 63 s, and the next joiner started on the same machine. The largest lags, of 1.6-4.5 s, occurred while two joiners shared it.
- The wait is limited to 100 ms, so three streams still take up to 19 MB/s from a link that has no room for them.
- Two differences from 0.2.0 are suspects, and neither is tested: Reno instead of BBR inside a region, and three streams instead of eight at the smallest window.
  On the slowest pair that we timed, one Reno connection carried 50 MB/s at a round trip of 29 ms, and four carried 113.
- In cluster B the relay of ap-south changed its voter 25 times in the last two minutes, and eu-west had a median of 63 ms. We did not find out why.

### The price of a short queue

A queueing target of 4 ms, together with the pauses, copied at 53-144 MB/s on uncapped machines, where the kept settings copied at 37-105. The joiners' p99 was 31-49 ms against 31-63, for six joiners each.
We kept 1 ms, because it gave the better tail in namespaces, and because we had no figure for the source's own latency.
The wait for the source's head took 0-6% of a stream's time on machines. On one busy machine, a join of 2.6 GB copied 353 and 375 MB/s with it, and 394 and 508 MB/s without.

A crowd of 50 was complete in 12.6 s when a complete replica served three streams instead of eight, against 13.6 s (one run each). That should also shorten the relay's queue,
but those runs ended before they reported its latency, so the limit is unchanged.

## The permanent replicas on separate machines

The same traces divide their tail. One run each, p99 over the floor in ms:

| Load | eu-west and ap-south | The other four regions |
|---|---|---|
| 100 writes/s | 20 | 15-18 |
| Peak without joins | 50 | 21-25 |
| Peak with joins | 42, 50 | 29-35 |

- **The machines' network sets the worst figure.** Several times a minute, the delay between one pair of machines rises by 60-70 ms over 150 ms, and then drains. Plain
  datagrams at 9 MB/s, with nothing else running, showed it on two of five pairs: three times in 43 s, for a p99.9 of 54 and 58 ms. eu-west and ap-south reach their floor only through one voter,
  so about 1% of their writes meet such an episode. Every other region has two voters to hear from.
- **A join adds about 10 ms,** probably on the source's link, which also carries its clients and their forwarded writes.
- A sync of the log took 2-4 ms at p99, and `Apply` at most 2 ms.

## Time to serve

A joiner of 450,000 keys on separate machines had its index after 0.3-0.8 s, and the benchmark saw it serve after 0.7-2.9 s.

- **Handshakes.** The start barrier opened the connection to the writer only once the index had named the writer. The joiner now connects to its seed's writer during the copy.
  On uncapped machines, the time from the index to serving fell from 0.32-0.35 s to 0.11-0.18 in eu-west, from 0.67 to 0.37-0.53 in ap-northeast, and from 0.80 to 0.43-0.53 in ap-south.
  What remains is the barrier's own round trip, and the catch-up.
- **The benchmark's client** existed before the joiner served, and was by then in a reconnection delay of up to 1 s. That added 0.1-1.5 s to every earlier figure, in all releases. It now
  connects once the joiner is ready. This changes the measurement, not the product.

## Shipping segments instead of values

`experiments/segmentshipping` fills a joiner both ways from a store at peak, without a network. Three alternating runs:

| | Bytes | CPU-s on both ends |
|---|---|---|
| Sealed files and their checkpoint, verified by a checksum | 2,515 MB | 5.7, 5.6, 6.6 |
| The index, then values by key and version (**kept**) | 1,389 MB | 7.1, 6.6, 7.8 |

The files hold the retained history and the garbage, so there are 1.8 times the bytes; running nodes had 2.6-2.7 GB for 1.3 GB of live data.
TLS and TCP cost about 1.5 CPU-s for each GB, which cancels the gain, and where the network is the limit a join would take 1.8 times as long. Shipping also
copies deleted values to a new disk, and ties a joiner to one source, since each node cuts its segments differently.

## Not built

- **Copying only from replicas that are not relays.** The main job has one permanent replica in each region, which is its relay. On separate machines the relays of us-east,
  us-west, sa-east and ap-northeast had a p99 of 26-30 ms with a copy, and 30-35 ms in runs without joins, so there was nothing to gain.
  A joiner already spreads its streams over all replicas that it knows.
- **Not verifying values on the source.** It would save about 0.6 CPU-s. But that check is how a source finds and repairs a corrupt value.
- **A faster index.** For 2M keys the source encodes for 0.56 CPU-s and the joiner decodes for 0.68, each on one core and at the same time. Under load that takes 0.8-1.2 s, and 2 s on
  a VM whose memory is touched for the first time. The target of 1 s needs several ranges of keys to be sent and loaded in parallel.

## Wrong guesses

- That the spikes on separate machines were retransmissions between regions. They were on TCP, inside a region.
- That the window made the wait for the journal unnecessary. It had been tested only on links with room for both.
- That the remaining spikes between regions were our retransmissions. They are ramps, not steps, and plain datagrams show them too.
- That the copy's CPU time set the tail. A limit on its rate gained less than fewer collections did, and the final copy is faster than before.
- That a sweep needs a lower priority in the lock. A reader that queues behind a waiting writer changed nothing (271 µs against 267); shorter steps did.

## A regression on separate machines

The slowest join of the main job took 78-101 s, against 29-60 s on 0.2.0. The worst joiner's p99 was 303 and 4,428 ms, against 280 and 338.
The suspects are Reno inside a region and the three copy streams; neither was tested. The other known regression is [refusals under overload](flow-control.md#refusals-in-one-region-under-overload).
