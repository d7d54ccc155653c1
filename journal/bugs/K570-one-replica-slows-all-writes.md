# K570: one replica's key can slow all writes

**Found by** the model that wrote the flow control, and confirmed by an independent model tester.

**Symptom.** One replica that reports a growing lag under two session IDs makes the writer pace every write. In a run of the flow controller alone, live writes fell to a quarter
of their rate after 2 s, and later to a sixteenth. No write is lost. It was not run with processes.

**Cause.** `Core.Forward` passes a progress report to `regionLag` without a check of its sender, so the replica needs no write grant. The sender chooses the region's name and the session ID,
and each session counts as a node. Two sessions therefore pass for a whole region that falls behind.

**Status.** Open. The writer could count only reports of registered processes, in the region of their roster entry. A key that several replicas share could still register two.
Revoking the key ends the reports.

**Test.** `voter.TestProgressReportsOfOneReplicaSlowNoLiveWrite` is expected to fail.
