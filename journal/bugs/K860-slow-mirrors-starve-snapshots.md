# K860: one client's slow mirrors keep every other mirror of a node from starting

**Found by** an independent model tester.

**How it showed.** A reader opened 60 resuming mirrors a second, and read none. Another client's agent of one key got no records for as long as that lasted.

**Cause.** All clients shared one queue for 8 slots, each of which a slow mirror holds for 250 ms. Resuming mirrors always preceded new ones.

**Fix.** The queue is an `admission.Queue`, in which clients take turns. Resuming mirrors still get more of them, 16 for each new mirror, so a new one waits for at most 16 slots of each busy client.
Releasing a slot when a send blocks was not chosen, since the slots bound the buffers of such sends.

**Cost.** While a dead node's mirrors move, a seventeenth of the turns can go to new ones.

**Test.** `mirroring.TestSlowMirrorsOfOneClientDelayAnotherByFewTurns`.
