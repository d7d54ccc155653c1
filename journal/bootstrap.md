# Bootstrap

## Problem

A replica joins every 9 s, sometimes 50 at once, and the data is up to 30 GB. A whole-state snapshot would have to pin the journal for
minutes, and with overlapping joins the pin would never be released.

## Design

Only the index is cut consistently; values follow by key and version.

- **Who names the values.** The alternative was for the source to stream a range of its segments. Having the joiner list what it
  lacks costs about 40 bytes and two index lookups for each value, and in return one request type serves the bulk copy, a read
  that cannot wait, a node behind the trim point and the repair of corruption. The copy also needs no record of its own progress.
- **Tail after the index, not beside it.** The joiner could buffer the tail while the index arrives. The index takes 0.8-2 s and
  the source retains at least 5 s anyway, so a pin that ends when the joiner has caught up is enough, and there is no buffer.
- **Order of pieces.** In-order copying would form a chain at the speed of its slowest machine. Pieces go in random order. Their
  boundaries are multiples of powers of two in version space, because joiners have different cuts and would otherwise need two
  neighboring pieces of a peer to serve one of their own.
- **Yielding.** A rate limit needs a number that nobody knows. The request size is a delay-based window instead. At first the
  source's disk time counted as delay, which shrank requests exactly when the disk needed large ones; the source now reports it.

## Fifty joiners

53 separate 4-core VMs, 2M keys of 1 KiB, 2,000 writes/s, two existing replicas. One run of each version.

| Version | One alone | 50: serving, last | 50: complete, median | 50: complete, last | Least sent by a joiner |
|---|---|---|---|---|---|
| Each joiner knows the first 32 peers that it finds | 12 s | 7.1 s | 20.2 s | 27.4 s | 0.3 GB |
| 64 peers, probed in random order | 12.8 s | 4.6 s | 18.7 s | 31.0 s (49 by 22.5 s) | 0.9 GB |

In the first version all joiners knew the same peers, those near the root, and the leaves sent little.

Three later runs on other machines, with CUBIC, gave 9.0-10.2 s alone, a median of 16.0-18.6 s and 25.0-30.5 s for the last. That
misses the target of twice the time alone. The last was the same machine each time, and it also sent about half as much as the others,
so it was probably a slow one; we did not time it alone. Every joiner sends about as much as it receives, over a tunnel that runs on its own
cores, which probably explains the median.

### Who sends

A machine that is slow at receiving is slow at sending too, and every joiner sent its share. With compressed values (0.81 GB), on 50 other
machines, one alone took 5.9-6.7 s, and a slow one 11.5 s. Seconds until complete, one figure for each run:

| Preferred source | Streams that a node serves | Median | Last | Sent by the last, GB | Sent by the two relays, GB |
|---|---|---|---|---|---|
| Any joiner | 8 | 14.3, 11.8 | 19.5, 20.8 | 0.4-0.5 | 2.3-2.7 |
| Any joiner | 16 | 11.4, 11.2 | 16.4, 17.6 | 0.5-0.6 | 2.2-2.3 |
| Fewest missing values | 8 | 14.3 | 16.6 | 0.2 | 3.9 |
| Fewest missing values | 16 | 11.5, 11.7 | 13.4, 13.1 | 0.1 | 4.6-4.8 |
| **The same, but nodes that were already serving last** | **16** | 11.7, 12.1 | 15.2, 13.4 | 0.1-0.2 | 2.3-2.5 |

The order alone is not enough: with eight streams on each side all slots are taken, so refusals pushed the work back to the slow machines.
The last row halves the relays' load for about the same time. With the relays still at eight streams it gave 13.8 s, and once a slow machine was not done
when the run ended at 19 s; 32 streams gave 15.3 s. The crowd now finishes together, which suggests that the last pieces to leave the relays set the time.

Six crowds on a later commit and other machines took 11.7-13.0 s, and once over 16 s, against 5.2-6.2 s alone. **We chose the design by time only.** In three of
those crowds we also read a relay's reply p99: 158-391 ms against 90-98 ms without joiners, where the first version had added 4-18 ms. The worst windows
hold the end of the copy, when every joiner asks the relays for the same last pieces. The suspect is the limit of 16 streams, which gained nothing on the relays;
complete nodes are therefore back at eight (`experiments/bootstrap`).

### Eight streams on complete nodes

Commit 73e1cce on 56 fresh 4-core VMs (tunnelled network, CUBIC, MTU 60,000; machines differ by up to 2x), with
`tidemark-bench fleet --cluster FILE --records 2000000 --rate 2000 --duration 170s` and three regions. Single joins and crowds alternated within
one run, which passed its final checks and refused no write. The cluster file listed the second relay under a region name of its own, so that both
relays were gateways, at 500 writes/s each. Their reply p99 was 95-99 ms in the 10 s windows without a copy.

