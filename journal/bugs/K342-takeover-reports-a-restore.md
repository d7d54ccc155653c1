# K342: a `migrate-etcd` that takes over under load falsely reports that etcd was restored

**Found by** an independent model tester of the latest fixes. etcd took a put about every 5 ms while one run followed it. A second run exited with
"etcd was restored from an older copy after its revision 217 was copied: it is at revision 216" in 9 of 30 takeovers, and in 0 of 15 if the earlier run was stopped first.
It is not a regression: the build before those fixes failed 10 of 15.

Nothing is lost, the earlier run continues, and a repeat works. But the message points to `--overwrite`, which undoes the changes made in Tidemark.

**Cause.** `runAttempt` read etcd's revision before `acquireState` read the progress. The earlier run saved a newer revision in between, and `checkRevision` failed.
If it saved one a moment later, the new run's first write failed its condition, and that run reported, also falsely, that another had taken over from it.

**Fix.** `startAttempt` reads the progress first, so etcd's revision is at least the saved one unless etcd was restored. A run that has not yet written the progress
repeats these reads when its write fails the condition. The same order closes the takeover case of [K242](K242-migration-undoes-rewritten-key.md).
Fencing the earlier run before reading etcd was rejected on paper: a command with the wrong etcd address would stop a healthy migration.

An independent model tester of that fix still got the report, and both runs stopped, if etcd saved a transaction of over 999 keys during the takeover. A chunk leaves the progress's version unchanged,
so the earlier run could save chunks of a revision above the one that the new run had read. The new run now starts its attempt again if a chunk log is newer than the cursor that it noted before that read.
The earlier run is fenced by then, so that happens once.

**Cost.** A takeover needs a pause in the earlier run's writes, which must now also cover the reads of etcd. Without one it stops after `--timeout`, and asks to stop the earlier run, which continues.
That is to be expected if etcd changes more often than Tidemark commits.

**Test.** In `cli/migration`: `TestTakeoverAfterAnEarlierRunSavedANewerRevisionReportsNoRestore` and `TestTakeoverTimesOutIfTheEarlierRunWritesDuringEveryAttempt`.
With real processes and the tester's load, 0 of 15 takeovers reported a restore.

For the chunks: `TestTakeoverAfterAnEarlierRunSavedAChunkOfANewerRevisionReportsNoRestore`, with a mutation. With real processes and transactions of 3,000 keys, false reports went from 8 of 8 to 0 of 8
if a proxy delayed the first write, and from 2 of 15 to 0 of 15 with a constant latency of 150 ms. Before that fix the tester also saw 1 of 21 at 80 ms, 0 of 30 without latency, and 0 of 31 with transactions of 900 keys.
