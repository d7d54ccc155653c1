# K1235: `apply` succeeds without a write if its second comparison fails

**Found by** a developer, by reading the code of [K1142](K1142-partial-apply-is-called-refused.md). No release had it, and it was not run with real processes.

**Symptom.** Another write fails the guard of an `apply`, which compares again, and that read fails, as in a failover. The command exited with 0, and its JSON said `saved`.

**Cause.** The report took every error that is not the outcome of a write for a success.

**Fix.** Such an error ends the command with status 1.

**Test.** `cli.TestPlanOverwritesNoConcurrentEdit`, in `checkFailureOfTheSecondComparison`.