| Round | One alone, s | 50: serving, last, s | 50: complete, median, s | 50: complete, last, s | Each relay's p99 in its worst window, ms |
|---|---|---|---|---|---|
| 1 | 7.6 | 8.0 | 15.4 | 20.7 | 106, 132 |
| 2 | 6.2 | 5.5 | 12.7 | 19.6 | 129, 182 |
| 3 | 6.1 | 4.6 | 11.8 | 16.7 | 117, 104 |

- **Latency improved, and still misses.** The worse relay's p99 rose by 35, 85 and 20 ms, against 140-300 ms with 16 streams and a target of 25 ms.
- **Time misses by more.** The last joiner took 2.7-3.3x the median time alone, against 2.2x. The crowd no longer finishes together. The same four
  machines took the last three ranks in every round and sent only 0.1-0.2 GB each, so they are probably slow; we did not time them alone.
- **No snapshot bytes crossed regions.** The benchmark reads that counter at its end, so it covers the relays and the third crowd. In the other two,
  each voter sent at about the same rate as in the third and during a single join (1.0-2.8 MB/s).

The runs with 16 streams were on other machines and measured one relay, at 667 writes/s, so neither difference is isolated from the hardware.

## Yielding to the tail

On a 4-core machine the copy saturates the joiner, and its lag settled at the limit of 250 ms at which the copy slows down: the worst joiner was
203 ms over the floor at p50 and 335 ms at p99. A parent in the same region answers in about a millisecond, so there the limit is now 15 ms, measured at each
request. That joiner went to 46 and 95 ms, and ten copies took 5.2 s on average against 5.0 s. One run of each on two clusters.
The other joiners had a p99 of 59-161 ms before and 49-294 ms after, so only the saturated one shows a gain.
Of 60 later joins with compressed values, the median took 8-9 s and the slowest three 16-22 s; we did not check whether this limit slowed those.

### The slow joins are slow machines
Three pairs of 4-core VMs at an MTU of 1,500, with TLS, 1M keys and 20,000 writes/s. MB/s of values beside the tail, one run each:

| | Pair 1 | Pair 2 | Pair 3 |
|---|---|---|---|
| One plain TCP connection, with nothing else running | 60 | 63 | 41 |
| Release 0.1.0 | 80 | 77 | 43 |
| Now, with 700,000 keys | 93 | 92 | 54 |

At 43 MB/s, the 0.81 GB of 2M keys take 19 s. We had suspected the yield, which slept for 100 ms at a time. It accounted for 0.1-1.7 s of a join of 8-11 s, and for 0.1-0.9 s
once it polled every 5 ms. `copied values` in the log now states it.

## Without dictionaries
A join [now copies](erasing-deleted-data.md) 1.5 times the bytes. Encoding values in groups outside the store's lock took an idle join of 2M keys from 4.3 to 3.1 s
(`BenchmarkJoin`, one run of two joins each). On 58 VMs of mostly 4 cores, with TLS, an MTU of 1,500, 1M keys and 2,000 writes/s, one run each:

| Version | One alone, s | 50: first and last, s | A relay's reply p99 before and during, ms | 120 ms away at 0.1% loss, s |
|---|---|---|---|---|
| 0.1.0 (0.41 GB) | 4.3 | 9.7, 10.8 | 23, 54 | 32.0 (14 MB/s) |
| Now (0.61 GB) | 4.8 | 14.6, 14.9 | 19, 40 | 12.6 (66 MB/s) |
| With rarest first (`experiments/bootstrap`) | 4.8 | 16.0, 16.3 | | |

The crowd finishes together, which suggested that the last partitions to leave the relays set the time. Rarest first gained nothing, so that was wrong or not enough. Both
versions take about 25 s for each GB, which would fit a limit on what these machines send and receive at once.

## 30 GB

Unthrottled, a joiner wrote 467 MB/s on a busy machine, against about 850 MB/s of synced writes for that disk. At 2 GB the same copy
took 5.3 s on tmpfs and 10-14 s on the busy disk, with the joiner at about one core, so the disk path is the limit and not the protocol.
A store keeps one small write in flight to protect a voter's log syncs; a replica with a disk of its own would not need that.
Three attempts on a quiet machine gave no figure, because seeding and reading back 30 GB outlasted the timeout that we had set.

## Bugs that the simulator found

Both left a node incomplete for ever, and a voter that is incomplete is never admitted.

1. A piece counted as done when its source answered, even without the values, on the theory that they must be superseded. A source
   can be *ahead* of a voter that cannot advance until it is admitted. The piece now goes to the other sources, costlier ones too.
2. That fix made a pass wait for values of an index that a second snapshot had replaced. The pass now ends with its index.

## Limits on a copy

