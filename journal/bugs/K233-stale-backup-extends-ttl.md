# K233: resuming TTLs with the age of a stale backup extends them

**Found by** an independent model tester of the operator's tools.

**How it showed.** A replica was backed up with `--allow-stale` 14 s after the voters were lost. After the restore, `resume-ttls` was given the backup's age, as `restore` advises. A key with a TTL of 24 s was served 26 s after its put.

**Cause.** The backup holds the TTL clock of the node's last batch, and nothing says how old that batch was.

**Fix.** The export adds the node's estimate of the time since that batch to the downtime. Adding it to the uptime would also have shortened leases and the retention of request IDs.
A node without an estimate exports a gap. A backup of format version 2 gets no downtime row, because 0.2.0 would keep that row until an upgrade made the clock jump.
In both cases `restore` says that the backup's age is not the whole outage.

**Cost.** The estimate is an upper bound, so a restored TTL can end as early as it would have in a local read on that node. The format is unchanged.
A stale backup that an earlier build exported in format version 3 lacks that time, and nothing in the file shows it.

**Test.** `service.TestBackupCountsTheTimeSinceTheLastBatchForTTLs`, with a mutation, `service.TestBackupOfANodeWithoutATTLClockSampleHasAGap` and
`cli.TestRestoreNamesTheOutageThatTheBackupLacks`. The case with real processes failed before the fix, and passes after it.
