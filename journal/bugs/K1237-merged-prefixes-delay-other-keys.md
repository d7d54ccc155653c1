# K1237: dead mirrors of over 64 prefixes delay the confirmations of other keys

**Found by** a developer of the mirrors, by reading. No run has shown it.

**Symptom.** A confirmation waits for the leases of dead mirrors that do not hold its keys, against I18. The wait is at most 5.15 s, and the answer is right.

**Cause.** A node's report lists 64 lagging prefixes, and merges further ones into shorter ones.

**Not fixed, and no fix was tried.** Every node sends its report up the tree, so it must be bounded (I10), and no bounded report is exact. A confirmation could ask such a node about its own keys, which needs a new call between nodes.

**Test.** `mirroring.TestReportOfManyLaggingPrefixesCoversNoOtherKey` is expected to fail.
