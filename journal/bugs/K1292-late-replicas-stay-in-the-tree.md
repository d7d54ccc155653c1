# K1292: several late replicas delay a healthy one

**Open.**

**Found by** `sim.TestTree`, in [one seed](../two-paths.md#further-seeds). None of 620 later seeds showed it. It has not been shown on real processes.

**How it shows.** If three replicas of each region begin to apply batches 400 ms late, one at a time, 14 of 60 simulated fleets miss the bound of 15 ms at a healthy replica, by up to 400 ms. That replica stays live, and its answers meet I9.

**Cause.** A replica that is less than 2 s late stays live and remains in the tree. So both paths of another replica can lead through late ones. The 14 seeds were not traced singly.

**Why it is open.** No fix has been tried. One would change how every replica selects its parents, which needs the benchmarks at full size.

**Test.** `sim.TestSeveralLateReplicasDelayNoHealthyOne` is expected to fail.
