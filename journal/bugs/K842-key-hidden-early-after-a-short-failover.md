# K842: a live node hides a key up to 1 s early after a short failover

**Found by** a tester, on bde1430.

**How it showed.** The writer was paused for 800 ms. With round trips of at most 50 ms, live nodes omitted keys 340 to 520 ms before their deadline, and then showed them again.

**Cause.** Until a node has a new proof, the upper bound of its [TTL clock](../ttl-clock.md) counts an outage twice. It ended keys by that bound whenever the lower one was within 1 s.

**Fix.** The upper bound ends no key until the node has a proof from after the arrival of the batch that records the outage. A read of a key between the bounds is refused, as it already was after a longer outage.
A mirror applies the rule of 1 s by itself, so the node lowers the lower bound that it sends. That needs no change of the protocol, and also corrects older mirrors.

**Failed attempt.** The first version asked only whether the sample's batch had the new downtime. The case still failed by 308 ms: the resumed writer paired a proof from before its pause with a batch from after it.

**Cost.** Until the next proof after any failover or handover, a read that covers a key within the outage's length of its deadline is refused. For a mirror, that lasts until its next renewal.

**Review.** With 40 ms round trips and handovers, pauses and kills, a tester saw the earliest end fall from 636 to 170 ms. A key still returned in 6 cases, against 49, when a tighter sample followed. After a handover, an agent refused lists of expiring keys for about 0.7 s.

**Test.** `ttlclock.TestShortOutageEndsNoKeyEarly`.
