# K937: a backup fails on a busy endpoint although the next one is free

**Found by** an independent model tester, by reading.

**Symptom.** If the first endpoint was already sending four backups, or the copy fell behind its retention, `backup` failed, and a follower retried the same node.

**Cause.** Only an unavailable node led to the next endpoint.

**Fix.** `ResourceExhausted` and `OutOfRange` do too.

**Test.** `cli.TestBackupTriesTheNextEndpointIfOneLacksCapacityOrHistory`.
