# K670: two false alarms of the simulator after a revert

**Found by** the simulator on ef07dfb, in about 50,000 new seeds. Both causes are the simulator's.

| Seed | How it showed | Cause | Fix |
|---|---|---|---|
| 70369524423957 | "I4: request 183 is in the journal, but was refused" | A node refused the write correctly, and was then reverted to when the call was open. The simulator ended that call a second time, as unknown, so the client repeated a write that it knew to be refused. The repeat was saved | An answered call stays answered |
| 70369524421782 | "I6: voter0 recovers {... LostData:true ...}" | The reverted voter had found that its disk lacked acknowledged batches, and had marked it. The check took that mark for a loss without a fault | The reverted voter may recover a mark that it has written |

**Test.** Both seeds pass on ef07dfb with these changes. A change of the simulated schedule makes them pass too, so no test replays them.

Two more seeds of that run fail checks of progress, which are unchanged. In 70369524379892 a delayed report shows a voter its revert while two of six are down, which is a third failure.
In 105553896476796 the simulated operator's own pauses between six moves exceed the 60 s for a recovery.
