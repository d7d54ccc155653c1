# K934: a cluster state within its limits exceeds a backup's frame and a snapshot's header

**Found by** an independent model tester, by adding the limits.

**Symptom.** With 96 MiB of cluster state, a backup failed. The same limit on a response, 76 MiB, applies to the header of a snapshot, with which a node joins.

**Cause.** Each holds the whole state. Their limits, 64 and 76 MiB, were chosen before agents got 32 MiB, and ignored the leases.

**Fix.** Both follow from `batch.MaxClusterStateSize`, 256 MiB.

**Cost.** A peer's response can take that much memory. An earlier release cannot read a frame above 64 MiB, which it could not write either.

**Remainder.** The limit on leases is a count. 250,000 leases whose owners have names of over 600 bytes, beside full tables, still exceed it, with an error that names the size.

**Test.** `cli/backup.TestBackupHoldsAClusterStateWhoseTablesAreAllFull`.
