# K311: the delayed first attempt of a successful command undoes a later change

**Found by** an independent model tester of the operator's tools. A follower forwarded `permissions apply` and crashed, and the CLI repeated it on another voter. A second `apply` withdrew the grant, and was confirmed.
Then the delayed bytes reached the writer, and the grant returned (3 of 3). `admin set max-staleness` did the same (5 of 10).

**Cause.** These commands have no request ID. The condition of `apply` was a hash of the grants, which holds again once they are changed back. Without `base_version` it had none, and neither had the two settings.

**Fix.** Each attempt passes a barrier, and is then conditional on the row that it replaces. Every change gives that row a random part. If a file without `base_version` loses a race, the CLI repeats it.
The voter must not, because it cannot know whether its caller has abandoned the attempt.

**Cost.** One more commit for `admin set`. Of two concurrent changes of one setting, one can be refused.

**Limits.** The voters that take both commands need this release. An attempt that is delayed before it reaches its first voter relies on gRPC's cancellation, which arrives with it and ends its barrier.

**Tests.** `access.TestDelayedReplacementFailsAfterTheGrantsAreChangedBack` and `roster.TestDelayedAttemptUndoesNoLaterSetting`, each with a mutation, and `cli.TestConcurrentFilesWithoutABaseVersionAreAllApplied`. Both real-process cases pass.
