# K233: resuming TTLs with the age of a stale backup extends them

**Open.**

**Found by** an independent model tester of the operator's tools.

**How it showed.** A replica was backed up with `--allow-stale` 14 s after the voters were lost. After the restore, `resume-ttls` was given the backup's age, as `restore` advises. A key with a TTL of 24 s was served 26 s after its put.

**Cause.** The backup holds the TTL clock of the node's last batch, and nothing says how old that batch was.

**No fix was tried.** The export could add the node's estimate of the time since that batch to the downtime.

**Test.** `service.TestBackupCountsTheTimeSinceTheLastBatchForTTLs` is expected to fail.
