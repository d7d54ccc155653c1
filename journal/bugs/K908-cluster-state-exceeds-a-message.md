# K908: a cluster state within its limits stops every backup, and every join

**Found by** an independent model tester who added the limits, and shown by another.

**Symptom.** With 31 MiB of grants and 210,000 leases, `backup` failed on a frame of 70 MB. With 50,000 leases of one client whose SPIFFE ID had 1,900 bytes, no new node joined either.

**Cause.** The end of a backup and the header of a snapshot each hold the whole state. Their limits, 64 and 76 MiB, ignored the agents and the leases. A lease's row has its owner's name, and no limit counted those bytes.

**Fix.** Both limits follow from `batch.MaxClusterStateSize`, 256 MiB. A lease counts once more for each 512 bytes of its owner's name, which bounds their rows to 140 MiB.

**Rejected.** Sending the rows in several messages needs a new format of snapshots and backups.

**Cost.** A peer's response can take that much memory. An earlier release cannot read a frame above 64 MiB, which it could not write either.

**Tests.** `cli/backup.TestBackupHoldsAClusterStateWhoseTablesAreAllFull` and `sequencer.TestLeasesOfALongNameTakeMoreOfTheCapacity`.
