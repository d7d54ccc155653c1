# Deltas for a node that is behind

## Problem

A node kept 32 MiB of packed batches, which is 2 s of the peak. A subscriber that was further behind got whole values, at seven times the bytes, and so fell further behind ([K867](bugs/K867-lagging-replica-gets-whole-values.md)).

The retention was a second limit. The manual said that it covers 50 s of the peak, which holds for small values. An edit is stored with 5.4 KB, so 2 GiB last **20 s**, or 40 s for a subscriber that keeps reading.
Both faults of T24, a pause of 30 s and a partition of 60 s, therefore ended in a snapshot.

## Keep the deltas, or encode them again

`experiments/deltas/backlog` serves 200,000 edits of 100,000 keys from a store on a disk, with one goroutine, and applies each design's output to a second store. Half of the delta log was in memory. The designs alternated three times.

| Design | Bytes for each edit | CPU time on the source, µs | Edits/s |
|---|---|---|---|
| Whole values, as before | 4,153 | 20.2, 19.0, 19.1 | 51,000 to 56,000 |
| Encode again, from the key's version before the batch | 324 | 26.6, 30.2, 29.7 | 36,000 to 40,000 |
| **Keep the packed batches in files** | 324 | 0.1, 0.1, 0.2 | Over 2 million |

Encoding again needs no file, and works after a restart and on a source that has received whole values. But:

- Each subscriber that catches up at twice the peak costs its source 1.2 cores, 216 MB/s of reads of the log, and a read of each base. A healed region brings several at once.
- It needs the whole values, so it cannot reach past the trim point.
- The stored batch does not say whether the author could read the key, which decides whether a delta may be used.
- The workload favors it: there the base is always the previous version. Under concurrent edits that is another client's branch.

Memory in place of files was not measured. A minute of the peak has 840 MB, and a replica's whole budget is 550 MiB.

## Past the trim point

A subscriber has the bases, so a source can send deltas whose values it has trimmed. The log therefore has limits of its own: the retention's bytes, and 3 minutes. The default covers 150 s of the peak.

These figures are computed for 2M keys, links of 170 to 300 MB/s, and a node that is 60 s behind, which is 1.2M edits of 304,000 keys:

| Option | Disk on every node | Transfer | Other costs |
|---|---|---|---|
| A snapshot, and the changed values | None | The index and 1.6 GB: 6 to 10 s of the link, and 13 to 20 s at the measured rate of a copy | Twice the index in memory. Each child needs a snapshot too, one at a time. Watches lose their history, and a voter must copy its archive |
| Retain 75 s of whole values | 8.1 GB instead of 2.1, beside 16.5 GB for the data. A disk of 25 GB is too small | 0.84 GB of deltas | 100 MB more memory for revisions |
| **The delta log** | 2.1 GB more, and 14 MB/s of writes beside 108 | 0.84 GB: 3 to 5 s of the link | The node applies every edit |

So the limit is now the rate R at which a node applies edits. At the peak it is current after D × 20,000 / (R − 20,000), which meets T24 from 40,000 edits/s on.

## When a snapshot is better

We first assumed that a replay always beats a snapshot. The first comparison showed otherwise: a voter that was paused for 45 s at 3,000 edits/s reached the head in 8 to 10 s by a replay, and within 2 s by a snapshot.
A snapshot skips three of four edits, and decodes none. A node that applies barely more than the peak would replay for minutes, where it used to take a snapshot.

So a node behind the trim point watches its own speed. If its feed is busy for 80% of 3 s, and replays less than 2 s of the journal in a second, it takes the snapshot.
That is the speed which T24 needs, and above it the replay is worth what it spares watches, children and archives. A node that waits for its link continues.
We assumed that deltas are always the fewer bytes, which is false for a few busy keys ([K1024](bugs/K1024-replay-costs-more-than-a-snapshot.md)). So a source drops trimmed deltas while its log is larger than its data.

## Rules

