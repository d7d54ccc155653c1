# K490: a reverted node refuses a write that it has forwarded

**Found by** the model that wrote the [rules for a reverted voter](../reverted-voter.md), by reading.

**Symptom.** A node without the hypervisor's generation counter is restored with its memory. A write that was open on it at the snapshot is saved, and its client receives `refused`.

**Cause.** The node has forgotten that it forwarded the write.

**Fix.** None. The node [cannot distinguish](../reverted-voter.md#a-call-that-is-open-at-the-snapshot-k490) this from a pause. A second reader found that a round trip to the client before each write would, but it is not built. With the counter, the write is `unknown`.

**Test.** `forward.TestRevertedNodeDoesNotRefuseAWriteThatItHasForwarded`, which is expected to fail.
