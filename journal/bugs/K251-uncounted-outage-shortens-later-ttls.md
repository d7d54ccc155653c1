# K251: an outage that the downtime omits is taken from later TTLs

**Found by** an independent model tester who checked a record of clients' requests.

**How it showed.** Voters lost power for 70 s while no key had a TTL. A key then got a TTL of 65 s. A voter that had been stopped since before the outage was elected, and deleted the key with 63 s left.
Replicas that had been partitioned reported it as absent for up to 0.3 s. A suspension that ended by itself did the same.

**Cause.** Since K222, a sample is unusable only if both its age beyond the uptime and the downtime's growth exceed 30 s. Without a key with a TTL, the writer recorded nothing of an outage that it could not measure,
so a sample of any age stayed usable. Its age includes the outage, and the deadlines of later keys do not.

**Fix.** The writer adds 31 s to the downtime for such an outage. No key has a deadline then, so the amount shortens none, and the sample's age alone decides. Nodes of earlier builds apply the same rule to the same row.

**Rejected** without a trial: a counter of such outages. Earlier builds would drop it from the row, and the `ttl-clock` file would change.

**Cost.** Such a voter suspends the TTLs if it is elected before its first proof. A read at an old cursor can omit a key up to 31 s early, if that key was deleted or replaced before the outage was closed.

**Not covered,** by reading. Before format version 3 there is no downtime, so a node without a proof since an outage can omit a later key until its next proof. It deletes nothing.
A `resume-ttls --outage` of under 30 s for a longer outage leaves old samples usable.

**Test.** `sequencer.TestSampleFromBeforeAnUncountedOutageIsUnusable`, with a mutation. In the tester's three cases with real processes, the key is now suspended, or refused and then present.
