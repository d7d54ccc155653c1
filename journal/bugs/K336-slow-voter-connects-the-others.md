# K336: a slow disk on the writer and a cut link between its followers stop writes

**Found by** an independent model tester of the fixes. Two of three voters could not reach each other, and the writer's syncs took 1.3 s. No write was saved in 90 s and 43 epochs (3 of 3).

**Cause.** A new writer steps down during the sync of its first batch if a quorum has faster disks. Those voters need not reach each other, and its longer log then wins the next election too.

**First fix.** After three epochs without a saved batch, a new writer waits up to 5 s for its disk. On real processes, writes then resumed after 22 s with syncs of 1.3 s, and 30 s with 2 s.
An independent model tester measured 103 s with 2.6 s, and no write in 100 s with 3 s.

**Fix.** Each voter reports whether it reaches a quorum without the writer. A writer whose sync has taken 1 s, or whose first slow sync has not ended, steps down or hands over only if a faster voter does.
The first fix stays for followers of the previous release, which do not report that.

**A failed attempt.** Applying the condition to every slow writer also prevented a handover with syncs of 900 ms, which works and has a test.

**Limit.** A cut link is noticed after 600 ms. A handover that begins earlier, like any election under both faults, needs up to three syncs of the slow disk.

**Test.** `consensus.TestSlowVoterThatAloneConnectsTheOthersDoesNotStopWritesForGood`, `TestWriterThatEveryQuorumNeedsDoesNotHandOverDuringItsFirstSlowSync` and `TestSlowWriterKeepsItsRoleWhileNoOtherVoterReachesAQuorumWithoutIt`. The fix was not run on real processes.
