# K1236: a reverted writer saves a write whose sync failed

**Found by** a review of 0.4.0, whose manual admitted it.

**Symptom.** The writer's machine is snapshotted during a sync, which then fails. It is restored with its memory, without a generation counter, before the others have begun a new epoch. The sync now succeeds, and the write is saved, against promise 2.

**No fix exists.** The restored writer has the memory, disk and inputs of one that was paused during a sync that succeeds, and that one must continue. Recording the failure elsewhere first does not help, because the restore can precede that message.
No client is told `refused`: a node [reports that only after the epoch has ended](../reverted-voter.md#above-consensus).

**Test.** `consensus.TestRevertedWriterSavesNoBatchWhoseSyncFailed` is expected to fail.
