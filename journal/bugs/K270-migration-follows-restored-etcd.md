# K270: a migration deletes the keys that a restored and compacted etcd has lost

**Found by** an independent model tester of the operator's tools.

**How it showed.** etcd was restored from a copy that lacked two keys, passed the copied revision, and compacted it. The next run deleted both keys in Tidemark, and reported a lag of 0.

**Cause.** Without that revision, a key that etcd lost looks like one that it deleted, and the migration assumed the latter.

**Fix.** If etcd has compacted the copied revision, a run that would delete a key stops and names it.

**Cost.** An ordinary delete in such a period also needs `--overwrite`. That undoes nothing else, because the run has already found the prefix unchanged in Tidemark, but it is not atomic.

**Test.** `cli/migration.TestMigrationFollowsResumesAndKeepsOtherKeys`, with a mutation. With real processes, etcd 3.7 was restored from before a create, an update and a delete in turn. Each time the command stopped, and Tidemark was unchanged.

**Second fix.** An unfinished first copy or `--overwrite` recorded no revision of etcd, and continued from a restored one. The progress now has etcd's revision at the last attempt, and a run stops if etcd is below it.
A first copy also records the revision of its first attempt, and stops at a copied key that differs although etcd has not changed it since. Earlier builds ignore both fields.
The tests are `cli/migration.TestSourceRestoredDuringTheFirstCopyIsDetected` and `cli/migration.TestOlderValueOfASourceRestoredDuringTheFirstCopyIsDetected`, each with a mutation.

**Third fix.** If etcd regained the revision of an unfinished copy, a key that it had lost looked like an ordinary delete. A second model reader noted that the chunk logs need no revision: the progress can list the revision and cursor of each attempt,
and a copy's version then identifies its attempt. Before a run undoes a put or delete of a chunk, it reads that key at the attempt's revision, and stops if it differs.
That costs one serial read of etcd for each copied key that has changed since. The progress keeps the latest 4,096 attempts.
The tests are `cli/migration.TestKeyLostByASourceRestoredDuringTheFirstCopyIsNotDeleted`, with a mutation, and the three after it. With real processes the key was deleted before the fix, and the command now stops.

**Open in 0.3.0.** If the restored etcd has compacted the copied revision and put every key that differs, those puts are copied; real processes show that too. No check can tell: etcd keeps its cluster ID,
and an etcd that was never restored reaches the same keys, values and revisions by ordinary puts. A fix would require `--overwrite` for all of those.
The same holds for an unfinished copy once etcd has compacted an attempt's revision, or an earlier build has dropped the list of attempts.
`cli/migration.TestPutsOfARestoredAndCompactedSourceAreNotCopied` was expected to fail. The second reader agrees that only refusing every changed key after a compaction is left, which would turn each such resume into a non-atomic `--overwrite`.

**Final fix.** The migration now does that: once etcd has compacted the copied revision, any difference needs `--overwrite`. The list of attempts is removed.
The test is `cli/migration.TestAnyDifferenceIsRefusedOnceTheCopiedRevisionIsCompacted`. [The redesign](../etcd-migration.md#redesign-one-writer-for-the-prefix) lists the deleted tests.
