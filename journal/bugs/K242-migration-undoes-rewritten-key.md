# K242: a migration overwrites a key that was changed back to its copied value

## Found by
An independent model tester of the fix of K193.

## Symptom
While the migration was stopped, a copied key went from `deny` to `x` and back to `deny` in Tidemark, and through `allow` to `deny` in etcd. The next run replayed `allow` over it.
If etcd's last value was `allow`, that value stayed. A running migration did the same, after its failed condition had made it compare both sides again.

## Cause
A comparison identified a copy by its value alone.

## Fix
A key whose version is above that of the last progress write is no copy, unless a chunk log lists it. Each run writes the state when it starts, so `copy_cursor` keeps that version until the next progress write.
A run that compares again also uses the versions in its memory. A replay saves such keys in the conflict log before its first progress write, which would hide them from the next run.
A key is a copy again once a comparison finds it equal to etcd's current value.

That missed a put if a lagging migration then saved progress and ended: the next run copied an older change of etcd over it. A second model reader proposed to ask Tidemark's history.
The progress now has `lag_cursor`: every write below it is older than every change that etcd has yet to deliver. A run notes a cursor, then reads etcd's revision, and saves that cursor once it has copied that revision.
It does so when it compares and at each report. Before the next run replaces a key whose version is between `lag_cursor` and the last progress write, it checks that the transaction at that version also wrote the progress or a chunk log.
It asks the archives, then reads at that exact cursor, which also works on nodes of 0.2.0. If neither answers, it stops.
A key that a comparison found equal falls below `lag_cursor`, so it needs no record of its own.

An independent model tester of that fix found that a put during a comparison was still replaced, as in earlier builds. The comparison reads etcd at one revision and Tidemark later,
so it found the key equal although etcd had changed it before the put. An equal key that another client wrote after the comparison began is now no copy, also during `--overwrite`.
etcd's next change of it fails its condition, and the new comparison reports the conflict. Failing the condition was not enough: after a progress write, that comparison took the key for a copy again.

## What remains
Two cases in a comparison were found by reading this fix, and are shown by tests only. No fix was tried:

- etcd deletes a copied key before the comparison and recreates it during the comparison, and then a client deletes it in Tidemark. Neither listing has the key, so it is recreated.
  A delete leaves no version, so a fix needs Tidemark's history whenever both sides have deleted a key.
- A run takes over from one that is still running. Between its read of etcd's revision and its first write of the state, etcd changes a key, a client puts the copied value,
  and the earlier run saves progress. The put counts as that run's copy. Treating every write in that interval as a conflict would stop ordinary takeovers.

A put of the copied value is missed if the running migration then saves progress, catches up and ends, and etcd changes the key after that put. That newer change is then copied, where the command should stop.
An older change can still be copied if an earlier build wrote the progress last, because it drops `lag_cursor`. Two complete designs were rejected on paper:

- The version of each copy in Tidemark. That doubles the operations of a transaction, so fewer of etcd's transactions stay atomic.
- Tidemark's history since the previous comparison. A migration can run for longer than that is retained, and nodes of 0.2.0 have none.

Two partial designs were also rejected on paper:

- The cursors of the migration's own recent writes in its progress. Every write would repeat that list, which grows with the lag, and a limit on it leaves the same gap.
- A digest of the copies' versions. It shows that some key was put but not which, and no longer matches once any conflict has been resolved.

## Cost
Two more fields in the progress, which earlier releases ignore. A program that writes the same values to both sides can now stop the migration with a conflict.
One more read for each comparison, and at most one more write of the progress when the lag returns to 0.
After a run that ended with a lag, the next one stops if etcd has changed a key that was copied during that lag, and the history of the lag is gone: by default after 7 days,
after 1 hour without archives, or after a purge or a restore of Tidemark. A put of etcd's value or `--overwrite` resolves that.

The same holds after a run that only ever reported a lag of 0, for the keys that it copied after its last report, other than in its last write of the progress.
`lag_cursor` follows the reports, which are one second apart, so that is usual if etcd's writers were active. Earlier builds resumed there: it is a regression, found by the same tester.
The run stops, names one key and loses nothing. Saving the checkpoint at SIGINT was rejected on paper: it is valid only if etcd has no newer revision, so it does not help
under load or after SIGKILL, and once the watch has ended, the revision may come from a restored etcd.

If a client puts etcd's value during a comparison, etcd's next change of that key stops the run with a conflict, as it does for a put after the comparison.

## Test
In `cli/migration`: `TestReplaySkipsAKeyThatWasChangedBackInTidemark` and `TestResumedMigrationStopsAtAKeyThatWasChangedBackInTidemark`, each with a mutation, and
`TestRunningMigrationStopsAtAKeyThatWasChangedBackInTidemark`.
With real processes the key's history had `allow` before the fix and not after it, also with two SIGKILLs of the replay.

For the lag: `TestNextRunDetectsAKeyThatWasChangedBackWhileTheMigrationLagged` and `TestReplaySkipsAKeyThatWasChangedBackWhileTheMigrationLagged`, with three mutations.
`TestLaggingMigrationResumes`, `TestLaggingMigrationResumesWithoutArchives`, `TestLaggingMigrationStopsIfTheHistoryIsTrimmed` and `TestMigrationThatEndedWithoutLagNeedsNoHistory` cover the cost.
With real processes and a SIGKILL during the lag, the key became `allow` before the fix, and stayed `deny` with a conflict after it. Without the put the migration resumed, as it did after each of 16 SIGKILLs under load.
Both ran with TLS under `deploy/permissions.toml`, and against voters of format version 2.

For the comparison: `TestMigrationStopsAtAKeyThatWasPutDuringItsComparison`, with two mutations. `TestKeyThatWasPutBeforeTheComparisonIsFollowed` and
`TestKeyThatAnEarlierRunCopiedDuringATakeoverIsFollowed` check for false conflicts. With real processes the key became `allow` before the fix, and stayed `deny` with a conflict after it.

Expected to fail: `TestNextRunDetectsAKeyThatWasChangedBackBeforeEtcdChangedIt`, `TestMigrationDoesNotRecreateAKeyThatWasDeletedDuringItsComparison`,
`TestMigrationKeepsAPutThatPrecedesAnEarlierRunsProgressDuringATakeover` and `TestMigrationThatEndedBeforeItsNextReportNeedsNoHistory`.