- **Files are disposable.** They are never synced, and keep the suffix `.tmp`, so every release removes them at its start, and a downgrade leaves no text behind. Each batch has a checksum in memory. After a failed read or write, the log drops that file and all earlier ones.
- **Batches without deltas** are logged only to avoid gaps, and may cost half of what deltas have saved. An import or a workload of small values thus writes nothing twice. A gap ends the log at the trim point, and a subscriber with a gap in its backlog pins the history as before.
- **Erasure.** The log outlives the trim point only where the limits of size have moved that. A purge, a `Compact` and the retention's duration apply to both. A file goes at most 30 s after its first batch.
- **Whole values** also come with batches that have deltas. A batch that packs to more than half of its size follows the previous rule. Without credit it stays among 32 MiB in memory, for current subscribers. We first skipped whole files, which also lost the edits before such batches.
- **A short disk** deletes the oldest files, retained or not, until 32 segments are spare: four archive files, or the store's whole backlog. The check precedes each file, each flush of the store and each step of a task.
  The first rule shrank only the trimmed part, and only once the reserve was used, which was too late ([K1023 and K1025](bugs/K1023-K1025-delta-files-fill-the-disk.md)).
  A limit of half of the spare space would leave a voter with 25 GB too few deltas, by our computation. The limit on garbage does not count the files as spare, so they displace garbage down to a fifth of the data.
- **A batch that is trimmed during its read** is looked up in the log again. Without that, a heartbeat at a moving trim point ended a replay with a snapshot, which failed a test once under the race detector.
- **The archive** reads the same log, so one that lags now stores deltas too.

## Does the subscriber have every base?

A base is the key's version at the subscriber's head, or one that was replaced shortly before. A store trims a replaced version only after 5 s on its own clock, and then only down to its limits, so neither a pause nor a fast replay removes one.
It can lack a base after a snapshot, after corruption, or after a `Compact` or a purge at its head. Within the source's retention it then gets whole values. Past it, the source answers `OUT_OF_RANGE`, and the node takes a snapshot.

## Voters

- The writer's log holds batches with their packed form, so retransmissions always had deltas. It covers 2 s of the peak, and a voter that is further behind subscribes like a replica.
- A catch-up ended at the head that its source had at the start, which is far behind again after a long one. The voter then synced its store, reset its log, and began anew. It now continues while each round is shorter than the last, down to 250 ms.
- A voter waited 400 ms for a base, and then asked for whole values, also when its store was merely behind. The wait now restarts whenever the store advances, up to 2 s.
- One missing base cost 1,000 whole batches, which is 108 MB at the peak. The backoff now starts at 16, and grows to 128 and 1,024 only if further bases are missing.

## Results

Three voters and a replica shared four cores with the load, and every run had no failed write.

| Fault | Before | After |
|---|---|---|
| K867's case: a partition of 30 s, at 1,500 edits/s on 30 Mbit/s, which carry 1.9 times the deltas | The lag grew from 34 s to 114 s | Current after 45 s |
| A partition of 60 s on 45 Mbit/s, with a retention of 200 MB | Not run | Current after 35 s, without a snapshot |
| A replica pauses for 45 s at 3,000 edits/s, with a retention of 300 MB | Not run | Current after 8 s, without a snapshot |
| A voter does the same, in three alternating runs | A snapshot, and the head within 2 s | Current after 8, 8 and 10 s, without a snapshot |

The longer catch-up, the wait for a base and the shorter backoff have tests, but their gains were not timed by themselves. Nothing here ran at the full size.

## What remains

- A restarted node has no deltas for its earlier batches. A relay waits up to 1 s for a voter that has, but only to avoid a snapshot: within the retention it may get whole values. A voter that catches up asks its sources in their usual order.
- On a link of 45 Mbit/s, the first 8 s of a backlog gained nothing, and the relay lost its first voter's reports. We infer that the cause is the transport, which starts at 48 MB/s.
