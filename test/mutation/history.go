package main

const (
	archiveFile          = "store/archive/archive.go"
	archiveRetentionFile = "store/archive/retention.go"
	serviceArchiveFile   = "serving/service/archive.go"
)

func init() { mutations = append(mutations, historyMutations...) }

// historyMutations removes each rule that keeps the archive complete, its changes from those who may not see them, and a revert exact.
var historyMutations = []mutation{
	{
		"history: trim changes that are not archived durably",
		[]edit{{archiveFile, "pinnedCursor := a.getDurableCursor()", "pinnedCursor := a.cursor"}},
		"store/archive.TestExpiredChangesOfAnUnfinishedFileSurviveACrash",
	},
	{
		"history: leave a file unfinished whose changes the store has trimmed",
		[]edit{{archiveFile, "if a.builder.AfterCursor < head.TrimCursor {", "if false {"}},
		"store/archive.TestChangesThatTheStoreTrimmedWithoutAPinSurviveACrash",
	},
	{
		"history: fail a whole page for one corrupt value",
		[]edit{{"store/archive/read.go", `r.hasAdvanced() && `, `!isDamage(err) && r.hasAdvanced() && `}},
		"store/archive.TestQueryCombinesArchivesWithDifferentCorruptValues",
	},
	{
		"history: keep changes that the store has lost",
		[]edit{{archiveLoadFile, "file.clusterID != getOriginID(file, recoveredHead), file.LastCursor > recoveredHead.Cursor", "false"}},
		"store/archive.TestChangesThatTheStoreHasLostAreNotKept",
	},
	{
		"history: refer to a replaced record of any age",
		[]edit{{archiveRetentionFile, " || head.Uptime-file.firstUptime > a.options.MaxAge/referenceDivisor", ""}},
		"store/archive.TestUndoRestoresARecordThatIsOlderThanTheArchive",
	},
	{
		"history: copy every value that one delete replaces",
		[]edit{{"store/archive/builder.go", "f.getCurrentSize()-f.transactionOffset >= f.copyLimit", "false"}},
		"store/archive.TestLargeDeleteDoesNotFillTheDisk",
	},
	{
		"history: keep purged changes in the store",
		[]edit{{"store/trim.go", "case base.position.Cursor < t.journal.getPurgeEnd():", "case false:"}},
		"store/archive.TestPurgeTrimsTheStoreDespiteALongRead",
	},
	{
		"history: list it without a read grant",
		[]edit{{serviceArchiveFile, "return view.checkRange(query.Keys)", "return nil"}},
		"serving/server.TestEveryAPIEnforcesPrefixPermissions",
	},
	{
		"history: replay it after the read grant is withdrawn",
		[]edit{{serviceArchiveFile, "w.checkAllowed(), ", ""}},
		"serving/service.TestReplayShowsNothingAfterItsReadGrantIsWithdrawn",
	},
	{
		"history: in a revert, overlook a key that is deleted meanwhile",
		[]edit{{"voter/sequencer/scan.go", " && s.condition.HoldsForKeyCount(keyCount)", ""}},
		"serving/native.TestRevertIsRefusedIfThePrefixChangesMeanwhile",
	},
	{
		"history: in a revert, count only the witnesses of a prefix",
		[]edit{{"voter/sequencer/scan.go", " || s.condition.KeyCount != nil && s.failing.Len() == 0", ""}},
		"voter/sequencer.TestDeferredTransactionSeesTheStateAtItsPosition",
	},
	{
		"history: in a revert, restore a temporary key as a permanent one",
		[]edit{{"store/archive/read.go", "case found.kind == kindLeasedPut:", "case false:"}},
		"store/archive.TestUndoTakesARecordWithALeaseAsAbsent",
	},
}
