# Edits at the peak, on one machine

## Problem

`main-edits` saved 14,700 to 17,900 of 20,000 writes/s on 32 cores, and had only run for 10 s on a fifth of its keys. It is still **not carried**. This entry has where the time goes, and what was removed.

## Where the time goes

`perf record -g` of all processes, with three voters and three replicas on seven busy cores, at 3,500 and 6,000 writes/s. The last column extrapolates to twelve nodes. It is an estimate, since the full cluster was not profiled.

| Work | Roofline, µs | Profile before, µs | Times | Cores at the peak |
|---|---|---|---|---|
| Decode a delta: read the base, patch or compress, verify | 6 for a patch and 15 otherwise, with warm caches | 28-37 | 12 | 8 |
| Write the segment to tmpfs, and free it later | 1, for 5.7 KB at the speed of memory | 8-11 | 12 | 2 |
| Compaction and checkpoints, once steady | 1 | 8-11 | 12 | 2 |
| Archive | 1, if every edit stayed a delta | 15-38 | 6 | 3 |
| Take the write: TLS, the fingerprint's SHA-256, the search for a base | 15 | 150 | 1 | 3 |
| Load generator and client | 10 | 170 | 1 | 3 |
| Everything that a small write costs too: packets, parity, the log, the emulated network | | | | 15 |

That is about 36 cores, before joins. **Memory bandwidth is not the limit:** each node moves about 35 KB for a write, which is 8 GB/s for the machine. The limit is cache misses.
Fourteen processes take turns on the cores, so code takes two to five times as long as in a loop.

One machine therefore needs about a quarter less work to carry the peak, and about half to have the idle cores that a p99 of 25 ms needs. No single part is that large.
A node by itself needs under 2 cores, or 3.3 as the writer, so this says little about separate machines.

## What was changed

`experiments/deltas/leaf`, with the builds side by side on a busy machine. Each row is one run, and runs vary by 10%.

| Change, by itself | µs for each write: before, after |
|---|---|
| One goroutine decodes a batch of 20 deltas, instead of two | 62, 47 |
| LZ4 with a table of 16 KiB | 62, 57 |
| Both | 66, 54 |
| Bases stay in the page cache, after both | 60, 54 |

**The compressor.** In a loop it takes 9 µs for a value, and inside a node 43. Its table of 128 KiB is never in the core's cache. Earlier comparisons ran in loops, and so chose the wrong one.
Here the candidates took turns for the same stream of values in one store:

| Compressor | µs | Bytes |
|---|---|---|
| `lz4.Compressor`, in assembly | 43 | 5,346 |
| `lz4.CompressorCCompat`, acceleration 1; **2**; 3; 4 | 28; **22**; 20; 20 | 5,387; **5,430**; 5,528; 5,584 |
| Our own, in Go, with a table of 8 KiB | 23 | 5,293 |

