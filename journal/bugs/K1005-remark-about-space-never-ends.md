# K1005: the check before a disk's replacement never passes while equal disks limit the archives

**Found by** the case `turnover-by-disk` of `experiments/history-rotation/unequal_archives.py`.

**How it showed.** The runbook "Failed disk" waits until `admin voters` has no remark about history. Under load, some voter had `lacks space for history` in every listing for 120 s.

**Cause.** The remark appeared if another voter had a single file that did not fit, which is true of all but one of several full archives.

**Fix.** It appears only if the archive does not [cover](../history-coverage.md) the other. `status` still warns that the disk lacks space.

**Test.** `archive.TestEqualArchivesCoverEachOtherWhileTheyDropFiles`.
