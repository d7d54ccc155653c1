# K935: a restore to a time misses a step of the clock in a gap, or before its snapshot

**Found by** a reading of the remainder of K800.

**Symptom.** `restore --to-time T` succeeded with the state of another moment in two cases:

1. The writer's clock was ahead when it passed `T`, and its return was in a gap or a damaged object.
2. The clock stepped back across `T` before the snapshot at which the restore began, as with `--skip-older-history`.

**Cause.** The search for a step took unreadable batches for batches without one, and began at the restored state.

**Fix.** With unreadable batches, the restore succeeds only if the object in which the clock passed `T` was stored within 15 s of its newest batch's time.
The writer's clock was then right, and a later step does not matter. Otherwise it fails, and names the cursor.
A restore also begins before each snapshot that the follower stored after `T`, if the journal reaches back. If it does not, the restore reads the objects before the gap that were stored since `T`.
A tester showed that the first version ignored those.

**Rejected.** Failing for every gap would refuse a day of times before each one, although clocks are almost always right.

**Remainder.** If the backup has no trace of a step, because that precedes its first snapshot or its first pass of `T` lies in a gap, the result is the state at `T` by the writer's clock.
That is what the flag promises, and it is indistinguishable from a clock that was always wrong. A copy of the objects has new modification times, so across a gap it needs `--to-cursor`.

**Tests.** `continuous.TestRestoreRefusesATimeWhoseStepMayBeInAnUnreadableObject`, `TestRestoreFindsAStepBeforeItsSnapshot` and `TestRestoreFindsAStepInAGapBeforeItsSnapshot`.
