# K821: a stalled listing stops all snapshots, and hangs a restore

**Found by** an independent model tester, whose S3 server sent 40 bytes of one listing and kept the connection open.

**Symptom.** The follower took no snapshot and ignored a purge, with healthy metrics. `restore` never ended.

**Cause.** The listing had no deadline, and ran in the loop that took the snapshots.

**Fix.** Each page has 15 s. The listing then resumes after its last key, because a week's journal has 600 pages. [K820](K820-denied-delete-stops-snapshots.md) separates the loops.

**Remainder.** A call to a hung file system cannot be interrupted, so a backup in a directory has no deadline. The alerts on the lag and on the snapshot's age report it.

**Tests.** `objectstore.TestStalledListingResumes` and `continuous.TestSnapshotsContinueWhileTheRetentionFails/list`.
