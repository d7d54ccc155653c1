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

## What remains
A put of the copied value is missed if the running migration then saves progress, and ends before it reaches etcd's change of that key. That change is then copied.
It is older than the put only if the migration lagged at that time. Two complete designs were rejected on paper:

- The version of each copy in Tidemark. That doubles the operations of a transaction, so fewer of etcd's transactions stay atomic.
- Tidemark's history since the previous comparison. A migration can run for longer than that is retained, and nodes of 0.2.0 have none.

Two partial designs were also rejected on paper:

- The cursors of the migration's own recent writes in its progress. Every write would repeat that list, which grows with the lag, and a limit on it leaves the same gap.
- A digest of the copies' versions. It shows that some key was put but not which, and no longer matches once any conflict has been resolved.

A second model reader found that the objection to the history rules out only a complete fix. Before a run replaces a key, it could ask whether the transaction at that key's version also wrote the progress, as `listDeletedKeys` does, and stop if not.
That is left to try, and is not small: it needs a durable record of the keys that a comparison found equal, and must stop or guess wherever the history is trimmed.

## Cost
One more field in the progress, which earlier releases ignore. A program that writes the same values to both sides can now stop the migration with a conflict.

## Test
In `cli/migration`: `TestReplaySkipsAKeyThatWasChangedBackInTidemark` and `TestResumedMigrationStopsAtAKeyThatWasChangedBackInTidemark`, each with a mutation, and
`TestRunningMigrationStopsAtAKeyThatWasChangedBackInTidemark`. `TestNextRunDetectsAKeyThatWasChangedBackWhileTheMigrationLagged` is expected to fail.
With real processes the key's history had `allow` before the fix and not after it, also with two SIGKILLs of the replay.
