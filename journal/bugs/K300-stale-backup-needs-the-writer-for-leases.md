# K300: `backup --allow-stale` fails on a live replica that cannot reach the writer

**Found by** an independent model tester of the operator's tools, by reading the code.

**How it showed.** A replica was cut off from the writer alone, so it stayed live. With one lease in the cluster, the command timed out. Without a lease it succeeded.

**Cause.** A node that is not stale asked the writer for the remaining time of each lease, even for a backup that had already given up its proof.

**Fix.** It does not ask if the read sets `ignore_staleness_bound` and is not linearizable. Asking first and falling back was rejected: a silent link uses up the caller's timeout.

**Cost.** Such a backup acts on leases as a failover does, like that of a stale node. So does every `--allow-stale` backup by the CLI of 0.2.0, which never asks for a proof.

**Test.** `cli/backup.TestBackupWithoutProofNeedsNoWriterForItsLeases`. With real processes the backup now succeeds, is marked stale, and restores the lease.
