# K910: every write of the CLI is refused while its first endpoint is cut off

**Found by** a tester, on bde1430.

**How it showed.** The former writer's region was cut off, and the other voters had a writer. Each `put` with that region's voter as its first endpoint was refused after 2 s.

**Cause.** A new client sent its write to the stale node, and resent it to a live one with the ended epoch as `first_attempt_epoch`. The writer had to close that ID.

**Fix.** If a client's first node is stale and it has other endpoints, its writes wait until that node is live or the first search for another has ended, for at most 4 s.

**Rejected.** Holding the writes of every new session would lengthen each failover, because a node stays stale for a while after writes work again.
Repeating the write under a new ID could save one whose sync failed.

**Cost.** Without any writer, a new client with several endpoints is refused about 2 s later.

**Test.** `client.TestNewClientSendsNoWriteToAStaleNodeBesideALiveOne`.
