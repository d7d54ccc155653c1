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

**Limit.** An endpoint that reports no status is not compared. If only another cluster's nodes answer, only `--cluster-id` says that they are the wrong ones.
