# The store writes whole, immutable files behind Apply

## Problem
Apply is on the path of every hop from the writer to a reader, so it must not wait for a disk. On the test machine buffered
writes run at 240 MB/s while the page cache grows, for all eleven nodes together, and `O_DIRECT` at 1.5 GB/s.

## Options for writing
| Option | Outcome |
|---|---|
| Append each batch, buffered | Not built. Eleven nodes at 20 MB/s already need all of the 240 MB/s |
| Append with `O_DIRECT`, and map the growing file | Not built. It rewrites the last partial block, needs torn-tail recovery, and a mapped page can be stale |
| **Keep a segment in memory, and write it once** | Chosen |

The chosen design removed code instead of adding it. No file is ever torn, so every checksum error is corruption. A failed
sync is handled by writing a new file from memory, so the store heals without a restart. Hard links are safe. The segment in
memory is a list of the batches that arrived, so it is also the cache from which subscribers are served without a copy.
The price is up to 10 s of changes to fetch again after a crash, and many small files at low write rates, which compaction merges.

## Where the checkpoint is cut
A checkpoint at the head restarts fastest but loses the history, and then a restart of the cluster breaks every watch. A
checkpoint at the trim point keeps it, and is the same code as a snapshot: read every key at a past cursor. Measured restart with
2M keys and a full history: 2.4-3.0 s, against 0.1-0.5 s for Pebble, which kept no history.

Files are removed only after a checkpoint that does not need them. Removing them right after compaction would save about 10% of
the disk, but recovery would then depend on the order of every removal and relocation. One rule was worth the space.

## Reading: two wrong guesses
**"Map the files and let the kernel read ahead."** The device's read-ahead was 8 MiB, so one fault read a whole segment. On a busy machine the worst
get took 16 ms, and a thread in a page fault cannot be stopped, so a garbage collection that starts meanwhile stops the whole
node for as long. Mappings now use `MADV_RANDOM` (one page, about 180 µs). That alone makes a cold replica serve some thousands of
gets a second for minutes, so a segment is loaded with `pread` in the background once it has been read often enough. Even one
page can take long on a busy disk, so until then its values are read with `pread` too.

**"Bulk copies can use the mapping too."** They then grow the page cache at 240 MB/s on the source. `ReadValues` now sorts by
location and coalesces into direct reads, and compaction uses the same function. Dead values between live ones are read as well,
so a join after a million Zipf writes can read all 3.3 GB on disk to copy 2.1 GB.

## Unmapping
The first version had a read-write lock in each segment, so that removal could wait for readers. With Zipf keys most reads hit
the few newest segments, and that lock's counter was contended. A segment is now unmapped by `runtime.AddCleanup`. Reads take no
lock, and the "closed, look it up again" path is gone. Disk space returns one garbage collection later.

## How the tests were checked
Nineteen faults were put into the code by text substitution, one at a time: a missing sync, a cut at the wrong cursor, no
pin, and so on. The first test suite caught 13. Two of the other six were checks that turned out to be needless, and were
removed. Four were real gaps, all around an install or a fill during a checkpoint and the segment at the trim point; each has a named test now.

## Maintenance starved on a saturated disk
Found by reading, then reproduced in `TestDiskUseLevelsOff`: each call of `Maintain` flushed every waiting segment, but did only one step
of compaction or checkpoint. When the disk was the bottleneck, garbage grew faster than it was collected. Task steps are now proportional
to the journal applied, so an overloaded store slows Apply instead.

## How often to checkpoint
At first one threshold covered both obsolete files and replay, so an import wrote a checkpoint for every three times its size, although
it freed nothing. Replay now has its own threshold of 1 GiB. Letting obsolete files reach a sixth of the live data, instead of an eighth,
broke the bound of 1.5 times the live data under uniform overwrites, and was taken back.

## An unreadable value keeps its location
At first a failed read erased the value's location, on the grounds that a peer has a copy. Then a slip in the read path, which lasted
two minutes on the main branch, made all eleven nodes of a soak test erase the same intact values, and compaction was free to delete them.
Any correlated fault could do the same. A failed read now only sets a flag. The file stays, compaction skips it, checkpoints keep the location, and
every read tries it again.

## The costs of reads

| Read | Cost |
|---|---|
| Get | One hash lookup, and one copy or decode. The value is checked against its hash in the index |
| Get at a past cursor | The same, plus a search that is logarithmic in the key's retained revisions |
| List | One ordered search, then linear in the keys returned |
| Count | About 1/200 of a list |
| Recent batches, for watches and replicas | Shared from memory, without a copy. Older ones take one direct read for each call |

Long operations (lists, snapshots, checkpoints, compaction) release the index's lock after every few hundred keys. No lock
that a read or an apply needs is held across disk I/O.

## Thresholds of compaction and checkpoints

Compaction starts when the garbage in trimmed segments exceeds 20% of the live data, counted uncompressed. It copies the live values out of the
segments with the lowest live share, until 15% remain. Small files are merged the same way.

A checkpoint is the index at the trim point, with the location of each value. One is written when obsolete files
amount to an eighth of the live data, or the journal before the trim point has grown by 1 GiB, but not for less than 128 MiB or four
times the checkpoint's own size. One is also written after a million changes, or one for every four keys if that is more.
Each node lowers these thresholds by a jitter of up to a quarter, to stay out of step with the others.
