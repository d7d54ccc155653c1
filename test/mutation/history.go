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
		[]edit{{archiveFile, "pinnedCursor = a.builder.afterCursor", "pinnedCursor = a.cursor"}},
		"store/archive.TestExpiredChangesOfAnUnfinishedFileSurviveACrash",
	},
	{
		"history: leave a file unfinished whose changes the store has trimmed",
		[]edit{{archiveFile, "if a.builder.afterCursor < head.TrimCursor {", "if false {"}},
		"store/archive.TestChangesThatTheStoreTrimmedWithoutAPinSurviveACrash",
	},
	{
		"history: publish a copied file whose gap a purge has removed",
		[]edit{{"store/archive/copy.go", "current.afterCursor != target.afterCursor || current.lastCursor < file.lastCursor || current.fileID != target.fileID", "current.fileID == 0 && false"}},
		"store/archive.TestPurgeDuringACopyRemovesItsFile",
	},
	{
		"history: fail a whole page for one corrupt value",
		[]edit{{"store/archive/read.go", `r.page.Next != (Position{})`, `false`}},
		"store/archive.TestQueryCombinesArchivesWithDifferentCorruptValues",
	},
	{
		"history: end a query with Since at a gap before the oldest file",
		[]edit{{"store/archive/read.go", `file.afterCursor <= max(r.startCursor, r.expiredCursor) && `, ``}},
		"store/archive.TestHistorySinceATimeReportsAGapAfterTheClockSteppedBack",
	},
	{
		"history: copy only from the first cursor",
		[]edit{{"store/archive/copy.go", `case target.isOldest:`, `case false:`}},
		"store/archive.TestNewVoterCopiesFromThePeersOldestChange",
	},
	{
		"history: take a failed source for absence in a copy",
		[]edit{{historyFetcherFile, `(!query.WithDetails ||`, `(true ||`}},
		"serving/history.TestCopyDoesNotTakeAFailedSourceForAbsence",
	},
	{
		"history: continue a copied file that replaced records have filled",
		[]edit{{"store/archive/copy.go", `if c.getCurrentSize() >= c.maxFileSize {`, `if false {`}},
		"store/archive.TestCopyLimitAppliesToEachTransaction",
	},
	{
		"history: count earlier transactions against the copy limit",
		[]edit{{"store/archive/copy.go", `copier.copyLimit += copier.maxFileSize`, `_ = copier.copyLimit`}},
		"store/archive.TestCopyLimitAppliesToEachTransaction",
	},
	{
		"history: lower the copy limit of a gap's last file ID",
		[]edit{{"store/archive/copy.go", `if target.isLastID {`, `if target.isLastID { copier.copyLimit -= copier.maxFileSize`}},
		"store/archive.TestCopyWithTheLastIDHasTheSameCopyLimit",
	},
	{
		"history: read the replaced records of all source files in one query",
		[]edit{{"store/archive/copy.go", ` && page.Details[i+1].Uptime == detail.Uptime`, ``}},
		"store/archive.TestMissingRecordDoesNotOmitThoseOfOtherFiles",
	},
	{
		"history: copy nothing that a cloned store has trimmed",
		[]edit{{"store/archive/archive.go", `if len(names) == 0 {`, `if false {`}},
		"store/archive.TestVoterWithAClonedStoreCopiesTheHistory",
	},
	{
		"history: skip changes that an unreachable voter may have",
		[]edit{{"store/archive/copy.go", `case isAbsenceConfirmed:`, `default:`}},
		"store/archive.TestCopyContinuesAfterThePeersRemoveTheStartOfItsGap",
	},
	{
		"history: report the changes of an unread file as absent",
		[]edit{{archiveFile, `unread: a.unread, `, ``}},
		"store/archive.TestUnreadFileIsNotReportedAsAbsent",
	},
	{
		"history: confirm the absence of only the first skipped change",
		[]edit{{"store/archive/copy.go", `errors.Is(absence, ErrNotArchivedByAnyVoter)`, `true`}},
		"store/archive.TestSkippedChangesAreCopiedAfterTheirSourceRecovers",
	},
	{
		"history: confirm the absence of only the last skipped change",
		[]edit{{"store/archive/copy.go", `errors.Is(err, ErrNotArchivedByAnyVoter)`, `true`}},
		"store/archive.TestSkippedChangesAreCopiedAfterTheirSourceRecovers",
	},
	{
		"history: leave no file ID for the first part of a split gap",
		[]edit{{"store/archive/copy.go", `target.fileID + minSplitIDCount`, `target.fileID`}},
		"store/archive.TestSkippedChangesAreCopiedAfterTheirSourceRecovers",
	},
	{
		"history: omit the first part of a new voter's split gap after a restart",
		[]edit{{archiveFile, `file.id == 1+minSplitIDCount`, `false`}},
		"store/archive.TestSplitGapBeforeTheOldestFileIsCopiedAfterARestart",
	},
	{
		"history: split a gap only at a start that the retention has removed",
		[]edit{{"store/archive/copy.go", `cursor += (target.lastCursor - cursor) / 2`, ``}},
		"store/archive.TestNewVoterCopiesAFullArchiveWhileAVoterIsUnresponsive",
	},
	{
		"history: copy no replaced record after a missing one",
		[]edit{{"store/archive/copy.go", `query.SkipsMissingRecords = true`, ``}},
		"store/archive.TestCopyOfMergedFilesHasTheRecordsAfterAMissingOne",
	},
	{
		"history: omit missing records from every undo",
		[]edit{{"store/archive/read.go", `!r.query.SkipsMissingRecords || `, ``}},
		"store/archive.TestCopyOfMergedFilesHasTheRecordsAfterAMissingOne",
	},
	{
		"history: take a corrupt oldest file for expired",
		[]edit{{"store/archive/archive.go", `a.startCursor = batch.Genesis.Cursor // The file's`, `_ = a.startCursor // The file's`}},
		"store/archive.TestCopyReplacesACorruptOldestFile",
	},
	{
		"history: leave no file ID for a gap after an unread file",
		[]edit{{archiveFile, `a.unread[len(a.unread)-1].id+reservedIDCount`, `0`}},
		"store/archive.TestGapAfterAnUnreadNewestFileIsCopied",
	},
	{
		"history: keep changes that the store has lost",
		[]edit{{archiveFile, "file.clusterID != recoveredHead.ClusterID, file.lastCursor > recoveredHead.Cursor, ", ""}},
		"store/archive.TestChangesThatTheStoreHasLostAreNotKept",
	},
	{
		"history: refer to a replaced record of any age",
		[]edit{{archiveRetentionFile, " || head.Uptime-file.firstUptime > a.options.MaxAge/referenceDivisor", ""}},
		"store/archive.TestUndoRestoresARecordThatIsOlderThanTheArchive",
	},
	{
		"history: copy every value that one delete replaces",
		[]edit{{"store/archive/builder.go", " || f.getCurrentSize() >= f.copyLimit", ""}},
		"store/archive.TestLargeDeleteDoesNotFillTheDisk",
	},
	{
		"history: keep the files before a purge",
		[]edit{{archiveRetentionFile, " && oldest.afterCursor >= purgeCursor", ""}},
		"store/archive.TestPurgeRemovesDeletedValuesButCompactionDoesNot",
	},
	{
		"history: keep purged changes in the store",
		[]edit{{"store/trim.go", "case base.position.Cursor < t.GetHead().GetPurgeCursor():", "case false:"}},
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
		[]edit{{"voter/sequencer/scan.go", " && s.condition.HoldsForKeyCount(s.passing.Len())", ""}},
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
