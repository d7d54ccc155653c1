# What an edit costs a node

## Problem

Deltas cut the bytes on a link, but each node still made a whole value of each one. At 20,000 edits/s that took more than a core on every node, and one machine saved about half of them.

`go run ./experiments/deltas/leaf` applies the Edits workload at the peak rate to one store on tmpfs, until trimming and compaction are steady.
All times here are from a virtual Xeon whose other hyperthreads were busy; they vary by 15% between runs.

| An edit of 15 KiB on a replica | Roofline, with whole values in the store | Profile, µs |
|---|---|---|
| Find and read the base, 5.4 KB | 1 µs, at the speed of memory | 14: an open, several `stat` calls and a `pread`, until a load read the file once more |
| Decode it, apply the delta, hash | 3 µs | 7 |
| Compress, and decode again as a check | 15 µs, with warm caches | 28 |
| Copy into the batch and the file | 2 µs | 10 |
| Compaction, a third of a value | 1 µs | 10 |
| Index, checkpoints, Zstandard, scheduler | As for a small write | 11 |

The reading figure is from a small cluster, in which few segments were loaded yet. A follower adds its log and the archive, and the writer a copy of 15 KiB for the sequencer. The forwarder takes 60 µs to find a base and encode the delta, and 14 for the request ID's SHA-256, but only for its own clients.

## Storing an edit without compressing it

`go run ./experiments/deltas/splice` times one edit, from the base's stored form to a verified new one, and a read. The files are 295 versions from this repository's history.

| Method | JSON: µs | Bytes | A read, µs | YAML: µs | Bytes | Files: µs | Bytes |
|---|---|---|---|---|---|---|---|
| Compress | 19 | 5,350 | 2.8 | 19 | 3,647 | 29 | 7,624 |
| The reference LZ4, acceleration 1; 4; 8 | 25; 19; 18 | 5,393; 5,588; 5,938 | 2.8 | 22; 20; 21 | 3,661; 3,868; 4,366 | 41; 36; 29 | 7,261; 8,104; 9,274 |
| Splice the base's LZ4 block | 14 | 5,532 | 2.3 | 23 | 4,140 | 15 | 7,857 |
| **Patch: the origin's block and one delta** | 8 | 5,811 | 3.7 | 12 | 4,095 | 10 | 7,801 |

- We expected splicing to save most of the compression. But a block has 600 sequences, Go parses and relocates one in about 10 ns, and an edit breaks every match that it was the source of. The first version was slower than compressing.
- The first patch took 16 µs. Deltas had 20 copies for 9 changes, because the matcher found each new field elsewhere in the base. It now looks just behind the change first, and composition copies runs of instructions as they are.
- The first look behind the change accepted any 16 bytes, and made the YAML deltas 77% larger. It now requires 64. That is one adjustment to the second source.
- A limit of 1/32 of the value patches 86% of the JSON edits and 66% of the YAML ones; 1/16 patches 94% and 83%; 1/8, tried only before the matcher changed, doubled the time of a read.

## Only for keys that change often

A patched value holds text that its edits removed, so whatever outlives the log must compress it after all: compaction, the archive, joins and backups.
With every edit patched, compaction spent 7 µs of the 19 that were saved, and the source of a join would have compressed half of its values.
So an origin must be under 5 to 10 s old. By the distribution that covers about 60% of the writes at the peak, and nearly all of those are replaced before anything copies them.

A purge must erase the origins too. A node uses no origin from before a purge that it has applied, and trims the batches that were in flight with one.

## Deltas by reference were not built

The prototype in [deltas.md](deltas.md) left out trimming. If a chain must end before its base is trimmed, then each key that changed in the retention is compressed once anyway: 22% of the writes with 400,000 keys, and 36% with 2M.
We estimate 25 to 30 µs on a replica that also skips the check, and a quarter of the bytes. Chains that outlive the trim point would approach 20 µs, with a second location in each revision of the index.

Either makes a get of a hot key read several records, makes a join's source compress, and gives watches, mirrors and the archive batches that they cannot decode alone.
A voter gains nothing, since it may acknowledge only what its own disk can recover, and a base can be trimmed before the batch is applied. **It remains the way to a leaf well below one core.**

## Reading the base

- A segment that was read often before its flush was written with `O_DIRECT`, and read back from the device at once. It is now written through the page cache. `sync_file_range` after each request keeps the device's queue as short as before.
- Compaction read a cached victim's garbage too. It now copies the live values from the mapping.
- The base is not verified by itself, since the result's hash covers it.

## Gain

`experiments/deltas/leaf`, three alternating runs each:

| | CPU time for each write, µs | Bytes written |
|---|---|---|
| Before | 89, 84, 78 | 7,347-7,397 |
| Reading the base as above, and one copy less | 81, 76, 79 | 7,323-7,425 |
| And patched values | 69, 65, 67 | 7,708-7,762 |

The store is on tmpfs, so the saved reads of a device do not show. The matcher's change was not timed by itself in a store.

`tidemark-bench main-edits --records 80000 --duration 10s --loss 0.1 --watch-sample`, alternating on one 32-core EPYC, with all of these changes reverted and with them:

| | Without | With |
|---|---|---|
| Saved writes/s, of 20,000 | 10,085, 13,579, 13,121 | 16,677, 17,618, 17,877 |
| Refused writes | 152,872, 79,711, 86,997 | 45,054, 30,680, 29,954 |
| p99 over the floor, ms | 2,320, 1,077, 909 | 1,499, 1,070, 1,160 |
| Bytes on a link for each write | 802, 866, 820 | 723, 751, 709 |

The machine is still saturated, so **the latency, the refusals and a leaf's CPU time miss their targets.** These runs end before compaction begins, and a fifth of the keys makes more of them hot, so they overstate the gain at full size.
