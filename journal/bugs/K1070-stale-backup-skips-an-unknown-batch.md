# K1070: `backup --allow-stale` skips a restarted node of an earlier release that is ahead

**Found by** a tester of the fix of [K1020](K1020-stale-backup-prefers-an-earlier-release.md).

**How it showed.** The command exited with 0, and its backup lacked a schema that only the restarted node had.

**Cause.** That node refuses every backup, so its batch index stayed unknown, and it tied with the others at its cursor.

**Fix.** The command fails and names the node, as it does for a current node that is ahead.

**Cost.** The operator must omit such a node from `--endpoint` even if it is not ahead.

**Test.** `cli.TestStaleBackupNamesAnUnavailableNodeWhoseBatchIsUnknown`.
