# K193: a resumed migration recreates a key that was deleted on both sides

## Found by
An independent model tester of the operator's tools. The command stopped at a key that both sides had created with different values. The
operator deleted it on both sides. The next run replayed etcd's history, and wrote the old value until it reached the delete.

## Cause
A regression of K73's fix. The replay skipped only keys that existed at the last copied revision, or exist on a side now.

## Fix
A resumed run that meets a conflict finishes its comparison, and saves the hashes of all conflicting keys beside its progress. The replay
skips each of them that neither side has. The log is deleted once the copy is current.

Rejected without a trial: skipping every key that etcd created and deleted meanwhile, which splits transactions, and reading Tidemark's
history, which may be trimmed.

## Cost
One more key under `--state-prefix` after a conflict, for up to 65,536 keys. A key that Tidemark created and deleted while no run saw it
conflict counts as unchanged, as it does while the command follows etcd. So the replay can still write such a key until etcd's delete.

The fix of K217 does not cover this. It needs Tidemark's history since the last copied revision, and a stop where that is trimmed, which has not been tried.

## Test
`cli/migration.TestReplayDoesNotRecreateConflictingKeysThatBothSidesDeleted`, with a mutation. The case with real processes and its control pass.
`TestReplayDoesNotRecreateADeletedKeyWhoseConflictNoRunDetected` shows what remains, as an expected failure.
