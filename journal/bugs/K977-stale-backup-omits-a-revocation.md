# K977: `backup --allow-stale` loses a revocation that another of its endpoints has

**Found by** an independent model tester, who cut a replica off, revoked a client, stopped the quorum, and named that replica before a voter.

**Symptom.** After the restore and its approval, the revoked client could read.

**Cause.** The command chose the endpoint with the greatest cursor. A change of the cluster state has none, so both were equal.

**Fix.** A node's status has the index of its newest batch, which decides between equal cursors. The command also refuses to fall back to a lower index.

**Cost.** A node that lacks only heartbeats counts as behind too, so if the first is unavailable, the operator must omit it.

**Earlier releases.** Their nodes report no index; see [K1020](K1020-stale-backup-prefers-an-earlier-release.md). The first version ranked them last, and a tester showed that this lost a revocation during an upgrade. The second ignored all indexes beside such a node, even one at a lower cursor, which lost it again.

**Test.** `cli.TestStaleBackupPrefersTheLaterBatchAtOneCursor`.
