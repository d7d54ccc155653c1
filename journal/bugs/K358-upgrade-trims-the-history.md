# K358: `admin upgrade` from format version 1 trims the whole history

**Found by** an independent model tester of the core, together with [K347](K347-ttl-clock-stops-after-upgrade.md).

**How it showed.** With a retention of 60 s, a read at a cursor that was 12 s old failed as trimmed after the upgrade, in 2 of 2 runs.

**Cause.** The uptime jumps at the upgrade by the time for which the writer has had its role. The store took that jump for the age of every earlier batch.

**Fix.** For a batch of format version 1, the uptime counts from the upgrade's batch. Removing the jump was rejected, because a writer of an earlier release would still cause it.

**Cost.** A binary search for each such batch whose age is checked after the upgrade.

**Test.** `store.TestUpgradeFromFormatVersion1DoesNotAgeTheHistory`. The tester's script passes.
