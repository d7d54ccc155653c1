# K291: a migration replaces a user's JSON value at its state key

**Found by** an independent model tester of the migration. This is the rest of K272.

**How it showed.** The key `team` held `{"owner":"ops"}`. `migrate-etcd --state-prefix team` replaced it with its progress, without a message and without `--overwrite`.

**Cause.** The state was decoded over a default that had the current etcd's cluster ID, so any JSON object passed as the progress of this migration.

**Fix.** The value must have the fields `etcd_cluster_id` and `digest`, which every release has written. Otherwise the command stops before its first write.
Unknown fields stay allowed, so that a later release can add one.

**Cost.** None.

**Test.** `cli/migration.TestOtherJSONAtTheStateKeyIsNotReplaced`, with a mutation. With real processes the command now refuses, and the value stays.
