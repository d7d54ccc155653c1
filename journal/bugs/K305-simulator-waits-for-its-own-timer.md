# K305: the simulator waits for its own timer, and reports no progress

**Found by** the simulator, in one of 133,333 schedules: seed 410067576.

**How it showed.** `no progress 1m0s after the faults ended: a move has not completed`. The faults ended at 5 s, so the limit was at 65 s.

**Cause.** The check, not the product. It did not look at the cluster until a timer of 4 s in `bootOldMachines` had ended.

| Time, s | Schedule |
|---|---|
| 5 to 29.5 | A fault holds down two of five voters, which `force-quorum` has excluded |
| 29.57 | A move takes the disk of a third before the two are admitted. Writes stop until `force-quorum`, as [documented](../../docs/guarantees.md#when-writes-stop) |
| 49.6 | The operator gives the command. Writes resume within 10 ms |
| 49.6 to 63.5 | Four more voters move, and the old machines boot |
| 63.8 | Every condition of the recovery holds |
| 67.5 | The timer ends |

**Fix.** Only if the timer ends after the last step at which the check could submit a write, the check does not wait for it. Every condition must still hold in the last second of
the unchanged limit. All must hold again within 1 s of the timer, with new writes, and at most 4 s past the limit.
The old check failed every such run whatever the product did, so no run that passed changes.

**Rejected.** Excluding the operator's 20 s from the limit also excused a `force-quorum` that had no effect for 25 s. Adding 4 s to the limit excuses writes that resume after it.
A version without the two windows of 1 s passed an outage from 56.5 to 60.5 s, as a model reviewer showed.

**Cost.** None in the product. In such a run, an outage that begins in that last second and ends within 1 s of the timer goes unnoticed.
The simulator's other waits still count, as does the partition that `bootOldMachines` may start, so a rarer seed can still fail through them.

**Test.** `testing/sim.TestRecoveryExemptsOnlyTheTimerOfOldMachines` fails with the old check, without the second check, and with a limit of 64 s.
`TestRecoveryTimeoutIncludesIneffectiveForcedQuorum` fails if the operator's 20 s are excluded. The seed passes.

| Comparison of the old and the new check | Result |
|---|---|
| Traces and results of 1,650 schedules from seed 410067000, of which 113 boot old machines | Only this seed differs |
| 621 schedules with the limit cut to 6 s, to reach the new path | The 491 that passed are identical. Of the other 130, 8 now pass |
| This seed, with `ForceQuorum` patched to have no effect for nine durations from 0.5 to 25 s | The same verdicts. Both fail at 25 s |
