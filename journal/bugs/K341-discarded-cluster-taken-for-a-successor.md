# K341: a rejoined replica takes the cluster that it discarded for its successor

**Found by** an independent model tester of the fix for K331. The bug is older than that fix.

**How it showed.** A replica's only seed was a lost voter, which booted on its old data after the restore and the rejoin. Two of the three new voters were then down for 10 s.
25 s after the quorum had returned, the replica still refused reads, and its status advised `fleet rejoin` with the running cluster's ID. The case passes if the lost voter stays down.

**Cause.** `checkClusterExists` takes foreign answers at all seeds for a replacement, although that seed has no quorum and a voter of the replica's cluster answers.
`WaitForRejoin` never checks whether the replica's cluster is live again.

**Fix.** A stale seed proves no replacement if the replica's own cluster has run `fleet rejoin` for that seed's cluster. The replica reads that list from its store, so no voter needs to answer.

**Rejected.** Resuming when the replica's cluster is live again. After a real restore, old voters that boot would revive replicas that the operator has attested to refuse reads.

**Cost.** If a restore is rolled back to the old data directories, a replica that reaches only stale seeds of the old cluster keeps serving stale reads until one of them is live.

**Limit.** The discarded cluster still counts if it is live at every seed or at most of the voters' addresses, because a rollback looks the same. So does a cluster for which `fleet rejoin` was never run.
The replica then keeps its data, and refuses reads until it is restarted.

**Test.** `replica.TestStaleSeedOfTheDiscardedClusterProvesNoReplacement` has two mutations, of which one undoes the fix.

**Real processes.** The case failed before the fix. After it, it passes with and without TLS, and with the seed's disk reverted in place. After a rollback, a replica refuses reads and then obeys `fleet rejoin`.
