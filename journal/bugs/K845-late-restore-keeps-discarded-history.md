# K845: a voter that is restored late lists the writes that the restore discarded

**Found by** an independent model tester, who restored three voters with `--to-cursor`, forced the quorum, and restored the fourth without the flag.

**Symptom.** The late voter had the right keys. Its `history` listed discarded writes, `revert` across the restore failed on it, and a wiped voter copied the same file from it.

**Cause.** The archive compared a file with the restore's gap only at its start, before the voter had adopted the cluster's gap. A copy did not compare at all.

**Fix.** The archive removes, and never copies, a file of the source cluster that extends beyond the cluster's gap. The other voters supply the earlier changes.
That now matters only in a cluster that an earlier release restored, because [K936](K936-voter-of-another-restore.md) keeps such a voter from joining any other.

**Test.** `archive.TestVoterThatIsRestoredLateDropsTheHistoryOfDiscardedWrites`.
