# K319: an old voter that boots during a restore blocks the first election

**Open.**

**Found by** an independent model tester of the operator's tools.

**How it showed.** Four of five voters were restored, and the fifth booted on its old disk. There was no writer after 35 s, `force-quorum` answered "every voter is running", and no status named the old voter.

**Cause.** A restored log has no cluster ID before its first election, so `checkHistory` accepts the old voter's reports, and that voter counts as running.

**Failed attempt.** A voter that holds only a backup rejected a peer with batches whose cursor is below its start cursor. But each `restore` takes the start cursor from its own clock,
and the cluster starts at the median. Voters above the median then rejected the new cluster, and were never admitted: all four cases of `TestRestoredClusterStartsAtTheMedianCursor` failed.
An exact rule needs the backup's cluster ID in the election, which the restored log does not have.

**Workaround.** Stop the old voter, restart the restored ones, and run `force-quorum`. With real processes the cluster then served the backup's data.
Without the restart, `force-quorum` timed out in both of two runs. The cause of that was not determined.

**Test.** `consensus.TestOldVoterDoesNotBlockARestoredCluster` is expected to fail. `TestLateVoterWithAGreaterStartCursorJoinsTheRestoredCluster` passes, and fails with the attempt.
