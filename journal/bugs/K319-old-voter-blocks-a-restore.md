# K319: an old voter that boots during a restore blocks the first election

**Found by** an independent model tester of the operator's tools.

**How it showed.** Four of five voters were restored, and the fifth booted on its old disk. There was no writer after 35 s, `force-quorum` answered "every voter is running", and no status named the old voter.

**Cause.** A restored log has no cluster ID before its first election, so `checkHistory` accepts the old voter's reports, and that voter counts as running.

**Failed attempt.** A voter that holds only a backup rejected a peer with batches whose cursor is below its start cursor. But each `restore` takes the start cursor from its own clock,
and the cluster starts at the median. Voters above the median then rejected the new cluster, and were never admitted: all four cases of `TestRestoredClusterStartsAtTheMedianCursor` failed.
An exact rule needs the backup's cluster ID in the election, which the restored log does not have.

**Fix.** `restore` records the backup's cluster ID in the setting `restored-from`. A voter without a cluster ID rejects that cluster's reports and batches, and its status names the old voter.

**Remainder.** A voter that holds another restore of the same backup has neither that ID nor any other mark: it is exactly what a late voter sees when the others have started without it (K97). The fault model says so.

**Test.** `consensus.TestOldVoterDoesNotBlockARestoredCluster` fails under its mutation. `TestLateVoterWithAGreaterStartCursorJoinsTheRestoredCluster` asserts the remainder.

A second model reader checked the remainder; see [the second reading](../second-reading.md).
