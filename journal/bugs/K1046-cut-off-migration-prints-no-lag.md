# K1046: `migrate-etcd` prints a lag of 0 while its node is cut off

**Found by** a tester of the fix of [K956](K956-migration-misses-its-lost-lock.md).

**How it showed.** The node of an idle migration was cut off, the lock was removed, and another client changed a key. The migration printed a lag of 0 until the partition ended.

**Cause.** The detector of foreign writes ignored that its watch was stale, and had already passed the migration's last write.

**Fix.** The migration prints no progress while that watch is stale.

**Test.** `migration.TestStaleWatchRulesOutNoForeignWrite`.
