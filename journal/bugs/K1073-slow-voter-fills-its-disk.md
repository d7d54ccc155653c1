# K1073: a voter whose compaction falls behind fills its disk, and does not recover

**Found by** a run at the full size. Whether bde1430 does the same was not tested, since it cannot reach that rate.

**How it showed.** The load was 20,000 edits/s on 2M records of 15 KiB, which took 11 GB as stored. The disks had 25 GB and `history.bytes` was 1.5 GB, for which the manual's sizing asks for about 23 GB.
One voter's host withheld 4 of its 8 cores. The voter kept applying batches while its compaction and its archive fell behind.

- In 40 s its store grew from 19 to 22 GB, its archive gave up all its files, and the disk was full. The other voters kept their archives.
- It then installed a snapshot every 25 s without space for the values, and reached 3.6 GB of memory.
- It stayed unready after the load had ended, until its disk was wiped.

The cluster kept saving writes. A second slow voter stayed behind for 9 minutes, but recovered by itself once the load ended.

**Cause.** Nothing slows `Apply` for the compaction or the archive, and the unarchived batches pin up to 4 GiB (`maxUnarchivedBytes`). So the log can take the last free space.
The store removes a file only after a new checkpoint is durable, and `Maintain` runs no task while it cannot flush a segment. A full disk thus stays full, however much of it is garbage.

**Status.** Open, and no fix has been built. The likely fix is to stop applying while the free space is within a reserve that a compaction and a checkpoint need. The voter would then lag, but could always free its garbage.
With a trial in which `Apply` refuses batches below 1 MiB of spare space, the test's store recovers. A real reserve must follow the size of a checkpoint and of the segments that wait for their flush.

**Remedy.** Give the voters more disk or faster machines. If only one voter's disk is full and the others are healthy, the runbook [Failed disk](../../docs/operations.md#failed-disk) restores it. If several are, [enlarge them](../../docs/operations.md#full-disk).

**Test.** `store.TestStoreRecoversAfterMaintenanceFallsBehind` is expected to fail. Its disk has three times the live data, which suffices if `Maintain` runs after each batch. With one call for 300 batches, maintenance fails for good with `ENOSPC`.
It does not cover the archive's pin or the repeated snapshots.
