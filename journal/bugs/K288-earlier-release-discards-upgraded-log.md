# K288: after a crash soon after `admin upgrade`, the previous release discards the write-ahead log

**Found by** an independent model tester of the operator's tools, in three of three runs.

**How it showed.** All voters were killed within 10 s of `admin upgrade`, and started once on 0.2.0. Each logged `lost_data=true` instead of refusing the directory.
Back on the current release, the saved writes since the store's last file were gone, and `force-quorum` was refused.

**Cause.** Only the store's files made an earlier release refuse a directory, and they got the first batch of the new version up to 10 s after the log.
The log's recovery took a batch of an unknown version for damage.

**Fix.** Before a batch of a later version than the store's files enters the log, the log's `identity` takes that version, which every release checks.
Once the batch is applied, the voter syncs the store and returns `identity` to version 1. Recovery also refuses an intact batch that it cannot parse.

**Rejected.** A permanent version in `identity` would keep earlier builds of format version 3 from opening a cluster of format version 3. A sync of the store alone leaves the time between the append and the apply.

**Cost.** One sync of the store and two replacements of `identity` on each voter, at an upgrade and at a cluster's first batch. Earlier builds of format version 3 refuse a log that was stopped between those two, and change nothing.

**Tests.** `voter.TestPowerLossAtAnyStepOfAnUpgradeLeavesItsVersionWhereEarlierReleasesCheckIt` and `wal.TestLogOfALaterReleaseIsRefusedAndUnchanged`, each with a mutation.

**Real processes.** 0.2.0 and 0.1.0 exit with status 1 on every voter, and the current release then has every key.

**Second fix.** If the next epoch excluded the upgrade's batch, `identity` kept version 3, and 0.2.0 refused that voter although the cluster was not upgraded. It now returns to version 1 once the log has durably
discarded every batch of a later version than the store's files. `voter.TestIdentityHasTheVersionOfAnUnsavedUpgradeOnlyWhileTheLogHasItsBatch` has a mutation in each direction.
With real processes, the other voters were killed while the writer logged the upgrade, and then elected another writer. Before the fix 0.2.0 exited with status 1 on the first writer. Now it starts, reports no lost data and has the last write.
