# K760: a step from no load to the peak of large records is refused as an overload

**Found by** the time series of `main-edits --rate 12000`. It refused 7,342 writes in its first seconds, and then had a worst latency of 17 to 28 ms in every half second.

**How it shows.** Nodes far from the writer refuse writes with "node is overloaded" about a second after the load begins, on an idle cluster. Their other writes wait for up to 0.8 s, for 2 to 3 s. No write is lost.

**Cause.** 50 MB/s for a round trip of 200 ms exceeds the first window of 8 MiB, so some writes become bulk. A trace of the windows showed what follows:

1. The connection for bulk writes opens only then, which takes three round trips.
2. The waiting bulk writes count as the client's pending bytes. So all its later writes became bulk too, and the live window stayed empty for those 600 ms.
3. The backlog grew in each tick, which is the sign of an overload. The first message that the new connection took began the refusals.

The simulation missed it, because its connections were always open.

**Fix.** Until a bulk write has a result, a small write is live whenever the live window has room. A class without a result shows no overload, unless the live writes meet a standing queue.
The few writes that became bulk still wait for their connection.

The first fix lacked that exception. In a real overload the first bulk result takes seconds, so a backlog grew and was refused after 7.6 s. One of three runs of `overload --bandwidth 100` showed it.

**Tests.** `sim.TestStepToThePeakIsNotRefusedWhileConnectionsOpen`, which had 339 and 344 refusals before, and `sim.TestOverloadFromIdleIsRefusedBeforeTheFirstBulkResult`. Each rule has a mutation.
