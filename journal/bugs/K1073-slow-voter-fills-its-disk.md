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

**Fix.** The store keeps a reserve: the segments that wait for their flush, two checkpoints, four segments, and a 32nd of the file system up to 1 GiB (`store/disk_reserve.go`).

- Within the reserve, `Apply` and `FillValues` run the maintenance themselves before they begin a segment. The node lags, and keeps the space that it needs to free more.
- If the maintenance is idle, and `MinAge` or a pin holds history beyond the retention, they fail with `ENOSPC` until that is trimmed. Since [K1280](K1280-reserve-refuses-writes-early.md), that holds only in the last part of the reserve.
- A compaction copies no more than half of the free space before a checkpoint removes its victims.
- If nothing can be freed, the store uses the reserve, and the disk fills as before. That disk is too small.

**Rejected, on paper.** Refusing every batch within the reserve, as a first trial did. A voter then leaves the quorum and returns each second, and its log grows each time. It would also refuse for good where the archive or the deltas hold the space.

**Cost.** One `statfs` for each segment. A node with less than the reserve free delays batches for each compaction and checkpoint, which can make a writer hand over.

**Test.** `store.TestStoreRecoversAfterMaintenanceFallsBehind` and `store.TestStoreRecoversAfterHistoryThatCannotBeTrimmedYetFillsItsDisk`.
On real processes, `experiments/history-rotation/slow_voter_disk.py` overwrites 400 MiB beside a voter with a disk of 130 MiB. In one run each, that voter stayed unready without the reserve, and was ready with it.
A voter that was only paused during the overwrites recovered either way. The run at the full size was not repeated.
