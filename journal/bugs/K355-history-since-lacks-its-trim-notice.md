# K355: `history --since` does not report removed changes after the clock stepped back

**Found by** the developer who reproduced [K352](K352-history-since-stops-at-a-gap.md), with a unit test. It was not run on real processes.

**How it shows.** The retention or a purge has removed a change at or after `since` from a voter, whose oldest file has a later change with a time before `since`.
The history then ends without a `trim_cursor`. If a size limit removed the change, another voter may still have it. A query without `since` is not affected.

**Cause.** `hasPassedSince` takes a time before `since` in the oldest file as proof that all removed changes are older.

**Status.** Open. An exact answer needs the latest time of all removed changes, which no file stores. Without `hasPassedSince`, every query with `since` reports a truncated history
once any change has expired, which `TestHistorySinceATimeIsCompleteIfTheArchiveBeginsEarlier` forbids.

**Test.** `store/archive.TestHistorySinceATimeReportsRemovedChangesAfterTheClockSteppedBack`, which is expected to fail.
