# K281: `backup --allow-stale` compares the cursors of different clusters

**Found by** an independent model tester of the operator's tools, as a lead.

**How it showed.** `--endpoint` named nodes of two clusters, and neither had a quorum. The backup came from the cluster that was listed second, because its cursor was greater, and replaced the previous file.

**Cause.** The ranking ignored the cluster ID.

**Fix.** Before it ranks by cursor, the command refuses endpoints of different clusters. With `--cluster-id`, a node of another cluster already refuses the reads.

**Cost.** After a restore, an old replica must be omitted from `--endpoint` for a stale backup.

**Test.** `cli.TestStaleBackupComparesNoCursorsOfDifferentClusters`, with a mutation. The case with real processes failed before the fix, and passes after it.

**Second fix.** Another tester showed that a backup took a live node of another listed cluster once the first cluster had lost its quorum, and replaced the previous file.
A node's status does not tell a restored cluster from an unrelated one, so every backup now refuses endpoints of different clusters. With `--cluster-id` it skips those of the other clusters.
The cost is that after a restore, every backup needs that flag or a list without the old replicas. `cli.TestBackupAndExportAreCurrentUnlessStaleIsAllowed` required the fallback,
and now requires the refusal, and the same backup with the flag. `cli.TestBackupDoesNotContinueWithAnUnrelatedCluster` has a mutation. With real processes the command fails, and with the flag it copies the first cluster.

**Third fix.** A model reader of the manual's caveats showed that the file was still replaced if the first cluster's endpoint was down. While an endpoint reports no cluster and `--cluster-id` is unset,
the command now refuses to replace a backup of another cluster. It finds that out after the copy. Refusing always would stop every scheduled backup after a restore; now that happens only while an endpoint is down.
`cli.TestBackupKeepsTheFileOfAClusterWhoseEndpointIsDown` has a mutation. With real processes the file was replaced before the fix, and is unchanged after it.

**Not a bug.** A new file or standard output still takes the cluster of the endpoints that answer, and the summary names it. Nothing is replaced, and no input says that the operator meant another cluster.
Refusing would stop every backup while one endpoint is down.
