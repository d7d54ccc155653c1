# K865: above the throttle's rate, resends take its budget

**Found by** a tester, on bde1430.

**How it showed.** While the archives limited the writer to about 210 writes/s, six nodes were offered three times that. The saved rate fell to zero within 80 s, and 9,247 writes were unknown.

**Cause.** A node keeps at least 128 KiB in flight for each class, which is seconds of such a rate. It resends after 2 s on an unbroken stream, and the writer charges each copy to the throttle before it drops duplicates.

The window also tolerated a queue of 5 s at that rate, and lost only half of its first 8 MiB in each such round trip.

**Fix.** The writer charges only the writes that it has not ordered before. That alone left 5,821 of 7,328 writes unknown in simulation.
So a window now tolerates at most 1.5 s, drops at once to what is in flight when it sees more, and can fall to 16 KiB. None is unknown then, also at the throttle's lowest rate.
A cap on the tolerated delay itself was tried first. It also changed when a light client's window grows, and delayed that client by 700 ms after its route became longer.

**Cost.** The first writes of a threefold overload still take up to 13 s. A window that has fallen to its minimum needs three more round trips to recover.

**Tests.** `sim.TestOverloadOfASlowThrottleLeavesNoWriteUnknown` and `sim.TestResendsTakeNoneOfTheThrottledRate`.
