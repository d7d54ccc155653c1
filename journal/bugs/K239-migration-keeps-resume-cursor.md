# K239: a migration that has caught up keeps its old resume cursor

**Found by** an independent model tester of the fix of K193, which caused it.

**How it showed.** A run found etcd unchanged. A later run had to replay a key that etcd had created and deleted, and stopped because Tidemark's history from before that earlier run had been purged.

**Cause.** Each run records the cursor from which a replay must read history, and only the save of a later revision cleared it.

**Fix.** A run that starts at etcd's current revision records none. It costs nothing.

**Test.** `migration.TestRunWithNothingToReplayKeepsNoResumeCursor`. The tester's case passes on real processes.
