# K311: the delayed first attempt of a successful command undoes a later change

**Found by** an independent model tester of the operator's tools. A follower forwarded `permissions apply` and crashed, and the CLI repeated it on another voter. A second `apply` withdrew the grant, and was confirmed.
Then the delayed bytes reached the writer, and the grant returned (3 of 3). `admin set max-staleness` did the same (5 of 10).

**Cause.** These commands have no request ID. The condition of `apply` was a hash of the grants, which holds again once they are changed back. Without `base_version` it had none, and neither had the two settings.

**Fix.** Each attempt passes a barrier, and is then conditional on the row that it replaces. Every change gives that row a random part. If a file without `base_version` loses a race, the CLI repeats it.
The voter must not, because it cannot know whether its caller has abandoned the attempt.

**Wrong guess.** The first fix assumed that an attempt that is delayed before its first voter arrives together with gRPC's cancellation, which would end its barrier. Nothing ensures that, and the voter read the row on arrival.
A model tester of the fix delivered the end of the connection 20 ms after the request, and the grant returned (3 of 3). A delayed `admin set max-staleness 0s --prefix` likewise removed a later bound (3 of 3).

**Second fix.** The CLI reads the row's version before each attempt, and sends it as the condition: `grants_nonce` from `GetPolicy`, or a hash from the new `GetSettingVersions`. With an older voter it sends none.

**Regressions.** A model tester of the fixes found two. Of 8 concurrent files without `base_version`, 1 or 2 failed, because the 5 s of the search for a voter also ended the repeats after a lost race.
They now last until `--timeout` (`cli.TestApplyRepeatsAConflictAfterTheSearchTimeout`). And `apply` downloaded all grants for the nonce, so it timed out with 3.9 MB at 2 Mbit/s.
It now requests only the version (`cli.TestApplyDownloadsNoGrants`). K337 covers the repeat after a lost response.

**Cost.** Concurrent `apply` commands are saved one in each round, which takes up to 0.8 s across regions. One more commit for `apply`, two for `admin set`, and one more call for each. Of two concurrent changes of one setting, one can be refused.

**Limits.** The CLI and the voters that take both commands need this release.

**Tests.** `access.TestDelayedReplacementFailsAfterTheGrantsAreChangedBack` and `roster.TestDelayedAttemptUndoesNoLaterSetting`, each with a mutation, and `cli.TestConcurrentFilesWithoutABaseVersionAreAllApplied`. For the second fix, `cli.TestDelayedRequestUndoesNoWithdrawal` and `cli.TestDelayedRequestUndoesNoSetting`, each with a mutation. All four real-process cases pass.
