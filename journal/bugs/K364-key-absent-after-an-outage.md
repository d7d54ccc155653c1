# K364: after an outage, a node reports a key as absent with most of its TTL left

**Found by** an independent tester. A replica was paused, the voters were paused for 20 s, and a key was then put with a TTL of 15 s. The resumed replica
answered "absent" at that put's cursor. A voter in that state that became the writer deleted the key early.

**Cause.** A node had only an upper bound of the TTL clock: the age of its sample plus the downtime in the journal. Both include an outage that follows the sample.
The bound was trusted until they overlapped by 30 s.

**Fix.** A node also keeps a lower bound. It refuses a read of a key whose deadline lies between the two, unless they differ by under 1 s. A new writer whose
bound counts 1 s or more twice suspends the TTLs instead of advancing the clock. See [the TTL clock](../ttl-clock.md#both-bounds).

**Tests.** `ttlclock.TestKeyThatFollowsAnOutageIsNeverEndedEarly`, with two mutations, and `service.TestKeyBetweenTheBoundsOfTheClockIsRefused`.
