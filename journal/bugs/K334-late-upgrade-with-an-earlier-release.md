# K334: K333 remains if a node runs an earlier release during `admin upgrade` from format version 1 (open)

**Found by** an independent tester of the fix of K320. `admin upgrade` accepts nodes of a0f2878. Through such a replica that applies the upgrade late, the repeat of a saved
conditional put is refused with `request_id_reused`, and a conditional put removes a TTL. A writer of that release shows both symptoms too.

**Cause.** The fix of K333 needs both nodes. An earlier forwarder resends the write without `KeepLease`, and an earlier writer orders the first copy.

**Attempt.** With the fix of K333 the writer drops that replica's first copy, but the unchanged resend arrives 2 s later with a current `AppliedIndex`. Both symptoms remained on real processes.
The resend equals a permanent put, so setting `KeepLease` in it could delete a permanent key. Dropping every copy would fail calls during an upgrade.

**Workaround.** Install this release on every node before `admin upgrade`, as the manual's procedure does.

**Test.** `forward.TestWriteThroughALateNodeOfAnEarlierReleaseKeepsTheTTL`, expected to fail.
