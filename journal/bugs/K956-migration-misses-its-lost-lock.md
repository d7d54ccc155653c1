# K956: a running migration does not notice that its lock was removed

**Open.**

**Found by** a model tester of the fix of [K859](K859-revoked-client-keeps-its-locks.md).

**How it shows.** After `admin unlock` of its prefix, or an `unlock_prefix` through the API, another client's put is saved. The migration keeps printing a lag of 0 while that key differs from etcd's. `--compare` and `--finish` compare both sides.

**Cause.** Only a write of the migration takes the lock, and that succeeds whether or not the lock was still held.

**Why it is open.** No fix was built. One would need a condition on the lock in each of the migration's writes, and another comparison when that fails.

**Test.** `migration.TestRunDetectsAWriteWhileItsLockWasRemoved`, which is expected to fail.
