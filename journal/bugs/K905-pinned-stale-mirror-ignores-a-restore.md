# K905: a mirror with `AllowStale` and `ClusterID` serves discarded data after a restore

**Found by** a tester, on bde1430.

**How it showed.** The mirror reached the restored cluster, and went on answering from the old records without an error. An agent kept OPA's bundle valid.

**Cause.** `ErrClusterChanged` became only the cause of an expired lease, and such a mirror's lease never expires.

**Fix.** A snapshot of the same lineage under another cluster ID refuses all reads, as a denial does. A node sends it only once it has passed the mirror's cursor, so an older cluster cannot.
A stale replica of the old cluster does not end the refusal. Unrelated clusters and drills are still ignored.

**Test.** `mirror.TestPinnedStaleMirrorRefusesOnceARestoreHasReplacedItsCluster`.
