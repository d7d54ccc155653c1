# K230: a voter reports `no leader` after more than 2 s in a one-way partition

**Found by** an independent model tester of the clients. It is what remains of K136.

**How it showed.** A voter that was not the writer lost its outbound traffic. Its require-leader watch ended after up to 2.15 s, late in 7 of 8 trials. A native watch was told after 1.1 s.
On saturated cores, K136's own case took 2.02 s on a replica in one of eight trials.

**Cause.** Batches arrive for a while in such a partition. Only a replica dates its outage from its last proof of being current.

**A fix that was undone.** Dating a voter's outage from its expired proof gave at most 1.76 s. But that proof is two round trips old when the writer stops. Another tester then saw 3 of 4 failovers
end watches at round trips of 260 ms, and one on overloaded cores at 140 ms. That breaks E5 in a far more common fault. A fix must tell batches that arrived without a proof from a proof that was still in flight.

**Fix.** The writer's own reports tell the two apart. If its watermark still advances 150 ms after its last new echo of this voter, by its own timestamps, it works and does not hear this voter.
Only then is the outage dated 150 ms after the voter sent the echoed report. Round trips and delays of the writer's reports do not enter that condition.

**A wrong guess.** The first version asked only that the writer's reports continue. A writer that loses its inbound traffic sends such reports too. That failover takes 2.0 s
at round trips of 200 ms, and ends no watch only because its batches keep arriving. Its watermark does not advance.

**Cost.** If a voter's reports are lost for 150 ms or more just before the writer fails, its outage counts from that loss.

**Test.** `consensus.TestOnlyLostReportsDateAnOutageBeforeTheLastBatch` and `liveness.TestOutageIsDatedFromTheStartOfItsFault`, each with a mutation.

| Real processes | Before | After |
|---|---|---|
| Outbound traffic of a follower lost, round trip of 80 ms | 1.96 to 2.14 s | 1.85 to 1.90 s in 8 trials |
| The same at 200 ms | Not run | 1.86 to 1.89 s in 8 trials |
| Writer paused, 260 ms | No watch ends | None in 4 trials |
| Inbound traffic of the writer lost, 200 ms | None in 6 trials | None in 6 trials |