Values under 4 KiB keep the first one, which makes them [smaller](writer-cpu.md#fewer-or-cheaper-messages).

**Workers.** A batch had one for each 8 deltas. `RunInParallel` now starts alone, and adds workers by the measured time, which also covers bases on a slow disk.
The first version waited for 1 ms. A batch of the peak has 40 deltas and comes every 2 ms, so a slower processor would have fallen behind. With 0.5 ms such a batch has two or three workers, so the first row overstates the gain.

**The page cache.** A follower reads few bases before a segment's flush, so it wrote the segment with `O_DIRECT`, opened the file for each base, and then read all of it back. So did every node with the output of compaction.
Both are now written through the cache. Loading a segment skips what is cached already. On a real disk this saves reads of the device, which was not measured.

The fingerprint of a request ID reuses its buffer, and the load generator reuses its own and formats faster. Its documents are the same, byte for byte. These were not timed by themselves.

## The start of the load

At 12,000 writes/s the old build refused 7,342 writes and had a p99 of 308 ms. We took that for saturation. The time series showed that all of it was in the first seconds: [K760](bugs/K760-step-to-the-peak-is-refused.md).

## Results

All runs have `--watch-sample --loss 0.1`, on 32 cores of an EPYC of family 25, which is slower than the one of the earlier figures. The later commits also have unrelated changes.

| `main-edits --records 200000 --rate 16000 --duration 15s --join-interval 0`, alternating | 80142c3 | d2e2186 |
|---|---|---|
| Saved writes/s | 15,268, 16,192, 16,249 | 16,011, 16,043, **13,026** |
| Refused writes | 28,495, 2,202, 13,419 | 0, 0, **70,436** |
| p99 over the floor, ms | 919, 348, 596 | 105, 146, **832** |
| Cores of all processes | 26.6, 26.1, 27.3 | 24.7, 24.6, 22.3 |
| Cores of a replica with clients | 1.5-1.8 | 1.4-1.6 at the full rate |
| Cores that the host withheld | 2.2, 0.1, 0.1 | 0.8, 1.2, 0.0 |

A node needs about a tenth less CPU time. **The third run of the new build is not explained.** It was slow for its first 5 to 10 s with idle cores, and then had at most 43 ms.
That matches the 10 s for which a region that lagged in the import can limit all writes, but the run kept no metrics, and K760's fix is not ruled out.

These are single runs with all 400,000 records:

| Commit, arguments | Saved/s | Refused | p50; p99, ms | Bytes on a link; written by a replica; by a voter |
|---|---|---|---|---|
| 80142c3, 25 s without joins | 14,665 | 156,174 | 585; 913 | 757; 5,906; 5,351 |
| 53f8db6, 30 s without joins, on another host | 17,276 | 78,333 | 169; 838 | 706; 5,990; 5,666 |
| 92f4f9c, 70 s without joins, `--disk-size 8000000000` | 16,622 | 235,901 | 459; 1,083 | 1,367; 6,989; 10,185 |
| The same at `--rate 12000`, with 8 joins | 12,009 | 0 | 23; 46 | 1,824; 6,608; 10,336 |
| d2e2186, **180 s with joins**, `--disk-size 9000000000 --history-size 1000000000` | 12,849 | 1,208,306 | 1,019; 39,354 | 896; 7,691; 9,662 |

In the last run the host withheld 1.6 cores, and the worst replica fell up to 46 s behind. Why it took over a minute to recover was not traced. A subscriber that is 32 MiB behind receives whole values, which may keep it behind on a saturated machine.
Every answer was right, no write was unknown, and no archive had a gap.

## Tried, and not kept

- **A cheaper search for the base** (`experiments/deltas/search`). It reads 2.4 versions and makes 555 bytes for a write. Stopping at a delta of 1/16 gives 2.0 and 581; eight versions give 1.7 and 642; one gives 1,072.
  That saves at most 0.2 cores on the machine, and larger deltas make twelve nodes compress more often.
- **Huge pages for the tmpfs.** Freeing a segment took 0.5 µs for each write instead of 2, but writing it took 9 instead of 7.
- **Patching every edit, and compressing only in compaction,** on paper. It halves the compression on replicas. But the archive compresses the same values on voters, and a join's source would compress a third of its values.
- **Deltas by reference** would save about half of the first three rows, on replicas only: 3 of 36 cores. They remain the way to a leaf below one core.

## Memory for a full run

With the default limits, 180 s need an estimated 150 GB: 7 GB for each store, and 9 GB or more for each archive. The limits of the last run above left 27 of 128 GB free. Both make a node work more: it compacts sooner, and its archive copies more replaced records.

**With `--disk-size` alone, voters copy history from each other again and again** ([K761](bugs/K761-archive-copies-removed-files-again.md)). An archive takes the space that the store leaves, and the store's size swings with its checkpoints. So the archive removes files, finds room, and fetches them from other regions.
A link then carried 1,400 to 1,800 bytes for each write instead of 650. `experiments/deltas/archive-eviction.patch` remembers removed files. In a small cluster it gained nothing (937 bytes without it, and 983 with it), because the archive's space fell to zero at times, which leaves real gaps.
A `history.bytes` that fits the disk avoids all of it (680 bytes). A fix would have the archive leave room for the store's peak.

The first run on a new virtual machine is slower, probably because the host maps each page at its first use. Later runs here followed a pass that filled the memory once.

## Overload

T18 was traced, and not improved. `overload --bandwidth 100 --rate 4500 --duration 6s --records 20000` with three regions is limited by its links, and fits seven cores.
The worst later step saves 43 to 100% of the best, in old and new builds alike. In the traced run, a relay whose own voter lagged subscribed to a voter in another region, so the journal crossed the full links twice.
That region fell 2 s behind, and the writer then paced all writes to half of the link for 3 s. The next step is a relay that stays with its region's voter while the journal is limited by that region's path.
