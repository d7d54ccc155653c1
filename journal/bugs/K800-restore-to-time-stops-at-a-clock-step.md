# K800: a restore to a time stops where the writer's clock was ahead

**Found by** an independent model tester, who read `Target.isBefore`, and ran `dev fault skew-clock writer --by 1h` and, one second later, `dev fault heal`.

**Symptom.** `restore --to-time T` succeeded with the state from before that second, although `history` listed two later writes before `T`. It would do so for every `T` in the next hour.
`--skip-older-history` gave the same state, because a snapshot had the wrong time too. A time before the fault was restored correctly.

**Cause.** The restore ended at the first batch with a time after `T`, and one heartbeat from a wrong clock is such a batch.

**Fix.** The restore reads on to the first snapshot that follows `T` by both the writer's and the follower's clock. If a batch or a snapshot on the way has a time up to `T`,
it fails, and names the first and the last cursor at which the clock passed `T`. Taking the last one would be wrong after a clock that was behind.
This downloads at most the journal between two snapshots, unless a clock was wrong at the second.

`TestRestoreToATimeEndsBeforeTheFirstLaterBatch` had asserted the old result for a clock that steps back. Its times now only increase, and the new test covers the step.

[K935](K935-time-restore-misses-a-step.md) covers the steps that this search could not see.

**Test.** `cli/backup/continuous.TestRestoreRefusesATimeThatTheWritersClockPassedTwice`.
