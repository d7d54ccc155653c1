# K863: `purge-history` after a large delete waits until the deleted values are archived

**Found by** a tester, who deleted 60 MiB and purged at once, on disks of 40 ms a request.

**How it showed.** The command succeeded, but the secret stayed in the archives for 19 s.

**Cause.** A purge was carried out only between two transactions, and one transaction can copy gigabytes.

**Fix.** The builder checks the purge cursor before each read of a replaced value and after each MiB, and the file is then discarded. A copy from another voter had the same flaw, and now checks after each chunk. The case takes 0.2 s.

**Test.** `archive.TestPurgeInterruptsTheArchivingOfALargeDelete`.
