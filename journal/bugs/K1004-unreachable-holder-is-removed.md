# K1004: the only voter with the oldest history is removed while the others cannot reach it

**Found by** a review of [K816](K816-set-voters-retires-the-history.md), and then reproduced on real processes.

**How it showed.** Two voters with small disks restarted while they were cut off from the holder, and the writer had no archive. `remove-voter` removed the holder, and all 300 changes were gone.

**Cause.** A voter learned only from the holder's listing that it lacked space for its files, and forgot that at a restart. The writer took the absence of that flag for evidence. For a holder that was down, it did not look at the flag at all.

**Fix.** The writer [compares](../history-coverage.md) the holder's own latest report with what the remaining voters hold.

**Cost.** To replace a dead voter that had more history than the others, pass `--abandon-history`.

**Test.** `archive.TestRestartedArchiveCoversAnotherOnlyAfterTheCopy`, `consensus.TestVoterWithUniqueHistoryIsNotReplacedAfterItStops`, and the cases `unreachable-holder` and `stopped-holder` of `experiments/history-rotation/unequal_archives.py`.
