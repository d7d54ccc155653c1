# migrate-etcd keeps its progress in the destination

The [redesign](#redesign-one-writer-for-the-prefix) at the end replaces the tracking of copies that the earlier sections describe.

## Problem
Release 0.2.0 kept its progress in a file in the working directory, and wrote without conditions. An audit found five faults:

- A rerun from another directory found no file, and turned a `deny` that was set in Tidemark back into etcd's `allow`.
- While following, it overwrote keys that were changed in Tidemark.
- After etcd was restored from an older copy, `clientv3` resumed the watch at a future revision. The command printed "lag 0" while the sides differed.
- The error for an oversized value named the first key of its transaction.
- A delete of 200,000 keys took 200 transactions, one after another, each with a commit latency.

The first two have one cause: the command did not know which of Tidemark's keys were still its own.

## Where the progress lives
Only the last option was built.

| Option | Fault |
|---|---|
| A file in the user's state directory | It is lost with the container, and cannot be saved atomically with the writes |
| No progress: stop at any key that differs | Every change in etcd during a stop looks like a conflict, and a key that was deleted in Tidemark comes back |
| A row of the cluster state | It needs a new journal format and an administrator's certificate |
| **A key in Tidemark** | One visible key for each prefix, and a grant for it. A transaction holds 999 changes instead of 1,000 |

The key holds the last revision that was copied whole, and a digest of the records at that revision. Every write requires the key's
version, so a new run fences an old one and its writes in flight.

## Which keys are copies
A run holds the version of each copied key in memory, under a 16-byte hash, and each write requires that version.
A rerun rebuilds the table by comparing Tidemark with etcd at the saved revision. If etcd has compacted that revision, the digest still
proves an unchanged copy; otherwise the command stops.

The first copy, a catch-up and a large revision take many concurrent transactions, and may be interrupted between any two. Each of them
writes a chunk log, 17 bytes for each key, whose version is that of the keys that it lists. The last transaction deletes the logs.
Two simpler designs were rejected on paper. A watermark in key order cannot tell a key that was never copied from one that was deleted in Tidemark.
A range for each chunk mistakes a key that etcd created later for a deleted one.

A failed condition does not say which key failed. Instead of a second way to find out, the run starts over with the comparison, which names
the key, or adopts it if both sides now agree. A broken watch does the same, which is how a restored etcd is found even after it has passed the
old revision. Both cost two scans of each side.

## What remains undetected
If etcd is restored and also compacted past the saved revision, only a key that is back at an older revision reveals the restore. A missing key stops the
command too. Otherwise every difference is a put that followed the restore, and it is copied.

## Numbers
200,000 keys of 100 bytes, into the replica of `tidemark dev` that is farthest from the writer; one run each, on a shared machine.

| | 0.2.0 | Now |
|---|---|---|
| First copy | 7.3 s | 7.0 s |
| From one delete of all keys in etcd to "lag 0" | 56.2 s | 3.0 s, of which etcd took 1.1 s |

The delete's chunks are concurrent now, and the watch no longer asks for previous values. The two were not timed apart.

## Redesign: one writer for the prefix
Release 0.3.0 let clients write under a prefix during its migration, and tried to keep their changes. That took chunk logs, a conflict log, two digests and reads of the history,
and each fix of [K242](bugs/K242-migration-undoes-rewritten-key.md) exposed another interleaving.

Now each transaction of the migration locks the prefix, and the writer refuses every write there that does not name the lock. `--finish` or `--abort` unlocks it.
Every key is therefore a copy, and the progress is only etcd's cluster ID, the last whole revision, a pending revision and an overwrite flag.
The prefix must be empty at first, so a run after `--finish` locks and undoes nothing. Once etcd has compacted the copied revision, any difference is refused ([K270](bugs/K270-migration-follows-restored-etcd.md)).

In the CLI's product code, the change deleted 1,043 lines and added 309. The numbers above were not measured again. The costs:

- All writers of a prefix move at once, and the cluster needs format version 4.
- A transaction holds 998 changes instead of 999.
- Ordinary changes in a compacted period need `--overwrite`, which is not atomic.
- Lease revocation and expiry do not check locks. A locked prefix has no leased key once its first copy or overwrite is whole.

| Deleted tests | Successor |
|---|---|
| `conflicts_test.go`, `rewritten_keys_test.go`, `state_test.go`, most of `resume_test.go`, `TestMigrationNeverUndoesAChangeInTidemark`, and their mutations | Merging is removed. `TestOtherClientsCannotWriteUnderThePrefixUntilTheMigrationIsFinished`, `TestRunAfterFinishLocksAndUndoesNothing` |
| `TestMigrationFollowsResumesAndKeepsOtherKeys` | `TestMigrationFollowsAndResumes` |
| `TestKeyLostByASourceRestoredDuringAnOverwriteIsNotDeleted` | `TestInterruptedOverwriteNeedsTheFlagAgain` |
| Both `TestTakeoverAfterAnEarlierRunSaved...` tests | `TestTakeoverWhileAnEarlierRunSavesNewerRevisionsReportsNoRestore` |
| The compaction and overwrite cases of `TestOrdinaryChangesDuringAnUnfinishedCopyAreNoRestore` | None: both are refusals now |
