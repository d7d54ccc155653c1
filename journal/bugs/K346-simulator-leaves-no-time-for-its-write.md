# K346: the simulator leaves no time for its own write

**Found by** the simulator, in one of 133,333 schedules: seed 4845014491.

**How it showed.** `no progress 1m0s after the faults ended: no write through voter5 was saved`. The limit was at 65 s.

**Cause.** The check, not the product. The fix of [K305](K305-simulator-waits-for-its-own-timer.md) assumed that a write takes one step of 200 ms. This seed has links of 100 ms and syncs of 80 ms.
With those, 689 probe writes of other seeds took 247 to 738 ms.

| Time, s | Schedule |
|---|---|
| 5 to 32.7 | A fault holds down one of three voters, which `force-quorum` excludes |
| 33.95 | A move takes the disk of a second before the first is admitted. Writes stop, as [documented](../../docs/guarantees.md#when-writes-stop) |
| 54 | The operator gives `force-quorum`. A batch is saved 0.51 s later |
| 55.6 to 60.7 | Two more voters move, and all are admitted |
| 64.75 | The timer of `bootOldMachines` ends |
| 64.8 | The check submits its first writes. They need 316 to 351 ms |

**Fix.** K305's exemption applies if the timer leaves less than four link delays and four syncs of the seed, rounded up to whole steps: 200 to 800 ms.
Every condition must still hold within the 60 s, and again within 1 s of the timer.

**Rejected.** A longer limit would excuse writes that resume after 60 s. An exemption for the whole last second would also cover seeds whose writes fit.

**Cost.** None in the product. K305's unnoticed outage, which begins after the first check and ends within 1 s of the timer, now applies to timers that end up to 600 ms earlier.

**Test.** `testing/sim.TestTimerExemptionDependsOnSimulatedDelays` fails with the old check. It also requires a failure if writes resume 100 ms after the limit. The seed passes.
