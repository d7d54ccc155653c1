# K466: the simulator holds a reverted writer to what it has forgotten

**Found by** the simulator, at seed 70369524189318 on 600ff07.

**How it showed.** "I15: lease ... with a TTL of 247ms is active after 603ms of uptime with a quorum", just after a revert of the writer.

**Cause.** The simulator's. The writer sealed batch 30 knowing that batch 26 was saved, was reverted, and sealed it again knowing only of batch 24. The second was saved. The lease was overdue from batch 26,
so that batch could not end it. Of two seals of one index, the check took the later confirmed index.

**Fix.** It takes the earlier one, as it already took the longer outage.

**Test.** `sim.TestIndexThatIsSealedTwiceIsBoundByWhatBothSealsKnew`. The seed passes.
