# K570: one replica's key can slow all writes

**Found by** the model that wrote the flow control, and confirmed by an independent model tester.

**Symptom.** One replica that reports a growing lag under two session IDs made the writer pace every write. In a run of the flow controller alone, live writes fell to a quarter
of their rate after 2 s, and later to a sixteenth. No write is lost. It was not run with processes.

**Cause.** `Core.Forward` passed a progress report to `regionLag` without a check of its sender, so the replica needs no write grant. The sender chooses the region's name and the session ID,
and each session counted as a node. Two sessions therefore passed for a whole region that falls behind.

**Fix.** With TLS, all reports of one certificate name for one region count as one node, and one node slows only bulk writes. A check against the roster was rejected, because a shared key can register any number of processes in any region.

**Costs.** A region whose relays share a certificate name and that has no voter now slows only bulk writes. A false report can still slow those, until its key is revoked.

**Test.** `voter.TestProgressReportsOfOneReplicaSlowNoLiveWrite`.
