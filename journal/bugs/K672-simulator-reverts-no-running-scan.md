# K672: The simulator's revert does not restore a running scan

**Found by** the simulator, at seed 70369524496754 on 8b812ca. It was the only failure in 20,000 new seeds with reverts.

**How it showed.** "P3: ... has digest ...; the model has ...". A writer was restored three times to one snapshot. After the third, a range delete omitted two keys that were only in the store.

**Cause.** The simulator's. Its snapshot follows the pointers of a process, and a running `ScanTask` was held only by the closure of a scheduled step.
So the scan kept what it had observed after an earlier restore. A hypervisor restores all memory.

**Fix.** The simulated voter holds its running tasks in a field. No check and no random draw changed.

**Test.** `sim.TestRevertRestoresARunningScan` replays the seed, and fails without the fix. A later change of the simulated schedule can make it pass without the fix too.
