# K340: with TLS, a second restore before the first review blocks rejoining replicas

**Found by** an independent model tester of the fix for K330. The bug is older than that fix.

**How it showed.** After a restore and `fleet rejoin`, a replica discarded its data and was denied until the review. The operator restored again, ran `fleet rejoin` for both earlier clusters, and approved.
40 s later the replica still refused reads, and its status still asked for the approval. A restart cured it. The case passes if the first review is finished.

**Cause.** `selectedSeed` is never cleared, so `checkCluster` rejects the second restored cluster, and `monitorCluster` skips an empty store. The status keeps the first error.

**Still open.** No fix was tried: it was found just before the release. Restart the replica.

**Test.** `replica.TestEmptyRejoiningReplicaAcceptsASecondRestore` is expected to fail. It covers the selection and the rejection, without TLS or `monitorCluster`.
