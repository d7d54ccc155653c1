# K351: `backup` counts records that its file lacks

**Found by** an independent model tester of the core.

**How it showed.** While keys expired, 8 of 20 backups printed more records than their restore did. The files were right.

**Cause.** The count included the keys whose TTL passed between their list and the read of their values.

**Fix.** It counts the records of each frame that is written. That has no cost.

**Limit.** It still includes a key that counted as expired in the first pass but not in the second, which a restore omits.

**Test.** `backup.TestKeysThatExpireDuringABackupAreLeftOutWhole`. In the tester's script, 10 of 10 counts agree.
