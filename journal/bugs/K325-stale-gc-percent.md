# K325: a busy node keeps the garbage allowance of a smaller heap

**Found by** a model that investigated a failure of `TestOverloadIsRefusedWithinAMemoryCap -full`. On 14 cores of a busy machine, the flooded replica exited in the first phase,
at 1,883 MB of anonymous memory under its cap of 2 GiB. Its log was not kept.

**Cause.** The pacer turns a headroom of at most 256 MiB into a percentage of the live heap, up to 400. It recomputed that in a cleanup, which a busy process can run a whole cycle late.
The percentage of a small heap then applied to one that had grown: a trace showed 518 MiB of headroom for 412 MiB of live data.

This can explain the exit, but that is **not proved**. The flood tripled the live heap within one cycle, and at 400% a heap of 380 MB grows to 1,900 MB.
On four cores the replica survived all 18 runs before the fix, with at most 1,036 MB. Four used the unchanged test, and the others a smaller cluster.
It also survived four runs of the unchanged test on 11 or 14 cores, with at most 966 MB.

**Fix.** A goroutine checks every 50 ms whether a cycle has ended.

**Cost.** 20 wakeups a second in each node, except an embedded replica. The effect on throughput was not measured.

**Test.** `gcpacer.TestPercentFollowsLiveHeapWhileCleanupsAreBlocked`. In five alternating pairs of floods, with the smaller cluster and `GOMAXPROCS=2`, the largest headroom of a run was 372 to 518 MiB before the fix, and 261 to 323 MiB with it.
On 4, 11 and 14 cores the unchanged test fails its own check of the offered load, with or without the fix.
