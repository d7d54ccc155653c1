# K1020: `backup --allow-stale` prefers a node of an earlier release that is behind

**Found by** a tester, who cut off a replica of the released build, changed a schema, stopped the voters, and named that replica first.

**How it showed.** The command exited with 0, and its backup lacked the schema that another endpoint had.

**Cause.** Such a node's status has no batch index, so the fix of [K977](K977-stale-backup-omits-a-revocation.md) tied it with the best node at its cursor, and the given order decided.

**Fix.** The end of a backup for the journal has that index in the released build too. If such a node shares the greatest cursor with another endpoint, the command first reads and discards one. If the node is unavailable, the command [fails](K1070-stale-backup-skips-an-unknown-batch.md). After any other failure, the tie remains.

**Cost.** One more copy from each such node, only for a stale backup.

**Test.** `cli.TestStaleBackupRanksANodeOfAnEarlierReleaseByItsBatch`.
