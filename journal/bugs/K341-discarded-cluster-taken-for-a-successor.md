# K341: a rejoined replica takes the cluster that it discarded for its successor

**Found by** an independent model tester of the fix for K331. The bug is older than that fix.

**How it showed.** A replica's only seed was a lost voter, which booted on its old data after the restore and the rejoin. Two of the three new voters were then down for 10 s.
25 s after the quorum had returned, the replica still refused reads, and its status advised `fleet rejoin` with the running cluster's ID. The case passes if the lost voter stays down.

**Cause.** `checkClusterExists` takes foreign answers at all seeds for a replacement, although that seed has no quorum and a voter of the replica's cluster answers.
`WaitForRejoin` never checks whether the replica's cluster is live again.

**Still open.** No fix was tried: it was found just before the release. Keep lost voters out of `--join`.

**Test.** `replica.TestStaleSeedOfTheDiscardedClusterProvesNoReplacement` is expected to fail.
