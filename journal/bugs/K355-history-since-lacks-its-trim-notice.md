# K355: `history --since` does not report removed changes after the clock stepped back

**Found by** the developer who reproduced [K352](K352-history-since-stops-at-a-gap.md), with a unit test. It was not run on real processes.

**How it shows.** The retention or a purge has removed a change at or after `since` from a voter, whose oldest file has a later change with a time before `since`.
The history then ends without a `trim_cursor`. If a size limit removed the change, another voter may still have it. A query without `since` is not affected.

**Cause.** `hasPassedSince` takes a time before `since` in the oldest file as proof that all removed changes are older.

**Fix.** The inference is gone. A query ends early only on a [recorded bound](../history-files.md#the-highest-change-time) of all earlier times.

**Limit.** Format version 3 recorded no bound, so there the notice appears whenever a query reaches removed changes.

**Remainder.** The first fix took the time of the upgrade, or of a restore, as the bound of the changes before it. That is wrong if the clock has stepped back past one of them at that moment.
No true bound exists: the changes may be gone, and the uptime says nothing about a wall clock. So changes of an earlier format version now make the bound infinite, and such a cluster always gives the notice when
a query reaches removed changes. A backup carries the bound, so a restore keeps it.

**Test.** `store/archive.TestHistorySinceATimeReportsRemovedChangesAfterTheClockSteppedBack`, which was expected to fail, with a mutation.
For the remainder, `TestHistorySinceATimeReportsRemovedChangesAfterAnUpgradeWithTheClockSteppedBack` and `TestHistorySinceATimeReportsARestoreOfABackupWithoutAChangeTime`, which both failed before.
