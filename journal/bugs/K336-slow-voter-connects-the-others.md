# K336: a slow disk on the writer and a cut link between its followers stop writes

**Found by** an independent model tester of the fixes. Two of three voters could not reach each other, and the writer's syncs took 1.3 s. No write was saved in 90 s and 43 epochs (3 of 3).

**Cause.** A new writer steps down during the sync of its first batch if a quorum has faster disks. Those voters need not reach each other, and its longer log then wins the next election too.

**Fix.** After three epochs without a saved batch, a new writer waits up to 5 s for its disk. It saves that batch, and can then hand over.

**Cost.** After three such epochs, a new writer whose disk hangs holds the role for 5 s instead of 1.

**Still open.** On real processes, writes resume only after 22 s with syncs of 1.3 s, and 30 s with 2 s, one run each. An independent model tester of the fix measured 103 s with 2.6 s, and no write in 100 s with 3 s.
The writer would need to know which voters reach each other, which has not been tried.

**Test.** `consensus.TestSlowVoterThatAloneConnectsTheOthersDoesNotStopWritesForGood` fails without the fix. Its check of the first 8 s is expected to fail.
