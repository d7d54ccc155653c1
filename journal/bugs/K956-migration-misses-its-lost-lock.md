# K956: a running migration does not notice that its lock was removed

**Found by** a model tester of the fix of [K859](K859-revoked-client-keeps-its-locks.md).

**How it showed.** After `admin unlock` of its prefix, or an `unlock_prefix` through the API, another client's put was saved. The migration kept printing a lag of 0 while that key differed from etcd's.

**Cause.** Only a write of the migration takes the lock, and that succeeds whether or not the lock was still held.

**Fix.** The migration watches its prefix in Tidemark. A change at a cursor that none of its writes returned makes it compare both sides again, which fails if a key differs.
It prints its progress only once the watch has passed its writes from before the previous report.

A chunk that only deletes absent keys returns the cursor of the previous write, which can be the foreign one. So such chunks are matched by key.

**Rejected.** A condition on the lock needs a new operation, which a writer of 0.4.0 refuses. It would also miss a client that names the lock in its own transaction. A probe before each write leaves a window.

**Cost.** The command receives each value that it writes. On one machine, 100 MB reached a lag of 0 after 3.3 to 4.1 s, against 3.4 to 3.6 s before, in three alternating runs.
If its watch falls behind the retention, it compares both sides once more.

**Tests.** `migration.TestRunDetectsAWriteWhileItsLockWasRemoved`, which was expected to fail, and the others in its file.
