# K865: above the throttle's rate, resends take its budget

**Found by** a tester, on bde1430.

**How it showed.** While the archives limited the writer to about 210 writes/s, six nodes were offered three times that. The saved rate fell to zero within 80 s, and 9,247 writes were unknown.

**Cause.** A node keeps at least 128 KiB in flight for each class, which is seconds of such a rate. It resends after 2 s on an unbroken stream, and the writer charges each copy to the throttle before it drops duplicates.

**Status.** Open, and no fix has been built. The writer could charge only what it orders, and a window could fall to the rate times the tolerated delay.

**Test.** `sim.TestOverloadOfASlowThrottleLeavesNoWriteUnknown` is expected to fail.
