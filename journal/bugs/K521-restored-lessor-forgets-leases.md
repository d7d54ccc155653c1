# K521: a node that is restored with its memory forgets its later leases

**Found by** the model that designed the leases, while it checked them against the fault model.

**Symptom.** For up to 5 s after the restore, a confirmation can succeed although a mirror that took its lease after the snapshot lacks the write.

**Cause.** The node's list of leases is in memory, and the restored process has the same row among the lessors as the one that granted them.

**Status.** Open without the hypervisor's generation counter; [the journal](../mirror-protocol.md#a-lessor-that-is-restored-with-its-memory) says why.
[Numbered rounds that the parent acknowledges](../lease-rounds.md) failed in a model in four ways, and their repairs would slow the confirmations of every cluster with mirrors.
With the counter, the node reports nothing about mirrors for 5.15 s.

**Test.** `mirroring.TestUndetectedRestoreStillCountsALaterLease` is expected to fail. `TestRestoredProcessReportsNothingUntilUnknownLeasesHaveEnded` covers the counter.
