# K193: a resumed migration recreates a key that was deleted on both sides

## Found by
An independent model tester of the operator's tools. The command stopped at a key that both sides had created with different values. The
operator deleted it on both sides. The next run replayed etcd's history, and wrote the old value until it reached the delete.

## Cause
A regression of K73's fix. The replay skipped only keys that existed at the last copied revision, or exist on a side now.

## Fix
A resumed run that meets a conflict finishes its comparison, and saves the hashes of all conflicting keys beside its progress. The replay
skips each of them that neither side has. The log is deleted once the copy is current.

That left a key that both sides created and deleted while no run saw the conflict. Before the replay creates a key that neither side has now,
it therefore reads Tidemark's history since the copy was interrupted, once, and skips the keys that were deleted there. The progress keeps that
cursor until the replay ends. The migration's own deletes do not count: they share a cursor with a write of the progress.

Rejected without a trial: skipping every key that etcd created and deleted meanwhile, which splits transactions.

## Cost
One more key under `--state-prefix` after a conflict, for up to 65,536 keys. If the replay needs the history and cannot read it, as after a purge
or on nodes of 0.2.0, it stops, names the key and advises `--overwrite`. While the command follows etcd, a key that Tidemark created and deleted counts as unchanged.

## Test
In `cli/migration`: `TestReplayDoesNotRecreateConflictingKeysThatBothSidesDeleted`, `TestReplayDoesNotRecreateADeletedKeyWhoseConflictNoRunDetected`,
with a mutation, and `TestInterruptedReplayDistinguishesItsOwnDeletes`. Both cases pass with real processes, and the second failed there before its fix.
