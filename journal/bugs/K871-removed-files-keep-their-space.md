# K871: removed files keep their space, so a disk of the documented size fills

**Found by** a tester, with 12 MB/s of overwrites on a replica whose volume had 603 MiB where the manual asks for 550.

**How it showed.** The replica got ENOSPC several times in two minutes, and failed `/readyz`. It still mapped up to 240 MiB of deleted files. With forced garbage collections on busy cores, the disk filled once too.

**Cause.** A segment was unmapped only when the garbage collector found it unreachable. Also, a checkpoint waited for 128 MiB of obsolete files however little space there was, on top of the garbage that compaction allows. That left a few seconds of writes for a late checkpoint.

**Fix.** The removal maps inaccessible anonymous memory over the file, which frees its blocks at once. The addresses stay reserved until the collection, so a concurrent read faults, and looks its value up again as it does after any failed read.
Obsolete files are now limited to a quarter of the spare space, but not below 32 MiB or four checkpoints' size.

| Build, one run each, side by side on four busy cores | Peak use |
|---|---|
| Only the first change | 525 MiB |
| Both | 475 MiB |

**Rejected, on paper.** Counting readers: two atomic operations on a shared line for each read. Forcing a collection: it costs a scan of the whole heap for each checkpoint. Truncating the file: directories can share files through hard links.

**Cost.** None for reads. A node with little spare space writes checkpoints up to four times as often.

**Test.** `store.TestRemovedFilesAreUnmappedWithoutAGarbageCollection`, `store.TestObsoleteFilesLeaveSpareSpaceOnASmallDisk` and `segment.TestReadOfARemovedSegmentFails`.
