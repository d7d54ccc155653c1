# K292: an interrupted `--overwrite` keeps the keys that it must delete

**Found by** an independent model tester of the migration.

**How it showed.** A client kept putting one key that only Tidemark had. `migrate-etcd --overwrite` reported a lag of 0, and 20 other such keys remained, in 4 of 5 runs.

**Cause.** The put failed the condition of a transaction. Every attempt after the first ran without overwriting, so it kept Tidemark's keys and marked the copy as whole.

**Fix.** A run with `--overwrite` overwrites in each attempt until its copy is whole. Later interruptions undo no change, as before.

A later run without the flag still keeps those keys, as the manual now says. Requiring the flag was rejected: an operator who stops a mistaken `--overwrite` could then continue only by deleting them.

**Cost.** While a client writes such a key more often than an attempt takes, the command repeats its attempts and reports each. It reports no lag meanwhile.

**Test.** `cli/migration.TestOverwriteContinuesAfterAWriteInTidemark`, with a mutation. With real processes none of the 20 keys remained.
