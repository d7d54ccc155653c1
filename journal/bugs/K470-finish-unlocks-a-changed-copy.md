# K470: `migrate-etcd --finish` unlocks a copy that changed after its comparison

**Found by** a model that read the redesigned migration. It was never released.

**How it showed.** etcd changed a key from `deny` to `allow` and back, while the migration lagged. `--finish` found both sides equal, the running migration then saved `allow`, and `--finish` ended it with success.
`--finish` also accepted an incomplete copy, and it and `--abort` reported success for a prefix that had no migration, so a mistyped prefix left the real one locked.

**Cause.** The transaction that unlocks had no condition, and nothing checked the progress.

**Fix.** The unlock requires the version of the progress that was read before the comparison. After a conflict, a whole copy at or after the compared revision is accepted, and an older one is compared again.
An incomplete copy is refused, because its chunks do not change that version. Both flags fail without a progress key.

**Rejected.** Comparing again after every conflict never ends if the comparison takes over a second and etcd has writers under other prefixes. Taking the migration over first would stop the copy whenever the comparison fails.

**Not a bug.** An idle run polls the progress without linearizability. A stale answer only delays its exit or repeats a comparison: each write is conditional, and each decision follows a linearizable listing.

**Tests.** `cli.TestFinishAndAbortCheckTheProgress` and `cli/migration.TestFinishDetectsAnOlderRevisionThatIsCopiedAfterItsComparison`, with three mutations, and `cli/migration.TestFinishComparesOnceWhileARunRecordsLaterRevisions`.
