# K670: false alarms of the simulator after a revert

**Found by** the simulator on ef07dfb, in about 90,000 new seeds. All causes are the simulator's.

| Seed | How it showed | Cause | Fix |
|---|---|---|---|
| 70369524423957 and one more | "I4: request 183 is in the journal, but was refused" | A node refused the write correctly, and was then reverted to when the call was open. The simulator ended that call a second time, as unknown, so the client repeated a write that it knew to be refused. The repeat was saved | An answered call stays answered |
| 70369524421782 | "I6: voter0 recovers {... LostData:true ...}" | The reverted voter had found that its disk lacked acknowledged batches, and had marked it. The check took that mark for a loss without a fault | The reverted voter may recover a mark that it has written |
| 70369524379892 and five more | "A healthy majority is connected, but has saved no write for 10s" | A delayed report revealed an earlier revert to a voter of that majority, while all other voters had lasting faults. The voter correctly ended its incarnation, which is one failure too many | An outage is not reported if that happens to a voter of the majority, and no other voter is healthy. The recovery afterwards is still required |
| 70369524448052 | "panic: no apply task is outstanding" | A scheduled step completed an apply task on a core that a reopened disk had replaced. The snapshot held the step but not that core, so the step ran twice on it | The step skips a discarded core |

**Test.** These seeds pass on ef07dfb with these changes. A change of the simulated schedule makes them pass too, so no test replays them.

Three more seeds of that run failed checks of progress. In 105553896476796 and 105553896542646 the simulated operator's own moves take nearly all of the 60 s for a recovery, which is [K815](K815-simulated-operator-uses-up-the-recovery-timeout.md).
In 105553896524928 the voters ask for a replaced disk to be wiped, as the manual describes, and the simulated operator did not do it.
It waited until every voter asked, including a new one that had no slot yet and reported only that. It now leaves that one out, and the seed passes on b35aa08 with this change alone.
