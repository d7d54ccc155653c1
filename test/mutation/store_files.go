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
}
