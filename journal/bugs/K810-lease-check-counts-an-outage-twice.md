# K810: the simulator's lease check counts an outage twice

**Found by** the simulator, at seeds 70369525190202 and 70369525193768 on 9f2da214.

**How it showed.** "I15: a lease that must last 8.55s has ended after 7.20s". The lease had a TTL of 117 ms.

**Cause.** The simulator's. It adds to each TTL the gaps between saves in which the writer had lost its quorum. A reverted writer ends the same gap in each run from its snapshot,
so the gaps 1.88 to 5.77 s, 1.88 to 6.94 s and 1.88 to 7.12 s were summed. In the other seed, 13.43 to 17.72 s and 13.43 to 19.47 s were.

**Fix.** The check uses the union of the gaps. Every instant that counted before still counts, once, and without a revert no gaps overlap.
The two leases then had to last 3.4 s and 5.9 s, and lasted 7.2 s and 6.9 s.

A reverted writer's gap still includes the time in which a forgotten run saved batches. That is stricter than the promise, and has failed no seed.

**Test.** `sim.TestOverlappingOutagesCountOnce`.
