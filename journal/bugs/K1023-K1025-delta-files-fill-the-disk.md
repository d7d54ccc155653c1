# K1023, K1025: delta files fill a disk, and displace the archive

**Found by** a tester, on 2f866aa3. Both are regressions of 02454f21, and were never released.

**How it showed.** Each transaction had one edit and one whole value, and the disks were larger than the manual asks.

- K1023: a replica with 800 MiB filled its disk every 15 s. Then it stayed full, with 170 to 190 MiB of delta files, and stopped following.
- K1025: after 65 s each of three voters had 700 MiB of delta files, and had cut its archive to 502 MiB of the 1,000 allowed. `history` listed none of a key's three changes.

**Cause.** A batch with one delta was logged with all its whole values. The log shrank only once the spare space was negative, which it never is on a replica, and which on a voter is when the archive shrinks too.
It never removed a retained batch. It was not maintained during a checkpoint, and on a full disk the checkpoint never ended.

**Fix.** The log deletes its oldest files, retained or not, to leave 256 MiB of spare space. It checks that before each of its own writes, and before any step of the store's maintenance that can fail.
A batch that packs to more than half of its size is logged only within the allowance of batches without deltas, and otherwise stays in memory. A staged snapshot counts the files as free space.

**Cost.** On a short disk, or where whole values dominate, a subscriber that is more than 32 MiB behind gets whole values. Such batches take up to 32 MiB more memory.

**Tests.** `store.TestDeltaFilesLeaveAShortDisk`, `store.TestDeltaFilesLeaveAMarginOfSpareSpace` and `store.TestBatchesOfMostlyWholeValuesStayOutOfDeltaFiles`.
