# K340: with TLS, a second restore before the first review blocks rejoining replicas

**Found by** an independent model tester of the fix for K330. The bug is older than that fix.

**How it showed.** After a restore and `fleet rejoin`, a replica discarded its data and was denied until the review. The operator restored again, ran `fleet rejoin` for both earlier clusters, and approved.
40 s later the replica still refused reads, and its status still asked for the approval. A restart cured it. The case passes if the first review is finished.

**Cause.** `selectedSeed` is never cleared, so `checkCluster` rejects the second restored cluster, and `monitorCluster` skips an empty store. The status keeps the first error.

**Fix.** About every 5 s, an empty replica checks the cluster that it has selected by the rules for a replica with data. If another one has replaced it, the status names the `fleet rejoin` to run.
The replica reopens only once a live voter reports that command. Until then it keeps trying the selected cluster: stopping it earlier would let a foreign seed and an outage block it permanently (K331).

**Cost.** An empty replica probes its seeds and the voters at that interval.

**Limit.** The second restored cluster must run `fleet rejoin` with the ID of the first. The backup's ID is not accepted, because a drill from the same backup may report it (K339).

**Test.** `TestEmptyRejoiningReplicaAcceptsASecondRestore` and `TestEmptyReplicaKeepsItsClusterWithoutFleetRejoin` in `internal/replica` run `monitorCluster`. Each fails under its mutation.

**Real processes.** The case failed before the fix, and passes in 2 of 2 runs after it. An emptied replica also joins after an outage of all restored voters, while its only seed is a stale or a live voter of the old cluster.
