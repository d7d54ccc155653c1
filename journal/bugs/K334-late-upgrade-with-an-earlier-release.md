# K334: K333 remains if a node runs an earlier release during `admin upgrade` from format version 1

**Found by** an independent tester of the fix of K320. `admin upgrade` accepted nodes of a0f2878. Through such a replica that applied the upgrade late, the repeat of a saved
conditional put was refused with `request_id_reused`, and a conditional put removed a TTL. A writer of that release showed both symptoms too.

**Cause.** The fix of K333 needed both nodes. An earlier forwarder resent the write without `KeepLease`, and an earlier writer ordered the first copy.

**Failed attempt.** With the fix of K333 the writer dropped that replica's first copy, but the unchanged resend arrived 2 s later with a current `AppliedIndex`.
The resend equals a permanent put, so setting `KeepLease` in it could delete a permanent key. Dropping every copy would fail calls during an upgrade.

**Fix.** No node runs in format version 1, so no write is in flight when that version ends: the journal is [converted at a full stop](../format-version-4.md).
The fixes of K320 and K333 were deleted.

**Test.** `TestOldFormatIsRefusedWhileItRunsAndConvertsAfterAFullStop`.
