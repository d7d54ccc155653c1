# K281: `backup --allow-stale` compares the cursors of different clusters

**Found by** an independent model tester of the operator's tools, as a lead.

**How it showed.** `--endpoint` named nodes of two clusters, and neither had a quorum. The backup came from the cluster that was listed second, because its cursor was greater, and replaced the previous file.

**Cause.** The ranking ignored the cluster ID.

**Fix.** Before it ranks by cursor, the command refuses endpoints of different clusters. With `--cluster-id`, a node of another cluster already refuses the reads.

**Cost.** After a restore, an old replica must be omitted from `--endpoint` for a stale backup.

**Test.** `cli.TestStaleBackupComparesNoCursorsOfDifferentClusters`, with a mutation. The case with real processes failed before the fix, and passes after it.

**Still open.** Another tester showed that a backup takes a live node of another listed cluster once the first cluster has lost its quorum, and replaces the previous file. `--cluster-id` prevents that.
Refusing different clusters for every backup stopped it with real processes, but was undone: `cli.TestBackupAndExportAreCurrentUnlessStaleIsAllowed` requires that a backup
passes over an old replica to the restored cluster, and the command does not tell the two cases apart. `cli.TestBackupDoesNotContinueWithAnUnrelatedCluster` is expected to fail.
