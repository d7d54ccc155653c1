# Keeping bulk I/O out of the way of the log's syncs

## Problem

The first quiet runs of the main job had a p50 of 12-20 ms over the floor, peaks
of 25-45 ms in every 100 ms, and stalls of up to 10 s. No process used more than
3 cores. With the data directory on tmpfs the same code gave 3.5 ms at p50, so
the rest was the disk.

All 12 nodes share one virtual disk. It absorbs a burst of 2-4 GB/s, but only
about 850 MB/s when the writes are synced often (`/sys/block/vda/stat` during
an import: flushes took 60-78% of the time). A flush makes every node's written
bytes durable, so each sync of a log pays for all bulk writes since the last one.

## Changes

Figures are the worst replica's write-to-visible time over the floor, in ms.

| Change | Why | Result |
|---|---|---|
| One 256 KiB bulk request for each store; segment sizes differ by node; a segment is cached after 256 reads instead of 32; no readahead (measured together) | All nodes sealed an 8 MiB segment at the same batch, and queued 12 MiB ahead of every sync | 50,000 keys, no joins, three alternating runs: p50 7.1-8.0 to 5.7-6.2, p99 20-35 to 14-23. **Joins went from 6-19 s to 31-41 s** |
| A copy request no longer splits a transaction | The source read 13 GB to serve 2 GB. A transaction's values are listed in key order but stored in arrival order, so each part of it read the whole MiB. Slow answers shrank the requests, which made them slower still | The source reads 2.2 GB |
| Bulk reads are paced apart from writes, and writes are 512 KiB | With one request for both, a joiner copied 130 MB/s | With the row above: joins take 5.7-6.3 s |
| Uncached values are read with `pread`, not through the mapping | Single replicas stalled for 1-7 s while the voters did not. A goroutine in a page fault cannot be preempted, so the next garbage collection waits for the disk, and everything else waits for the collection | No stall of a single replica in the next seven runs. The cause was inferred, not traced |
| Checkpoint thresholds differ by node | Peaks of 60-90 ms every 8 s, on all nodes at once | Not measured by itself |

## Sizes tried

The full data set, 18 s with two joins, **one run each**, in this order:

| Bulk writes | p50 | p99 | Join, s |
|---|---|---|---|
| One of 512 KiB | 867 | 3,543 | 17.7, 5.8 |
| One of 256 KiB | 32 | 176 | 6.7, 16.0 |
| One of 1 MiB | 8.8 | 24 | 5.8, 5.8 |
| Any number, 256 KiB | 11.7 | 91 | 5.8, 5.4 |
| One of 512 KiB, `GOMAXPROCS=6` | 16.7 | 190 | 10.8, 6.0 |
| One of 512 KiB, again | 8.8 | 21 | 6.3, 5.7 |

The first and last rows are the same binary, so this experiment cannot rank the
sizes. The bad intervals hit all replicas alike and mostly follow the import's
35 GB of writes, which points to the host behind the virtual disk. The benchmark
has since run a sync probe beside the cluster, and reports `disk_sync_p99_ms`.
In the intervals without such a stall, peaks during a join were 20-30 ms with
one request and 25-40 ms with any number.

## Wrong guesses

- That throughput stopped at 85,000 writes/s because of the disk alone: ten
  copies came to 1 GB/s. A profile also had the writer's mutex 70% busy at
  60,000 writes/s. Both were changed.
- That smaller requests are free. On a device that serves requests in turn, a
  stream with one request in flight gets one request per flush.
- `GOMAXPROCS=4` lowered p99 on tmpfs in three of three runs (8.3, 17.8, 10.4
  to 5.9, 6.7, 8.6), probably because a collection then cannot occupy every core
  of the shared machine. It is an effect of running 12 nodes on one machine, so
  the default is unchanged.

## What it cost

Cold reads regressed. In its first seconds of reads a fresh replica with 2M keys
served 32,000-151,000 reads/s, against 610,000-780,000 before these changes. Uncached
reads wait for the device, and segments were loaded one paced request at a time.

While cold reads are frequent, 16 segments are now loaded at once, without pacing.
Three alternating runs of `tidemark-bench replica --duration 4s`:

| Loading | Reads per s | CPU-s per million | p99 at half that rate, ms | Writes' reply p99, ms |
|---|---|---|---|---|
| One segment, paced | 309,000, 491,000, 97,000 | 16.5, 10.3, 35.0 | 4.5, 4.2, 9.2 | 329, 225, 301 |
| 16 at once | 861,000, 1,417,000, 1,339,000 | 4.5, 4.0, 4.1 | 6.3, 9.1, 10.8 | 330, 390, 349 |

The read latencies are not comparable, since the second row's are at four times the
rate. Writes may pay for the burst where voters share the disk, or for the busier
generator; the two were not separated. Keeping a joiner's values in the page cache was not tried.

## After value compression
[Compression](value-compression.md) halved the bytes, and left two things to try.

**A model of the disk** (five logs that sync 32 KiB each millisecond, twelve writers of 8 MiB files; quiet, 4 s each). The delay is
that of a sync in progress at a random moment, in ms:

