# K1016: concurrent runs of `apply` mix beside an ignored key that changes

**Found by** a tester, who wrote `p/.heartbeat` every 5 ms.

**How it showed.** In 27 of 100 pairs, both runs exited with 0, and the prefix equalled neither directory.

**Cause.** After one failure of the condition on the prefix, the fix of [K971](K971-concurrent-applies-mix.md) compared again and then saved without it. Any commit between that comparison and the second push went unnoticed.

**Fix.** `apply` keeps the condition. `PrefixState.excluded_keys` names the 100 most recently changed ignored keys, and the node turns the prefix into the ranges between them, which the writer already evaluates. If the condition still fails and the changes are the same, `apply` repeats it with the new comparison, up to 5 times.

**Rejected.** Retries alone never pass beside a key that changes faster than a push takes. A condition for each unchanged key misses an added key, and covers only 1,000.

**Cost.** One additive field. A run is refused if ignored keys are created during each of six attempts, if more than 100 keep changing, or if one keeps changing and the node runs an earlier release, which ignores the field. The fix caused [K1063](K1063-saved-apply-is-refused-by-another-release.md) and [K1065](K1065-ignored-keys-refuse-every-apply.md).

**Test.** `checkEditBesideIgnoredKeys` in `cli.TestPlanOverwritesNoConcurrentEdit`.
