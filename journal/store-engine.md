# The compacted journal against Pebble

## Problem
A replica needs an ordered store with cheap applies and point reads. Pebble is well kept and would have replaced most of
`internal/store`. Both were built; the Pebble store and the benchmark are in [`experiments/pebble`](../experiments/pebble).

Pebble got its best case: version 2.1.7, no write-ahead log, Bloom filters, fastest compression, 384 MiB of cache and memtables (a
replica's budget), up to four compactions, and a join by copying the files of a checkpoint. It keeps no history and does not check the
state digest. The journal does both, and its disk figure includes 1.2 GB of history.

## Results
2M keys, JSON values of 1 KiB, Zipf(0.99). A quiet 32-core virtual machine, the engines in turn, three runs each, commit d703490:
`go run . -engine ENGINE -duration 10s`. Median (range). Every read was checked.

| | Journal | Pebble | Pebble with value separation |
|---|---|---|---|
| Process CPU for each write at 20,000/s, µs | **9.6** (9.3-10.3) | 113 (99-124) | 89 (78-97) |
| The same while importing | **5.0** (4.2-5.5) | 15.4 (14.0-16.0) | 11.6 (11.3-12.2) |
| Slowest Apply while importing, ms | **27** (26-34) | 440 (357-478) | 382 (344-405) |
| Apply of 40 writes, p50, µs | **48** (46-55) | 133 (114-156) | 134 (121-140) |
| The same, p99 | 631 (549-2,032) | **332** (277-365) | 324 (320-414) |
| Write amplification at 20,000/s | **1.50** (1.41-1.51) | 7.15 (5.87-7.52) | 3.85 (3.26-4.27) |
| The same in the next 10 s | 1.39 (1.15-1.45) | 2.01 (1.10-2.57) | **0.55** (0.52-0.56) |
| Zipf gets/s, one core | **974,000** (760,000-1,035,000) | 119,000 (116,000-127,000) | 111,000 (98,000-124,000) |
| Uniform gets/s, one core | **669,000** (521,000-674,000) | 55,000 (55,000-56,000) | 49,000 (39,000-53,000) |
| Zipf gets/s for each of 4 readers, during writes | **925,000** (810,000-942,000) | 42,000 (41,000-42,000) | 38,000 (30,000-38,000) |
| Scan, records/s | **1,218,000** (1,145,000-1,465,000) | 550,000 (547,000-564,000) | 415,000 (340,000-439,000) |
| Join until serving, s | **0.69** (0.68-0.73) | 1.35 (1.21-1.86) | 1.04 (1.03-1.15) |
| Join until complete, s | 4.05 (3.99-4.14) | 1.46 (1.41-2.06) | **1.08** (1.07-1.32) |
| Disk, MB | 3,582 | **1,239** (1,211-1,575) | 1,540 (1,433-1,571) |
| Restart, s | 2.74 (2.42-2.97) | **0.08** (0.07-0.25) | 0.15 (0.12-0.50) |

Pebble's first 10 s at 20,000/s still pay for the burst of writes before them, so its CPU and write amplification there are upper
bounds; its long-run cost was not measured. Its import figure has no such bias.

## Decision
The journal stays. Reads decide it: a million gets a second need about one core instead of 9 to 24. So does the join at
30 GB: the journal serves after the index, whatever the size of the values, while Pebble serves only after the last byte. A Pebble
replica would also still need the batches, in a second set of files, to feed watches and other replicas.

What Pebble does better, against our expectation:
- **It completes a join of the small data set 3 to 4 times sooner.** It compresses JSON to about half, copies whole files from a warm page
  cache, and does nothing for each key. The journal reads past the cache, and copies by key so that any peer can supply any value.
- **It needs a third of the disk**, by compression and by having no history. The journal leaves values uncompressed, so that a get is one copy.
- **It restarts at once**, because its index is on disk. That also frees it from the journal's 115 bytes of memory for each key.
- **Its Apply had the better p99.** That was a fault in the journal's lock; see [store-index.md](store-index.md).

## The rules in full

This is the behavior when format version 4 was introduced. The manual has what users rely on.

### Retention

Each node trims the batches that exceed a retention setting or precede an etcd `Compact`, once they
are 5 s old. The setting `changes` counts changed keys plus batches. A batch's age continues through a node's restart, except for time in which the cluster had no writer.

At 20,000 writes/s the default keeps about 50 s. A read or an etcd watch before the trim point fails with the cursor to reload from,
any other watch continues from a voter's archive, and a replica that falls behind it installs a snapshot. To keep more, raise `changes` as well as `bytes`.

A snapshot in transfer pins the history after its cut, until the receiver has replayed it. If the history reaches twice `bytes` or `changes` first, and the cut is at least 20 s old, the transfer
fails and starts again. A replica that is reading a backlog pins that too, up to twice `bytes` and four times `changes`.

### Sizing

| Resource | Need |
|---|---|
| Memory for each key | 75 to 90 bytes plus the key |
| Memory for history | 64 bytes for each changed key, and 128 for each batch |
| Memory for request IDs | 100 MB once 2,097,152 IDs are kept; voters only |
| Memory for write buffers | Up to 24 MiB; 256 MiB more while the disk is slow or failing, or an eighth of the cgroup's limit |
| Garbage between collections | What the node allocates in 2.5 s: 48 to 256 MiB on a replica and 256 to 464 MiB on a voter, or 12% of the heap if that is more. Setting `GOGC` turns this off. An embedded replica leaves its process's policy alone, so `GOGC=100` doubles its memory |
| Disk | The retained history, plus 1.5 times the live data, plus 150 MiB. A node uses up to 2.2 times if there is room, and then writes about half as much. With values under 1 KiB, allow 220 bytes more for each key; on a voter, 400 MB more for request IDs, and its archive |
| Processors | A busy node runs on twice the cores that it used at most in the last 10 s, and on at least 4. It doubles them every 25 ms while it uses more than three quarters, up to its CPU affinity or quota. Setting `GOMAXPROCS` turns this off, and an embedded replica never does it |
| Memory mappings | One for each 4 to 8 MiB on disk. Above 200 GB, raise `vm.max_map_count` from its default of 65,530 |

Values are not in the heap. Reads are fastest when the page cache can hold all of the store's files.
Sizes on disk count values as stored. The index can hold 32 GiB, or about 350 million keys of 40 bytes.

### Reads

Every read checks the value against its hash. Files are written with `O_DIRECT`, and enter the page cache only when they are read. A segment that is read often before it is written stays in the page cache.
A fresh or restarted replica therefore reaches its full read rate some seconds after the reads begin.

If the store's files exceed the machine's available memory or the process's cgroup, the node loads no whole files, and the kernel caches the pages that are read.
A call for several keys, and a batch of the Go client's gets, has the device read up to 64 values at a time.

### Writes and recovery

A segment is written when it has 4 to 8 MiB, at most 10 s after its first change of a key or of the cluster's state, and at shutdown.
What a crash loses comes back from the write-ahead log or from the upstream.

At a start the store loads the newest checkpoint, and replays the log files after it for as long as they continue the hash
chain. That restores the history too. The replay is bounded by the retained history plus one checkpoint interval.
A voter then reads and verifies every value, before it answers anyone. That takes about 0.8 s for each GB on a disk that reads 1.3 GB/s, and 1 to 1.6 s with values of 500 bytes.

| Fault | Effect |
|---|---|
| Crash or power loss | The store recovers a prefix. A voter's prefix reaches at least to the start of its write-ahead log |
| Failed write or sync, full disk | The file is discarded and written again from memory every second. Reads go on, and so do applies until 32 segments wait. After that, values that reads fetch from peers go to a cache of about 64 MiB |
| Corrupt or unreadable value | Found by a read, a copy, compaction or the scrub. It counts as *missing* and is fetched from a peer. Until then its file is kept and each read tries it again, so a fault that passes loses nothing |
| Damaged log file or checkpoint, found while the node runs | The history is trimmed past the log file, and a new checkpoint is written, so the next start does not need the file. A file of another store counts as damaged. A read error of a value or of the scrub counts only if the file fails again while the disk accepts writes |
| Corrupt or lost log file or checkpoint at a start | The store starts from an earlier state, possibly empty, and catches up from a peer |
| Read error at a start | The same, but a voter removes no file. If its write-ahead log cannot supply the rest, it reports a storage failure until the file can be read or peers have supplied the data. The disk must hold that copy beside the old one; if it cannot, replace it |
| Unknown format version | The node refuses to start |

A scrub reads the current value of every key from the device, at most 64 values and 1 MiB a second. It begins an hour after
the node starts or the previous scrub ends, and takes 9 hours for 2M values of up to 16 KiB. It then verifies the checkpoint and the log files after it.
A restart begins it anew. `tidemark verify --values` does the same at full speed.

### Compaction and checkpoints

Compaction starts when the garbage in trimmed segments exceeds a limit. That limit is half of the free space that the disk would have without the garbage,
but at least 20% and at most 100% of the live data. A tenth of the file system, up to 10 GiB, does not count as free; on a voter, `min_free_bytes` replaces that.
So a node compacts more as its disk fills. Each node shifts the limit by up to 2.5% of the live data, so that nodes compact at different times.

Compaction prefers segments with much garbage, and among those the older ones, whose values are cold. One compaction takes about an eighth of the live data, or 128 MiB, so that a checkpoint frees those files before the next.
A checkpoint is the index at the trim point,
with the location of each value. One is written as obsolete files and trimmed history accumulate.
**A file is removed only after a checkpoint that does not need it is durable.** So a crash
during compaction loses only the work done, and a full disk does not free itself. The space of a removed file returns at
the next garbage collection, within two minutes.

### Erasing deleted data

A deleted or overwritten record stays in a voter's archive for days, and in every store while its history is retained, or up to 10 s more of it. Once that is trimmed, *purges* remove its key and
value from every file, however little space that frees. A purge compacts the oldest segments that hold dead data, at an average of
1 MiB/s, and writes a checkpoint. A voter also erases its write-ahead log.

| Store | A purge every | A trimmed record is gone within |
|---|---|---|
| Up to 64 MiB, and 500,000 keys and request IDs | Minute | 3 minutes |
| 2M keys, 1.3 GB | 4 minutes; 8 on a voter | 30 minutes |
| 2M keys, 30 GB | The same | 9 hours |

To erase a secret sooner than the retention would: delete it, and run `tidemark admin purge-history`.
This does not reach backups, stopped nodes, or blocks that the file system has freed; encrypt the disks for those.

### Files

Files are named `NNNNNNNNNN.kind`, from one increasing sequence of 32-bit numbers. Each is written once as `.tmp`, synced and
renamed, and is never modified in place. A stopped node's store can therefore be cloned with `cp -al`.

If another directory takes the path of a running node's data directory or of a subdirectory, as after a late mount, the node refuses to open, rename or remove files there, and each sync of an open file fails.
From the first refusal on, it behaves as on a failed disk until you restart it or put its directory back.
So a voter acknowledges no further write, but its earlier data stays on the hidden disk. Stop a node before you mount its volume.

| Kind | Body | Footer |
|---|---|---|
| `log` | Consecutive batches | Empty, or the size of an erased prefix (4) |
| `values` | Values from compaction or from peers, back to back | For each value: version (8 bytes), value size (4), key size (4), key |
| `checkpoint` | Checksummed chunks, as in a snapshot; see [`chunk.go`](../internal/store/chunk/chunk.go) | Number of the first log file to replay (4) |

| Size | Part of every file; integers are little-endian |
|---|---|
| any | Body |
| under 4 KiB | Zeroes, so that the file's size is a multiple of 4 KiB |
| any | Footer |
| 8 | Size of the body |
| 4 | Size of the footer |
| 4 | Format version, 1 |
| 8 | XXH3-64 of the footer and the three fields before this one |
