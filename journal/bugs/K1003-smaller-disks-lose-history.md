# K1003: replacing each disk with a slightly smaller one loses the oldest history

**Found by** a review of [K817](K817-disk-replacement-loses-the-history.md), and then reproduced on real processes.

**How it showed.** Each new disk held about three quarters of the history, and `/readyz?strict` succeeded within seconds. After four disks, 136 of 500 changes were gone.
`status` warned and `admin voters` had a remark, but the probe that the runbook and the chart wait for passed.

**Cause.** A new disk stayed unready only if the files that did not fit exceeded half of its archive, and only until the voter restarted.

**Fix.** It stays unready until its archive [covers](../history-coverage.md) each of the others, unless its own settings are the limit. The start marker keeps that state, in a third field that the previous release ignores.

**Cost.** If the disks limit the archives, a new one must hold seven eighths of the largest. Otherwise enlarge it, or lower `bytes`.

**Test.** `archive.TestNewDiskThatIsTooSmallKeepsTheCopyPending`, and the case `smaller-disks` of `experiments/history-rotation/unequal_archives.py`.
