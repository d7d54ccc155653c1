# K980: `migrate-etcd` reports a finished migration when its progress key is deleted

**Found by** a tester, on bde1430.

**How it showed.** After `delete tidemark/ --prefix`, the command exited with 0 and stopped following etcd. The prefix stayed locked.

**Cause.** An absent progress key was taken for `--finish`, which also removes the lock.

**Fix.** The run then checks that the lock is gone, by unlocking a random narrower prefix, which a lock refuses. (A delete of an absent key was tried first, and passes a lock.) Otherwise it fails, and names `--overwrite` and `admin unlock`.

**Test.** `migration.TestRunWhoseProgressIsDeletedIsNotFinished`.
