# K933: after the loss of a majority, a node that has restarted gives no backup

**Found by** an independent model tester, who saw `backup --allow-stale` refused after half of the voters had lost their disks.

**Symptom.** With six voters and three erased disks, the survivors gave a backup as long as they ran. After a restart, as in the power loss that took the disks, they refused for good.
Their saved writes were intact and out of reach, and the runbook's only other way was an older backup.

**Cause.** A node answers no read before its first barrier, and no barrier passes without a majority. `--allow-stale` exempted only a fenced node.

**Fix.** It also exempts a starting node that has data, for the calls of a backup only. The backup is marked stale. Such a node cannot know the latest revocations,
so with TLS the administrator's certificate must be in its `recovery.pem`, as on a fenced node.

**Test.** `cli.TestStaleBackupRecoversAVoterThatRestartedWithoutAMajority`.
