# K882: `revert` of one key is refused under a prefix with 20 MiB of key names

**Found by** a tester, on bde1430.

**How it showed.** Under 200,000 keys of 120 bytes, `revert --to-cursor` of one key exited with 3, also with `--in-parts`.

**Cause.** The CLI chose a condition on the whole prefix by its number of keys. The writer also limits their bytes, which the CLI does not know.

**Fix.** After that refusal, which changes nothing, the CLI plans as for any large prefix: with a condition on each key, or in parts. The API's `PlanRevert` still returns one transaction, whose refusal names the limit.

**Test.** `cli.TestRevertOfOneKeyNeedsNoConditionOnAPrefixOfLongKeys`.
