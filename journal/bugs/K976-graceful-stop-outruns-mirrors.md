# K976: a graceful stop of a replica makes its large mirrors refuse reads

**Found by** a tester, on bde1430.

**How it showed.** On three cores, a replica with 12 mirrors of 600,000 unchanged keys got SIGTERM. It exited after 2.3 s, and all 12 refused reads for 5 to 9 s. Four such mirrors were only stale for 2 s.

**Cause.** `MoveMirrors` waits for 2 s. A mirror's next stream lists every key, and all those snapshots run at once, so all finish late.

**Fix.** A snapshot for a mirror that has records is now incremental: it has the deletes since the mirror's position, and the changed records. The node still scans its index, so the digest checks the whole result as before.
The journal's running count of deletes leads to the few batches that it must read.

A longer wait was rejected. It would delay every stop beside a mirror that has no other node, and twice the mirrors would outlast it again.

**Result.** The scenario `K976` of `experiments/overload` ran twice with each build, alternately, on four cores. Before, the replica exited after 3 s, and a mirror was stale for 2.1 and 0.8 s and refused reads for 1.35 and 0.05 s on average.
After, it exited after 1.5 and 1.3 s, and no mirror was stale.

**Cost.** Two additive fields. The node lists every key as before for a mirror of 0.4.0, for a trimmed position, for over 64 KiB of deleted keys, and where the batches with deletes have more changes than the mirror has records, or over 65,536.
The wait is still 2 s, and each mirror still costs a scan, so enough large mirrors can outlast it.

**Test.** `mirroring.TestMirrorThatMovesReceivesOnlyWhatChanged`. It replaces a test that expected the longer wait.
