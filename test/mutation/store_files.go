package main

func init() { mutations = append(mutations, storeFileMutations...) }

// storeFileMutations removes rules of joins, compaction and the bound of change times.
var storeFileMutations = []mutation{
	{
		"history: take the time of an upgrade as the bound of earlier changes",
		[]edit{{"model/batch/cluster.go", "c.MaxChangeTime = unboundedChangeTime", "c.MaxChangeTime = b.GetTime().UnixNano()"}},
		"store/archive.TestHistorySinceATimeReportsRemovedChangesAfterAnUpgradeWithTheClockSteppedBack",
	},
	{
		"snapshot: accept chunks whose keys overlap",
		[]edit{{"store/chunk/key_decoder.go", "bytes.Compare(keys.firstKey, d.lastKey) <= 0", "false"}},
		"store/chunk.TestParallelDecodingRejectsChunksWhoseKeysOverlap",
	},
	{
		"staging: compact and remove files while an index is staged",
		[]edit{{"store/plan.go", "if p.staged != nil {", "if false {"}, {"store/checkpoint.go", "candidate.liveBytes == 0 && p.staged == nil", "candidate.liveBytes == 0"}},
		"store.TestStagedIndexIsInvisibleUntilItIsCommittedWithAllValues",
	},
	{
		"staging: let a required checkpoint remove the staged values",
		[]edit{{"store/checkpoint.go", "candidate.liveBytes == 0 && p.staged == nil", "candidate.liveBytes == 0"}},
		"store.TestRequiredCheckpointKeepsTheValuesOfAStagedIndex",
	},
	{
		"staging: commit an index that is no longer staged",
		[]edit{{"store/install.go", "isStaged && snapshot.Index != s.staged", "false"}},
		"store.TestNewerStagedIndexKeepsTheValuesOfTheEarlierOne",
	},
	{
		"staging: stay stale although the node refuses reads",
		[]edit{{"replica/staging.go", "missingCount > 0 && n.servesAllKeys() &&", "missingCount > 0 &&"}},
		"replica.TestReplicaThatRefusesReadsSwitchesAtOnce",
	},
	{
		"copy: store a value that neither end has verified",
		[]edit{{"store/fill.go", "f.values.verifyFetched(record.Value, &expected.Revision)", "expected.SecureHash, error(nil)"}},
		"replica/snapshot.TestCopyRefusesACorruptValueAndItsSourceFindsIt",
	},
}
