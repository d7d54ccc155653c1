# K274: a migration misses a delete that an old etcd has compacted

**Found by** an independent model tester of the fix of K261, with etcd 3.4.23.

**How it showed.** etcd deleted a key and was compacted at that revision, between the first copy and the start of the watch. The key stayed in Tidemark, and after etcd's next write the lag was 0.
If the same transaction had a put, only the put was copied.

**Cause.** Such an etcd accepts a watch from the compacted revision, but has already removed that revision's deletes ([issue 18089](https://github.com/etcd-io/etcd/issues/18089), fixed in 3.5.16).
A watch that has fallen behind resumes internally in the same way.

**Fix.** With an earlier or unknown release, which includes every 3.4, the watch starts one revision earlier, so etcd reports the compaction. Before each write the migration also checks that the last copied revision is still readable.
If it is not, the migration lists the prefix at the revision to be saved, and compares it with its digest. On a difference or an error it compares both sides again, which stops at the missing key (K270).

**Rejected** without a trial. A gap in the revision numbers does not reveal a transaction with both a put and a delete. Comparing both sides after every such compaction would stop a migration whenever an operator compacts at the newest revision under load.

**Cost.** With such an etcd: one read for each write to Tidemark, and one list for each compaction that overtakes the copy. If the revision to be saved is compacted too, the command can need `--overwrite`.

**Test.** In `cli/migration`: `TestDeleteThatIsCompactedBeforeTheWatchStopsTheMigration`, and `TestCompactionDuringTheWatchStopsTheMigrationOnlyIfADeleteIsOmitted`, with a mutation.
With the real etcd 3.4.23 the command now stops and names the key. It followed 12 compactions at the newest revision under load without a stop.
