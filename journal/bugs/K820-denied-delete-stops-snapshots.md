# K820: one denied deletion stops all snapshots

**Found by** two independent model testers, with a bucket that answers each deletion with 403.

**Symptom.** Once the first object had expired, the follower took no further snapshot. The lag metric stayed at 1 s.

**Cause.** One loop deleted and took snapshots. It tested the deletion first, and a failed one stayed due.

**Fix.** Snapshots have a goroutine that neither lists nor deletes. `TidemarkBackupSnapshotOverdue` and `TidemarkBackupFailing` report both conditions.

**Test.** `continuous.TestSnapshotsContinueWhileTheRetentionFails/delete`.
