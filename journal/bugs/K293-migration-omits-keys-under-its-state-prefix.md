# K293: a migration omits etcd's keys under its state prefix, and `--compare` counts them as equal

**Found by** an independent model tester of the migration.

**How it showed.** With `--state-prefix migration`, etcd's keys under `migrations/` were not copied. The lag was 0, and `--compare` said that both sides had the same 3 records, although Tidemark had one.

**Cause.** The keys under the state prefix were filtered from both sides, so that none of etcd's could replace the progress.

**Fix.** Each attempt and `--compare` stop and name the key if etcd has one to copy there. So does the watch at such a put. The filter stays for earlier revisions, so a run resumes once the key is deleted in etcd.

**Cost.** One more read of etcd for each comparison. A source that holds the progress of an earlier migration needs another `--state-prefix`.

**Test.** `cli/migration.TestSourceKeyUnderTheStatePrefixStopsTheMigration`, with two mutations. With real processes the command now refuses.
