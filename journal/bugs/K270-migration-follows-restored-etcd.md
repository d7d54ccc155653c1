# K270: a migration deletes the keys that a restored and compacted etcd has lost

**Found by** an independent model tester of the operator's tools.

**How it showed.** etcd was restored from a copy that lacked two keys, passed the copied revision, and compacted it. The next run deleted both keys in Tidemark, and reported a lag of 0.

**Cause.** Without that revision, a key that etcd lost looks like one that it deleted, and the migration assumed the latter.

**Fix.** If etcd has compacted the copied revision, a run that would delete a key stops and names it.

**Cost.** An ordinary delete in such a period also needs `--overwrite`. That undoes nothing else, because the run has already found the prefix unchanged in Tidemark, but it is not atomic.

**Test.** `cli/migration.TestMigrationFollowsResumesAndKeepsOtherKeys`, with a mutation. With real processes, etcd 3.7 was restored from before a create, an update and a delete in turn. Each time the command stopped, and Tidemark was unchanged.

**Still open.** If the restored etcd has put every key that differs, those puts are copied; real processes show that too. They look exactly like ordinary puts in a compacted period,
so a fix would require `--overwrite` for all of those. An unfinished first copy or `--overwrite` records no revision of etcd, and continues from a restored one.
`cli/migration.TestPutsOfARestoredAndCompactedSourceAreNotCopied` and `cli/migration.TestSourceRestoredDuringTheFirstCopyIsDetected` are expected to fail.
