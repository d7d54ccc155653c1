# K317: a request ID from format version 1 is applied twice after an upgrade, a backup and a restore

**Found by** an independent model tester of the operator's tools, in two of two runs.

**How it showed.** With no fault: `put policy allow --request-id r1` in format version 1, `admin upgrade`, `put policy deny`, `backup` and `restore`.
A repeat of `r1` was saved again, and overwrote `deny`.

**Cause.** Format version 1 keeps every ID in the evictable table. A backup holds only the retained table, and nothing recorded that this table began at the upgrade.

**Fix.** The upgrade from format version 1 writes the setting `unretained-request-id-expiry`, which is its uptime plus 24 hours. A backup holds every setting.
`restore` marks the retained table incomplete until that uptime, and says so. Earlier releases replicate and back up the row like any other, and no layout changes.

**Rejected.** Marking the live table incomplete would make the upgraded cluster answer `unknown` for a day. The uptime alone does not tell an upgraded cluster from a new one.

**Cost.** After a restore of a backup from those 24 hours, a new ID without a `retry_after_cursor` is `unknown` for the rest of them, unless `restore` had `--forget-request-ids`.
The fix needs this release on the writer at the upgrade, and for `restore`.

**Tests.** `cli.TestRestoreAfterAnUpgradeAppliesNoRequestIDTwice` and `sequencer.TestOnlyTheUpgradeFromFormatVersion1SetsTheUnretainedExpiry`, each with a mutation.

**Real processes.** The repeat is `unknown`, and the key keeps `deny`. An ID from after the upgrade returns its first outcome.
With two voters, a replica and `backup` of build a0f2878, `verify` passes after the upgrade, and the repeat after the restore is `unknown` too.
