package main

func init() { mutations = append(mutations, patchMutations...) }

// patchMutations remove the rules that bound the removed text in patched values.
var patchMutations = []mutation{
	{"patches: keep a batch from before a purge's row whose origin it erases",
		[]edit{{"store/patches.go", " || purgeCursor != getPurgeCursor(previous.cluster.State)", ""}},
		"store.TestPurgeErasesTheOriginsOfPatchedValues"},
	{"patches: keep a batch from after a purge's row whose origin it erases",
		[]edit{{"store/patches.go", "oldestOriginVersion < purgeCursor || ", ""}},
		"store.TestPurgeErasesTheOriginsOfPatchedValues"},
	{"patches: use a purged origin",
		[]edit{{"store/deltas.go", "head.TrimCursor, head.GetPurgeCursor())", "head.TrimCursor)"}},
		"store.TestPurgeErasesTheOriginsOfPatchedValues"},
	{"patches: use an origin of any age",
		[]edit{{"store/deltas.go", "max(recentCursor, ", "max(0*recentCursor, "}},
		"store.TestOnlyARecentVersionIsAnOrigin"},
	{"patches: copy a value with its origin",
		[]edit{{"model/compression/value.go", "|| stored.isPlainBlock() {", "|| stored.isPlainBlock() || stored.IsPatched() {"}},
		"store.TestCopyOfAPatchedValueLacksItsOrigin"},
	{"patches: archive a value with its origin",
		[]edit{{"store/archive/deltas.go", "stored, err = f.saved.GetHead().Dictionaries.NormalizeValue(value)", "stored = value.Data"}},
		"store/archive.TestPatchedValueIsArchivedWithoutItsOrigin"},
}