| Bulk writes | p50 | p99 |
|---|---|---|
| None | 0.36 | 0.7 |
| 550 MB/s to new files, 512 KiB each (two runs) | 1.8, 2.6 | 8.9, 14.5 |
| The same, 128 KiB each and evenly paced | 0.9 | 6.8 |
| 275 MB/s, 512 KiB each | 0.9 | 5.6 |
| 550 MB/s over existing files (two runs) | 0.7, 0.7 | 2.9, 3.3 |

Overwriting files is the largest gain, since this disk allocates on a write and discards on a removal. It was not built: readers
map a file without a lock and directories share files by hard links, both because a file never changes, and a joiner has no old files.

**Write sizes again.** One main job of 180 s changed its setting at every join, four joins for each. The host was contended, and no
order emerged: the joiner's p99 was 26-63 ms with 512 KiB, 20-52 with 128 KiB, 21-51 with pacing as well, and 33-56 with 2 MiB. With
2 MiB, 15 KiB writes reached 11,000/s against 10,200-10,500, and a copy of 4 GB 550-600 MB/s against 480-630.

Writes are now 128 KiB, and grow while segments wait for the disk. Three alternating runs of 18 s on a busy machine:

| Bulk writes | Permanent replicas' worst p99 | Sync probe p99 | Joiners' worst p99 |
|---|---|---|---|
| 512 KiB | 32, 27, 28 | 7.7, 7.4, 8.1 | 44, 29, 30 |
| 128 KiB, growing to 1 MiB | 25, 22, 21 | 6.5, 6.0, 6.0 | 43, 36, 43 |

A joiner always has a backlog, so the limit went back to 512 KiB. That last step was not measured by itself.

## Edits at the full size

On separate machines a voter's apply waited 47% of the time for the one write permit, and its archive fell behind at 13,000 edits/s. Traces showed three serial steps:

- One goroutine flushed, loaded segments, compacted and wrote checkpoints in turn. A call of `Maintain` took up to seconds, so the backlog filled and `Apply` flushed by itself.
- Only that backlog made requests larger. Compaction and the archive write as much as the log, and had no say.
- The archive spent 35 µs of CPU time on an edit, and then waited for its writes, on one goroutine.

| Change | Why |
|---|---|
| The bytes in flight double for every 24 MiB/s of journal, and for every two segments of the store's or the archive's backlog, up to four requests of 512 KiB | The Small peak has 15 MB/s, and keeps its one request of 128 KiB. The archive's backlog must count, because it throttles the journal |
| The log has its own goroutine, and `Maintain` does not wait for it unless it has failed | Waiting starved compaction whenever the disk was the bottleneck |
| Segments are flushed and compacted on as many goroutines as there may be requests | A write through the page cache also pays for new pages, and took 5 ms for each MiB on one busy host. A crash can leave a gap in the log, as a power cut always could |
| Beyond 16 MiB of backlog, further goroutines read and compress the archive's values | One goroutine still appends, so the file is the same |

`experiments/disk -voter -rate 40000 -write-latency 300us -phases 3` has a fifth of the full size, and a disk of 5 GB. Without the added latency both builds carry that rate on this machine's disk.
These are the last intervals of three alternating runs, on five cores and a disk that others used too. Another benchmark shared the cores during the first pair's earlier intervals and all of its first run.

| | 3896344 | After, with parallel decoding and the log of deltas |
|---|---|---|
| Edits/s | 10,505, 26,988, 23,224 | 40,010, 39,995, 40,009 |
| p99 of `Apply`, ms | 83, 45, 43 | 1.6, 2.1, 0.5 |
| Slowest `Apply`, ms | 348, 73, 106 | 179, 69, 29 |
| The archive's backlog, of its limit | 0.79, 0.74, 0.77 | 0.11, 0.09, 0.00 |
| Peak disk use, GB | 8.0, 7.8, 7.9 | **6.0, 5.2,** 4.5 |
| p99 of a sync beside it, ms | 24, 4.7, 4.5 | 15, 7.2, 5.6 |

Syncs pay for the larger queue under Edits. Under Small (`main` with three regions, 6,000 writes/s) a sync's p99 was 4.4, 8.6 and 4.1 ms before, and 12.1, 5.1 and 2.7 after, which is noise. T1 itself was not run.

By itself, one run each: the first two rows without the rule that `Maintain` does not wait gave 40,009 edits/s against 34,333. At an offered 70,000/s, that rule and parallel flushes gave 41,619 against 21,179, on a disk whose speed varied.
The archive alone (`-defer-archive -write-latency 500us`, tmpfs) catches up at 25,000-32,000 edits/s with one goroutine, 37,000-43,000 with four, and 58,000-66,000 once its backlog also enlarges its writes (one run). It needs no less CPU time.

**At the full size,** one run on busy hosts: edits ran at 14,000/s from the first seconds, limited by the relays. A relay wrote 9 KB for each edit, and a voter 21 KB with its write-ahead log.
A relay spent 20 µs for each edit on writes through the page cache, probably for the first use of memory. Voters that lacked half of their cores still fell behind with the archive, and had 0.5 GB of disk left.

**What remains.** Nothing slows the journal for compaction's sake, so a disk that cannot take all writes fills with garbage, as before. The first version of the last change
forgot that a throttled journal shrinks the requests. Reading cached bases with `pread` instead of `mincore` and the mapping gained nothing measurable, and was dropped.
