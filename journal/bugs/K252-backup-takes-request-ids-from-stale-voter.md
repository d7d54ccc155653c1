# K252: a backup takes its request IDs from a partitioned voter

**Found by** an independent model tester of the operator's tools.

**How it showed.** The first voter was cut off, and two writes with their own request IDs changed no key. A backup of a healthy replica reported `request_ids true`.
After the restore, the repeat of the refused put was saved, and the repeat of the delete removed a later write.

**Cause.** The read of the IDs required only the backup's cursor. Such writes have no cursor of their own, so the stale voter met that. K188 had the same cause.

**Fix.** The read is linearizable, unless the backup is marked stale. If no voter can prove its IDs, a replica's backup has none and says so, as when no voter answers.

**Cost.** One barrier, and up to `--timeout` for each partitioned voter.

**Test.** `backup.TestBackupTakesNoRequestIDsFromAPartitionedVoter`, with a mutation. The case with real processes failed before the fix, and passes after it.
