# K910: every write of the CLI is refused while its first endpoint is cut off

**Found by** a tester, on bde1430.

**How it showed.** The former writer's region was cut off, and the other voters had a writer. Each `put` with that region's voter as its first endpoint was refused after 2 s.

**Cause.** A new client sent its write to the stale node, and resent it to a live one with the ended epoch as `first_attempt_epoch`. The writer had to close that ID.

**Fix.** If a client's first node is stale and it has other endpoints, its writes wait until that node is live or the first search for another has ended. A waiting write starts that search at once.

**Rejected.** Holding the writes of every new session would lengthen each failover, because a node stays stale for a while after writes work again.
Repeating the write under a new ID could save one whose sync failed.

**Cost.** While every node is stale, the first write of a new client with several endpoints waits for that search: about 250 ms, a handshake for each endpoint, and 3 s for each silent one.

**Review.** The first version began the search after 2 s and held writes for at most 4 s. A silent second endpoint outlasted that, and slow disks made each CLI write 2 s slower.

**Second review.** A held write then waited for each silent endpoint although its own node was live again. Any live header of that node now releases it.

**Test.** `client.TestNewClientSendsNoWriteToAStaleNodeBesideALiveOne`.
