# K177: a passing read error and a later crash drop saved history

**Found by** an independent model tester of the store, as a lead from reading the fix of K133. No release had it.

**How it showed.** Each voter got EIO from one log file during `verify --values`. The error ended, and 15 s later the voters were killed and restarted in turn. No voter then had the history of that file's changes.

**Cause.** One failed read marked the file as damaged, and the store trimmed past it whatever the archive had pinned. The archive had those changes only in its unfinished file,
for up to 10 minutes. A crash or a failed write discards that file, and the store could not supply them again.

**Fix.** The archive finishes its file as soon as the store has trimmed into it. And a read error of a value or of the scrub only marks the file as suspect: the store waits until the disk
accepts a write, reads the file again, and trims only if that fails too. `Sync` fails meanwhile, so the write-ahead log keeps its batches.

**Rejected.** Trimming could wait for the archive. But recovery needs the damaged file until the trim, so `Sync` and the shutdown would depend on the archive too.

**Cost.** One probe file and one more read of the file.

**Tests.** `archive.TestChangesOfADamagedLogFileSurviveACrash`, and with a mutation each `TestChangesThatTheStoreTrimmedWithoutAPinSurviveACrash` and `TestPassingReadErrorTrimsNoUnarchivedChange`.

**Real processes.** The case above fails without the fix and passes with it. Its control passes.

## A crash just after the trim

The archive finished its file only at its next step, 50 ms later, or 10 s later after an error. The checkpoint that makes the trim durable could come first.

**Fix.** Between the trim and that checkpoint the store calls the archive, which finishes its file. This is a direct call, so it needs no running archive goroutine. Its failure is
only logged. The archive registers the call when it begins a file: before that it may wait for the store's maintenance, which would deadlock.

**Cost.** After damage, `Sync` also waits for one step of the archive and the sync of its file.

**Test.** `archive.TestCrashAfterDroppingADamagedLogFileLeavesNoGap`, with a mutation.

**Real processes.** Each voter had a log file truncated, and was killed as soon as the checkpoint appeared. Before the fix 5 of 9 kills left the archive's file unfinished, and now 0 of 9.
No run lost the history on all three voters.

## Open: a file that is damaged before the archive has read it

`archive.TestHistoryHasNoGapAfterADamagedLogFile` shows this, and is expected to fail. The archive must be behind by more than the newest log file, which stays in memory, as just after a crash.
The store then has no other copy of those batches, so a fix must copy history between voters. That was not attempted. `ReadArchive` does not suffice for it: its pages lack
the previous versions and the replaced records that an undo needs. A voter that installs a snapshot has the same kind of gap.

No query skips the gap: `TestNoQuerySkipsTheGapOfADamagedLogFile` checks that ascending, descending and undo queries fail there with `ErrNotArchived`.
The node then asks the other voters, and reports the history as trimmed if none has it.
