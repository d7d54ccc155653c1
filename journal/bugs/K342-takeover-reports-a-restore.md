# K342: a `migrate-etcd` that takes over under load falsely reports that etcd was restored (open)

**Found by** an independent model tester of the latest fixes. etcd took a put about every 5 ms while one run followed it. A second run exited with
"etcd was restored from an older copy after its revision 217 was copied: it is at revision 216" in 9 of 30 takeovers, and in 0 of 15 if the earlier run was stopped first.
It is not a regression: the build before those fixes failed 10 of 15.

Nothing is lost, the earlier run continues, and a repeat works. But the message points to `--overwrite`, which undoes the changes made in Tidemark.

**Cause.** `runAttempt` reads etcd's revision before `acquireState` reads the progress. The earlier run saves a newer revision in between, and `checkRevision` fails.

**No fix was tried**, because it was found just before the release. The tester's idea, untested: read etcd's revision again before reporting a restore,
and start the attempt again if it has reached the saved one.

**Test.** `migration.TestTakeoverAfterAnEarlierRunSavedANewerRevisionReportsNoRestore` is expected to fail.
