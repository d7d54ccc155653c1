# K976: a graceful stop of a replica makes its large mirrors refuse reads

**Found by** a tester, on bde1430.

**How it showed.** On three cores, a replica with 12 mirrors of 600,000 unchanged keys got SIGTERM. It exited after 2.3 s, and all 12 refused reads for 5 to 9 s. Four such mirrors were only stale for 2 s.

**Cause.** `MoveMirrors` waits for 2 s. A mirror's next stream lists every key, and all those snapshots run at once, so all finish late.

**Status.** Open, and no fix has been built. A longer wait would also delay every stop beside a mirror that has no other node. Resuming from the retained batches would remove the snapshots.

**Test.** `service.TestStoppingNodeWaitsForAMirrorThatIsStillMoving` is expected to fail.
