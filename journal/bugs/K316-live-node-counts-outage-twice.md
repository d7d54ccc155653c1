# K316: after an outage, a live node briefly reports a key with TTL left as absent

**Found by** an independent model tester of the clients.

**How it showed.** A key had a TTL of 15 s, and the quorum was lost for 8 s. Voters and replicas then answered `version 0, stale false` for up to 88 ms, and the key returned.
After an outage of 35 s, live nodes refused the key instead.

**Cause.** A new proof made the node live at once, but the TTL estimator polled for it every 100 ms. Until then it added the new downtime to a sample whose age included the same outage.
A backup's TTL clock and a new writer's downtime came from the same estimate.

**Fix.** The liveness tracker stores the proof's time in an atomic variable before the state changes. A read loads the state, the proof and the head, in that order, and passes the last two to the estimator
if it needs the TTL clock. So does a backup. A voter also takes a sample in each cycle, as in the simulator. The poll could have taken each of these samples, so the estimate remains an upper bound.

**Rejected.** `Voter.GetProofTime` takes the voter's lock, so a read cannot call it. Waking the poll at a change of liveness would only shorten the race.

**Cost.** One atomic load for each read. About 40 ns for each cycle of a voter and each local read that needs the TTL clock, with no lock, and no allocation unless the sample is tighter.

**Test.** `service.TestNewProofEndsTheDoubleCountingOfAnOutage` and `voter.TestVoterPublishesItsProofWithoutPolling`, with four mutations.
On real processes, the tester's case failed in 5 of 6 outages before the fix and in 0 of 12 after it. In 7 more runs, with outages of 0 to 35 s, no live node refused the key, and none of 5,506 reads after its TTL showed it.

**What remains.** A node without a new proof still counts an outage twice, as the manual says. By the code, that includes a node that stays live through an outage of under 2 s.
