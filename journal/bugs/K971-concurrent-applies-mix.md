# K971: two concurrent runs of `apply` both succeed, and leave a mixture

**Found by** a reader of the manual, which admitted it.

**How it showed.** Two runs compared the same state and changed different keys. Both exited with 0, and the prefix equalled neither directory.

**Cause.** A push of up to 1,000 keys depended only on the keys that it changes.

**Fix.** It depends on the whole prefix if the directory stands for all of it: with `--prune`, or if every key has a file. The writer then scans the prefix once for each run.
Runs can still mix under a large prefix, in parts, or where the directory shares the prefix with other keys. The manual's table states these limits.

**Test.** `changeset.TestTreeThatOwnsItsPrefixDependsOnEveryKeyOfIt`.