A node sends at most two
indexes and eight value streams at a time, or 16 if it is a joiner. The copy slows down while the joiner lags its parent by 15 ms,
or a voter in another region by 250 ms. [One window, and a wait for the source's head](join-tail.md), have since replaced those thresholds.

## The rules in full

This is the behavior when format version 4 was introduced. The manual has what users rely on.

### Joining

| `phase` in `tidemark status` | What the replica does | Reads |
|---|---|---|
| `discovering` | Finds a parent in its region, through the seed and a voter | Refused |
| `copying_index` | Copies the parent's index at one saved batch, checks its digest, and subscribes to the batches after it | Refused |
| `copying_values` | Copies values in the background from several peers | Served after one read barrier. A missing value is fetched first |
| `complete` | Follows the journal | Served locally |

With `--ready-when complete`, `/readyz` waits for the last phase, for services that cannot afford a fetch in a read.

The index holds each value's hash, so the copy continues after a restart or the loss of a source. A replica that falls behind
every peer's trim point installs a new index, and copies only what changed. A value that was overwritten and trimmed before it was
copied reads as trimmed history. A source drops a joiner that stalls for 5 s, and a joiner leaves a source from which no byte has arrived for 5 s, or less than 2 KiB of an index.
A replica that has data installs no index while its disk cannot be written, and keeps serving that data, marked stale.

Values come from replicas of the region, other joiners included, so the data crosses regions once. The copy begins once the joiner has
caught up with the journal, and these things limit it:

- The joiner keeps three to eight requests in flight to a source, of 128 KiB to 4 MiB or one whole transaction each. It sends fewer and smaller
  requests when a response takes more than twice the fastest one's time plus 1 ms, because the journal shares the link.
- The journal has priority. The joiner sends no request while it lacks the batch that was the source's newest in the response that it stored last, unless no batch has arrived for 100 ms.
- The joiner verifies and writes up to five responses in the background. Each end encodes or loads an index on half of its cores, and on at most four.
- A complete node serves eight streams of values and two indexes at a time. A node that is joining itself serves 16 streams.
  A joiner closes a stream that it has not used for 200 ms, so that its rate limit or its disk delays no other node.
- After a new index, the copy waits while compaction removes the values that it replaces.
- `--copy-rate-limit` caps the bytes per second. It does not apply to fetches for reads.

### Returning from an outage

A replica that is behind every peer's trim point needs a new index. If it is serving, it first copies the values that have changed, and then switches.
Until then it answers from its old state, marked stale, and its phase is `copying_index`. So no read waits for a peer, but the outage lasts longer by the time of the copy.
The region's two relays share that copy, and the other replicas take it from them.

A replica switches at once, and fetches values as reads need them, in these cases:

- It refuses any key, as under a staleness bound, or it lacks values of its old state.
- Its disk has no room for the old and the new values together.
- The copy has taken 2 minutes, or no value has arrived for 5 s. If the source trims past the new index during the copy, the replica takes a newer one, and the 5 s start again.
- It needs a second new index before it has been live again.

### The relay tree

```
voter ══▶ relay ──▶ up to 3 replicas ──▶ up to 4 each ...
           ▲ ▼   ╳  backup parents
voter ══▶ relay ──▶ ...
```

Two replicas in each region are relays, and bring the journal in from the voters. The tree forms by itself, and
`tidemark fleet` shows it. Every replica has a second path:
it pulls from a backup parent what has not arrived within 9 ms. A region has feeds from at least two voters and, except
beside the writer, from two voter regions.

Each replica sends at most four copies of the journal, apart from those pulls. One of a relay's goes to the other relay.
Two or three copies enter a region. Above 15 MB/s each relay streams only one, and a failed voter then costs a round trip.
`tidemark_replication_sources` is below 2 on a replica without a second path.

- A replica that has a parent takes a free relay position only once it is complete. If it joins a region with one replica, it has no second path until then.
- A relay that has a full disk, cannot keep up or cannot be reached is replaced. A region has at most eight relays, usable or not, plus two whose addresses the admitting voter can reach.
- A relay follows the voter that delivers soonest, which is often not the nearest. Above 15 MB/s it moves for a gain under 100 ms only after 5 to 15 s. It returns without that wait to its own region, or to the voter that it followed for most of the last 30 s.
- A relay leaves a stale voter only after 700 ms, so a failover does not move it.
- A relay that is 256 batches behind another replica of its region, as after a pause, has no feed from a voter while that replica delivers the backlog.
- A replica searches for a shallower parent about every 20 s, and after about 2 s if its depth grows past 9.
- A child leaves a crashed parent at once, and a paused or late one within about 0.5 s.
- On SIGTERM a node keeps feeding its children until they have moved, for at most 3 s.

A failing disk shows in `status`, `fleet`, `/readyz` and `tidemark_store_disk_failing`. A replica whose `--advertise` address accepts
no connections warns and still serves, but feeds no other.
