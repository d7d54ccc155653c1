# K230: a voter reports `no leader` after more than 2 s in a one-way partition

**Found by** an independent model tester of the clients. It is what remained of K136.

**How it showed.** A voter that was not the writer lost its outbound traffic. Its require-leader watch ended after up to 2.15 s, late in 7 of 8 trials.

**Cause.** Batches arrive for a while in such a partition. Only a replica dated its outage from its last proof of being current.

**Fix.** A voter that becomes stale with an expired proof gives the tracker that proof's age. The outage is dated 100 ms after the proof, as on a replica.

**Cost.** A voter that falls behind, as on a slow disk, reports `no leader` up to 1.1 s sooner.

**Test.** `liveness.TestVoterOutageIsDatedFromItsExpiredProof`. The freshness tests in `voter/consensus` check the age.
