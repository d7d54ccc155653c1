# K253: a backup that is taken while TTLs are suspended hides that outage

**Found by** an independent model tester of the operator's tools.

**How it showed.** After a reboot of all voters, `backup --allow-stale` ran before `resume-ttls`. The restored cluster was resumed with the backup's age, as `restore` advised. A key with a TTL of 40 s was served 45 s after its put.

**Cause.** The backup had a gap in its downtime. The restore merged that with its own, and asked only for the backup's age.

**Fix.** The change for K233 covers it: for a backup with a gap, `restore` asks for the backup's age plus the earlier outage. No clock has measured that outage, so only the administrator can supply it, as without the restore.

**Test.** `cli.TestRestoreNamesTheOutageThatTheBackupLacks`. The case with real processes passes once it follows the new advice.
