# K52: time without a quorum counts for a lease

**Found by** an independent model tester of histories under faults. A lease with 0.9 s left ended in 5 of 5 trials while two of three voters were paused.

**Cause.** A writer without a quorum keeps sealing batches until it steps down, which took 1.2 s. Those batches, with their uptime and expiries, are saved once
the quorum returns.

**Fix.** Leases use the uptime minus the setting `stalled-time`. A writer counts only the 200 ms after each saved batch, and a new writer counts nothing for its
first 200 ms, which gives that time back.

The first attempt counted the stall as the TTL clock's downtime. It was dropped before it ran: nodes count downtime twice until their next proof, so on slow
disks keys with a TTL would have ended early.

That left the leases whose deadline falls within those 200 ms. A writer now ends a lease only once a batch sealed after its deadline is saved, and seals one at
the deadline. If that save ends an outage or is the epoch's first, it waits 200 ms more, so that the owner can renew.

A writer that outlasted an outage still counted its first 200 ms, and repeated outages added up: after 12 pauses of both followers, a lease of 8 s ended after
6.2 s with a quorum. Giving that back after each gap would stop the clock for good on slow disks. So the writer classifies each gap between saves. It is an outage
if no quorum has echoed a report for 200 ms, or has received any part of the batches in flight for 600 ms. Neither waits for a sync. After an outage the clock stops
for 200 ms, and the same lease lasted 8.8 s. A shorter interruption cannot be distinguished from latency, and a sync that is slow on a majority is no outage.

**Cost.** A new row in format version 3; a cluster that is not upgraded behaves as before. Leases last longer while batches are saved over 200 ms apart. An
expiry is ordered one commit after the deadline, and not at the next cycle within 100 ms. On an idle cluster it takes one more batch.

**The simulator.** Its check for overdue leases at first trusted `stalled-time`, and a reviewer showed that three wrong clocks passed 400 seeds. It now bounds each
batch's stall by its own record of the writer's saves, and those clocks are mutations. A second reviewer found it
looser than before, because its 20 overdue batches counted only from when the writer may end the lease. It now allows none. It also adds to each TTL the outages that
a writer outlasts, which it finds from its own record of the delivered reports.

A third reviewer found that it excused a stall whenever one voter was absent or the writer's own sync was slow. It now needs the loss of a majority.

**Silences under 200 ms are no bug.** The promises are that a lease never ends before its deadline, and that time without a quorum does not count. Such a silence
breaks neither. The lease still lasts for its whole TTL, no write is refused, and a keep-alive is only delayed, as by the round trips of up to 200 ms that the requirements
make normal. A clock that stopped for every such delay would extend leases on a healthy cluster. `sim.TestSilencesBelowMaxSaveGapEndNoLeaseEarly` shows a lease that is renewed
shortly before each deadline while half of the time is silent.

**A suspected regression that is none.** With both followers' writes and syncs delayed by 700 ms, a tester saw a lease of 3 s last 27 s, against 18 s in one run before the classification of gaps.
In three runs of each build at the same time, it lasted 29.6 to 29.7 s in all six, and a trace showed no gap that was classified as an outage. Saves are then 1.4 s apart, and each gap counts for 200 ms.
If the followers' syncs are out of phase, there are two saves in that time: an offset of 100 ms gave 24 s. That probably explains the 18 s.

**Test.** `sim.TestRepeatedOutagesOfOneWriterDoNotCountForALease`, `TestLeaseEndsOnSlowDisks`,
`TestTimeWithoutAQuorumDoesNotCountForALease`, `TestLeaseThatIsDueJustAfterTheLossOfTheQuorumSurvives` and `TestExpiryIsOrderedOneCommitAfterTheDeadline`.
With real processes, 0 of 5 leases ended. The second case also expects a native TTL to outlast the
outage, which K14's fix rules out, so it fails unchanged, control included. With two leased keys instead, it lost none in 4 trials, and its control passes.
