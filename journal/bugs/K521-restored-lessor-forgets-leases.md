# K521: a node that is restored with its memory forgets its later leases

**Found by** the model that designed the leases, while it checked them against the fault model.

**Symptom.** For up to 5 s after the restore, a confirmation can succeed although a mirror that took its lease after the snapshot lacks the write.

**Cause.** The node's list of leases is in memory, and the restored process has the same row among the lessors as the one that granted them.

**Fix.** A mirror gets its first lease only after the node has written a [round](../lease-rounds.md#the-design-in-the-product) to the journal. A restored node finds a round that it has not written, and reports nothing about mirrors for 5.15 s.
Rounds that the parent acknowledges failed in a model in four ways.

**Cost.** The first lease of each stream waits for a commit, and a silent mirror counts for about 2 s longer.

**Test.** `mirroring.TestUndetectedRestoreStillCountsALaterLease`, `mirroring.TestMirrorIsCountedBeforeItsRoundIsSaved`, `mirroring.TestSilentMirrorIsCountedForALeaseAfterItHasLeftItsRound` and `roster.TestRestoredLessorFindsEveryRoundThatItHasForgotten`.

**A reviewer's lead, not followed.** On 42638b11 a first lease took up to 0.6 s instead of 24 ms at a round trip of 160 ms, and 2 to 3.6 s instead of under 0.1 s while writes saturated the links.
Moving mirrors then refuse reads, but so do those of 0.4.0, and the runs were too noisy to show a regression.
