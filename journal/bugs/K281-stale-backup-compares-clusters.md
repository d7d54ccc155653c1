# K281: `backup --allow-stale` compares the cursors of different clusters

**Found by** an independent model tester of the operator's tools, as a lead.

**How it showed.** `--endpoint` named nodes of two clusters, and neither had a quorum. The backup came from the cluster that was listed second, because its cursor was greater, and replaced the previous file.

**Cause.** The ranking ignored the cluster ID.

**Fix.** Before it ranks by cursor, the command refuses endpoints of different clusters. With `--cluster-id`, a node of another cluster already refuses the reads.

**Cost.** After a restore, an old replica must be omitted from `--endpoint` for a stale backup.

**Test.** `cli.TestStaleBackupComparesNoCursorsOfDifferentClusters`, with a mutation. The case with real processes failed before the fix, and passes after it.
