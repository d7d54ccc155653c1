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

## A file that is damaged before the archive has read it

The archive must be behind by more than the newest log file, which stays in memory, as just after a crash or a failed write. The voter then has no other copy of those batches.
The gap stayed for good, so the history was lost once the other voters lost their archives too, even days later.

**Fix.** The voter copies each gap from the other voters' archives, in a goroutine of its own. That covers the gap of a snapshot too. `ReadArchive` now returns, on request, what a page lacked: each change's
index, previous version, lease flag and age. The existing undo query supplies the replaced records. At a gap the archive skips 4,096 file numbers, so the copies are ordinary files
in cursor order, which earlier builds read. A file is published only if its gap is unchanged, because a purge may have arrived meanwhile.

**Rejected.** Copying before the archive continues needs no spare numbers, but one distant voter supplies less than the peak write rate, so the archive would never catch up.
Repairing the log file from a peer would make `Sync` wait for the network, and peers keep batches for only 50 s at peak.

**Cost.** After a snapshot, a voter reads the skipped history from other voters at bulk priority, where it takes turns with clients' queries. A gap that no voter has costs one small request to each every 10 s.
A copied change can outlast the retention by 10 more minutes. Builds without this fix cannot supply a copy.

**Limits.** If every voter loses the same changes before any has archived them, no archive has them to copy. No query skips such a gap (`TestNoQuerySkipsTheGapOfADamagedLogFile`).
A voter that restarts before it has any file older than the gap cannot tell that gap from the time before it joined, and does not copy it.

**Tests.** `archive.TestHistoryHasNoGapAfterADamagedLogFile`, `TestCopiedGapsMatchTheModelAcrossCrashes` and the others in `copy_test.go`. `TestPurgeDuringACopyRemovesItsFile` has a mutation.

**Real processes.** One voter's log file was truncated while its archive was failing, and 35 s later the other two lost their archives. Before the fix `history` ended at the gap and `revert` failed as trimmed.
Both now succeed, as they do in the control without the truncation. One run each.
In another run a voter installed a snapshot, copied 104 MB of history with a kill in between, and was restarted on the previous build. Alone it then gave the same `history` and `revert` output as the cluster before.
