# K242: a migration overwrites a key that was changed back to its copied value

## Found by
An independent model tester of the fix of K193.

## Symptom
While the migration was stopped, a copied key went from `deny` to `x` and back to `deny` in Tidemark, and through `allow` to `deny` in etcd. The next run replayed `allow` over it.
If etcd's last value was `allow`, that value stayed. A running migration did the same, after its failed condition had made it compare both sides again.

## Cause
A comparison identified a copy by its value alone.

## Final fix
The migration locks its prefix, so no client can change a copied key. The test is `TestOtherClientsCannotWriteUnderThePrefixUntilTheMigrationIsFinished`.
The mechanisms, limits and tests in the remaining sections are those of 0.3.0, and [were deleted](../etcd-migration.md#redesign-one-writer-for-the-prefix).

## Earlier fixes
A key whose version is above that of the last progress write is no copy, unless a chunk log lists it. Each run writes the state when it starts, so `copy_cursor` keeps that version until the next progress write.
A run that compares again also uses the versions in its memory. A replay saves such keys in the conflict log before its first progress write, which would hide them from the next run.
A key is a copy again once a comparison finds it equal to etcd's current value.

That missed a put if a lagging migration then saved progress and ended: the next run copied an older change of etcd over it. A second model reader proposed to ask Tidemark's history.
The progress now has `lag_cursor`: a comparison has classified every write below it. A run notes a cursor, then reads etcd's revision, compares, and saves that cursor with its next progress.
Before the next run replaces a key whose version is between `lag_cursor` and the last progress write, it checks that the transaction at that version also wrote the progress or a chunk log.
It asks the archives, then reads at that exact cursor, which also works on nodes of 0.2.0. If neither answers, it stops.
A key that a comparison found equal falls below `lag_cursor`, so it needs no record of its own.

An independent model tester of that fix found that a put during a comparison was still replaced, as in earlier builds. The comparison reads etcd at one revision and Tidemark later,
so it found the key equal although etcd had changed it before the put. An equal key that another client wrote after the comparison began is now no copy, also during `--overwrite`.
etcd's next change of it fails its condition, and the new comparison reports the conflict. Failing the condition was not enough: after a progress write, that comparison took the key for a copy again.

Five more cases lost a write. All were found by reading those fixes:

- **After the run has ended.** `lag_cursor` also advanced at each report, past puts that no comparison had seen. It now advances only with a comparison, so the rule that delayed it is gone, with its mutation. So that plain use needs no history,
  the progress has `version_digest`, a sum of hashes of each copy's key and version. If Tidemark's versions give the same sum, every key is a copy. Only otherwise does the run ask the history, in ranges of 4,096 cursors.
  The sum omits the keys that are written with the progress, whose version is the progress's own. The key of a chunk log ends with the part of the sum that its chunk replaced.
  A comparison that finds conflicts logs every key that is no copy and advances `lag_cursor`, so resolving the conflict of a running migration needs no history either.
  This also ends a regression of `lag_cursor`: a run that ended within a second of a change stopped the next one if the history was gone.
- **During a takeover.** The earlier run saved progress after a put, between the new run's read of etcd's revision and its first write. The new run now reads the progress first,
  and its write requires that version ([K342](K342-takeover-reports-a-restore.md)).
- **Before the first write of a run with nothing to replay.** That write cleared `copy_cursor`, so a put after the read of etcd's revision counted as a copy. It now saves a cursor from before that read.
- **A delete during a comparison.** etcd had deleted a copied key and recreated it after the compared revision, and then a client deleted it. Neither listing had the key.
  A comparison that finds a copied key on neither side now saves no revision and is repeated. The second one starts after the delete, and reports the conflict.
- **A replay whose watch broke before its first write.** The conflict log was not yet saved, and the next attempt took the versions in memory for copies. The log is now saved before the watch starts.

An independent model tester of those five fixes found that the delete during a comparison was still undone if both sides had deleted the same key earlier in the run (3 of 3, and 0 of 3 without the earlier delete).
The absent keys outlived the comparison that accepted them, so any later comparison counted as the repeat. They are now cleared then. A repeat must also expect the same version of the key,
because a chunk of an interrupted comparison can copy it again.

Three designs were rejected on paper:

- The version of each copy in Tidemark. That doubles the operations of a transaction, so fewer of etcd's transactions stay atomic.
- The history alone, or the digest alone. A migration can run for longer than the history is retained, and a digest does not show which key was put.
- The cursors of the migration's own recent writes in its progress. Every write would repeat that list, which grows with the lag, and a limit on it leaves the same gap.

## Limits
An earlier build that writes the progress drops `version_digest`, and advances or drops `lag_cursor`. A put that it missed stays undetected.
A delete of a key that Tidemark lacks changes nothing, and a key that Tidemark both created and deleted counts as unchanged.

That tester left three leads. Each was confirmed by reading and in one process, loses nothing, is in the manual, and is not fixed:

- A comparison repeats without a limit while a program deletes another copied key on both sides each time: 10 deletes caused 10 repeats, and then the run caught up. Accepting the last comparison at a limit could undo a delete.
- An `--overwrite` counts the keys that only Tidemark had in the digests of its chunk logs, although `version_digest` never included them. If it is interrupted, a run without the flag needs the history. Repeating the flag works.
- The conflict log is deleted after the progress is saved and the watch has started. If the attempt ends in between and etcd changes a resolved key, the next comparison reports a false conflict.
  Making the key equal again resolves it. A fix must delete the log with the progress, for which a transaction of 999 changes has no room. None was attempted.
  `TestResolvedConflictIsNotRepeatedIfTheRunEndsBeforeDeletingTheConflictLog` is expected to fail.

## Cost
Three more fields in the progress, which earlier releases ignore, and 21 more bytes in the key of a chunk log. One more read for each comparison, and one more comparison if both sides deleted a copied key.
A program that makes the same changes on both sides can now stop the migration with a conflict.

A run stops if a client has written a copied key since the last comparison, etcd has changed a key that was copied since then, and the history of that copy is gone: by default after 7 days,
after 1 hour without archives, or after a purge or a restore of Tidemark. It names one key and loses nothing. A put of etcd's value or `--overwrite` resolves that.
The previous release knows `lag_cursor` but not the digest, so if it resumes this build's progress, it needs that history even without a client's write. So can this build if it resumes that release's progress.

If a client puts etcd's value during a comparison, etcd's next change of that key stops the run with a conflict, as it does for a put after the comparison.

## Test
In `cli/migration`: `TestReplaySkipsAKeyThatWasChangedBackInTidemark` and `TestResumedMigrationStopsAtAKeyThatWasChangedBackInTidemark`, each with a mutation, and
`TestRunningMigrationStopsAtAKeyThatWasChangedBackInTidemark`.
With real processes the key's history had `allow` before the fix and not after it, also with two SIGKILLs of the replay.

For the lag: `TestNextRunDetectsAKeyThatWasChangedBackWhileTheMigrationLagged` and `TestReplaySkipsAKeyThatWasChangedBackWhileTheMigrationLagged`, with two mutations.
`TestLaggingMigrationResumes`, `TestLaggingMigrationResumesWithoutArchives`, `TestLaggingMigrationStopsIfTheHistoryIsTrimmed` and `TestMigrationThatEndedWithoutLagNeedsNoHistory` cover the cost.
With real processes and a SIGKILL during the lag, the key became `allow` before the fix, and stayed `deny` with a conflict after it. Without the put the migration resumed, as it did after each of 16 SIGKILLs under load.
Both ran with TLS under `deploy/permissions.toml`, and against voters of format version 2.

For the comparison: `TestMigrationStopsAtAKeyThatWasPutDuringItsComparison`, with two mutations. `TestKeyThatWasPutBeforeTheComparisonIsFollowed` and
`TestKeyThatAnEarlierRunCopiedDuringATakeoverIsFollowed` check for false conflicts. With real processes the key became `allow` before the fix, and stayed `deny` with a conflict after it.

For the five later cases, in order, each with a mutation: `TestNextRunDetectsAKeyThatWasChangedBackBeforeEtcdChangedIt`, `TestMigrationKeepsAPutThatPrecedesAnEarlierRunsProgressDuringATakeover`,
`TestMigrationWithNothingToReplayKeepsAPutThatPrecedesItsFirstStateWrite`, `TestMigrationDoesNotRecreateAKeyThatWasDeletedDuringItsComparison` and `TestReplayStillSkipsARewrittenKeyAfterItsFirstWatchFails`.
`TestRepeatedComparisonStillSkipsARewrittenKey` and `TestReplaySkipsARewrittenKeyAfterAConflictOfAnotherKey` have three more. The tests whose names end in `NeedsNoHistory` cover the cost.
With real processes the key became `allow` in the first four cases before the fix, and kept the client's write with a conflict after it. Without that write each migration continued. The fifth is shown by its test only.

For the repeated delete, each with a mutation: `TestMigrationDoesNotRecreateAKeyThatWasDeletedAgainDuringALaterComparison` and `TestMigrationDoesNotRecreateAKeyThatWasDeletedAgainAfterAChunkCopiedIt`.
With real processes the key now stays deleted. The tester's other runs with real processes, and their repeats after that fix:

| Scenario | Tester's run | After the fix |
| --- | --- | --- |
| Kills, disconnects and takeovers without a client's write | No stop in 16 rounds | No stop in 3 rounds |
| Kills of lagging runs while a client rewrites keys | 37 kills, 20 rewrites, none undone | 31 kills, 19 rewrites, none undone |
| The same with a trimmed history | 40 kills; documented stops at keys that etcd had created and deleted | Not repeated |
| Puts of copied values during a run of over 10,000 revisions | None undone | None undone |
| Kills of first copies, overwrites and voters | Both sides equal | Both sides equal |
| 15 resolved conflicts with a purged history | No false stop | No false stop |
| A purged history after a client's write, or after a run of the previous release | Stops, as under Cost | The same |

## Closed by removal
The migration [locks its prefix](../etcd-migration.md#redesign-one-writer-for-the-prefix), so no client can change a key there. The merging and the tests above are removed.
Their successors are `cli/migration.TestOtherClientsCannotWriteUnderThePrefixUntilTheMigrationIsFinished` and `TestRunAfterFinishLocksAndUndoesNothing`, each with a mutation.
