# K971: two concurrent runs of `apply` both succeed, and leave a mixture

**Found by** a reader of the manual, which admitted it.

**How it showed.** Two runs compared the same state and changed different keys. Both exited with 0, and the prefix equalled neither directory.

**Cause.** A push of up to 1,000 keys depended only on the keys that it changes.

**Fix.** It depends on the whole prefix if the directory stands for all of it: if only ignored keys remain without a file. The writer then scans the prefix once for each run.
Runs can still mix under a large prefix, in parts, or where the directory shares the prefix with other keys. The manual's table states these limits.

**Review.** The first version also guarded a pruned prefix with ignored keys, so a changing `.heartbeat` refused every run, and `--in-parts` split a change that fits one write.

**Second review.** Dropping the guard for any ignored key, or with `--in-parts`, let runs mix again. After a failed guard, `apply` now compares again. It falls back on its keys' own conditions only if the changes are the same, and is otherwise refused.
[K1016](K1016-applies-mix-beside-an-ignored-key.md) has replaced that fallback.

**Test.** `changeset.TestTreeThatOwnsItsPrefixDependsOnEveryKeyOfIt`.
