# K271: `migrate-etcd` ignores `--timeout`

**Found by** an independent model tester of the operator's tools.

**How it showed.** With `--timeout 2s` and no etcd, it failed after 30 s.

**Cause.** The migration used a constant. Its lists of Tidemark's keys had no timeout, so `--compare` waited for an absent Tidemark forever.

**Fix.** The flag replaces that constant, and limits each page of those lists. Its default for this command stays at 30 s, so that a migration still outlasts the same outages.

**Test.** `cli.TestMigrationAppliesItsTimeoutToBothSides`. With real processes and either side paused, a copy, `--compare` and `--overwrite` each fail after 2 s.
