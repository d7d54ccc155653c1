# K843: a restore to a cursor has changes of the cluster state from after it

**Found by** an independent model tester, who restored the cursor before a mistaken `migrate-etcd --overwrite` while other clients wrote.

**Symptom.** The restored cluster had the migration's lock without its progress key. The prefix refused all writes, and `--abort` found nothing to abort.

**Cause.** A batch does not record which entry caused a change of the cluster state. For a cursor within a batch, the restore applied all of them except the end of a lease.

**Fix.** Such a change counts only if no omitted entry can have caused it. This needs no new format, so it also corrects existing backups.

| Change | Restored if |
|---|---|
| A lock or an unlock | The transaction that changes the migration's progress key is. Without such a key, the prefix is unlocked |
| Grants, revocations, settings, schemas | No applied entry without keys follows the first omitted write. Otherwise they are omitted, with the request IDs of all such entries |
| A lease's grant or renewal, an agent's row, the writer's own settings | Always, since restored entries may depend on them |

If such entries lie on both sides, an update before the cursor is omitted. It was saved together with the first omitted write, and not before it.

**Rejected.** Ending a batch before each update would be exact, but only for new backups, and lets every grant cost a batch.

**Kept on purpose.** A cursor names every state between two changes of keys, and `--to-cursor` takes the last. That is a state which the cluster had at that cursor, so it breaks no promise.
The usual target is the cursor before a mistaken write, and the first state would drop each revocation of the quiet days before it. `--to-time` selects any of the others.

**Tests.** `continuous.TestRestoreWithinABatchHasTheLockOfItsCursor` and `TestRestoreWithinABatchOmitsALaterUpdate`.
