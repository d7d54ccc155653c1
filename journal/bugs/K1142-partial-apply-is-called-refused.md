# K1142: `apply --in-parts` exits with 3, "changed nothing", after it has saved most of its keys

**Found by** a tester, whose client lacked the grant for the last of 10,501 keys. It is [K979](K979-partial-import-is-called-refused.md) in `apply` and `revert`.

**Cause.** The outcome came from the last write alone.

**Fix.** All three commands share one report: a refusal after a saved part has the outcome `partial` and the exit status 1. That includes a conflict.

**Test.** `cli.TestPlanOverwritesNoConcurrentEdit`, in `checkRefusalOfALaterPart`.
