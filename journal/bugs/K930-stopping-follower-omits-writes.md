# K930: a stopping follower omits the newest writes

**Found by** a reading of the manual's limits, which told the operator to take a snapshot instead.

**Symptom.** A restore after SIGTERM lacked the writes that the follower had not received yet.

**Cause.** The signal ended the stream at once.

**Fix.** The follower asks for the newest batch with a barrier, and continues until it has stored that, for at most 20 s. Without a quorum it stops after 5 s, with a warning, and so does one that is still starting.

**A wrong first version** waited only for the cursor. A tester showed that it omitted a withdrawal, which has none, behind a paused endpoint or a slow bucket. Nodes of an earlier release report no batch, so that remains with them.

**Remainder.** An outage of the follower or the bucket that outlasts the nodes' retention still leaves a gap. No fix exists within the design: the follower's outage must slow no write and pin no batch,
and any buffer is finite. The archives cannot fill it, because they lack the cluster state and the hash chain. The gap now raises an alert, and is [filled](K819-gap-from-one-endpoint.md) if any endpoint has the batches.

**Test.** `continuous.TestStoppingFollowerStoresTheSavedWrites`.
