# K298: a refused read sleeps for seconds after its node has recovered

**Found by** an independent model tester of the fix of K267, which caused it.

**How it showed.** 14,000 gets of a fenced prefix timed out, and the quorum returned. 20 gets with a longer timeout ended up to 3.1 s after a new get had succeeded.

**Cause.** The delay of a retry followed the number of waiting reads when it began. Only a successful retry ended it early, and none came once the others had left.

**Fix.** Every 500 ms a waiting read shortens its delay to that of the reads that still wait.

**Rejected.** Waking every read when their number has halved would itself halve that number, and could repeat without a pause.

**Cost.** Each waiting read wakes twice a second.

**Test.** `client.TestRetryDelayEndsOnceTheOtherWaitersHaveLeft`. With real processes the 20 gets ended before the new one, in three runs.

**Redesign.** No delay depends on other reads now, and a live node's heartbeat limits it to about 500 ms; see [the client](../client-chunks.md). The test is `client.TestLiveHeartbeatShortensTheDelayOfARefusedRead`.
