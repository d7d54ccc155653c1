# K230: a voter reports `no leader` after more than 2 s in a one-way partition

**Open.**

**Found by** an independent model tester of the clients. It is what remains of K136.

**How it showed.** A voter that was not the writer lost its outbound traffic. Its require-leader watch ended after up to 2.15 s, late in 7 of 8 trials. A native watch was told after 1.1 s.
On saturated cores, K136's own case took 2.02 s on a replica in one of eight trials.

**Cause.** Batches arrive for a while in such a partition. Only a replica dates its outage from its last proof of being current.

**A fix that was undone.** Dating a voter's outage from its expired proof gave at most 1.76 s. But that proof is two round trips old when the writer stops. Another tester then saw 3 of 4 failovers
end watches at round trips of 260 ms, and one on overloaded cores at 140 ms. That breaks E5 in a far more common fault. A fix must tell batches that arrived without a proof from a proof that was still in flight.

**Test.** None. The miss is 150 ms of real time, and the tracker has no input by which a deterministic test could show it.
