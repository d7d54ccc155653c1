package main

const (
	archiveLoadFile    = "store/archive/load.go"
	archiveCopyFile    = "store/archive/copy.go"
	archiveCopyOneFile = "store/archive/copy_file.go"
)

func init() { mutations = append(mutations, historyFileMutations...) }

// historyFileMutations removes each rule that makes the voters' files hold every saved change, and no purged one.
var historyFileMutations = []mutation{
	{
		"history: leave a file unfinished that another voter needs",
		[]edit{{archiveFile, " || a.builder.containsCursor(a.requestedCursor.Load())", ""}},
		"store/archive.TestSourceFinishesItsNewestFileForAVoterThatLacksItsChanges",
	},
	{
		"history: take a silent voter for one without history",
		[]edit{{"store/archive/completeness.go", "len(listings) > 0 && a.silentSourceCount == 0", "len(listings) > 0"}},
		"store/archive.TestRandomCopiesLoseNoChangeThatAVoterHad",
	},
	{
		"history: retire an archive that no other covers",
		[]edit{{"voter/consensus/retirement.go", "isLeaving(voter) && s.hasUniqueHistory(voter, isLeaving)", "false"}},
		"voter/consensus.TestRemovalWaitsUntilOneNewVoterHasSpaceForTheHistory",
	},
	{
		"history: take the last report of a stopped voter for its archive",
		[]edit{{"model/coverage/summary.go", "!isStale && ", ""}},
		"store/archive.TestRandomRetirementsLoseNoChangeWithinTheLimits",
	},
	{
		"history: let a damaged file cover another before their merge",
		[]edit{{"model/coverage/summary.go", "other.Irreparable...", "other.Damaged..."}},
		"store/archive.TestDamagedFileCoversAnotherOnlyAfterTheirMerge",
	},
	{
		"history: give up the history of running voters with that of a stopped one",
		[]edit{{"voter/consensus/retirement.go", "!hasSilentVoter || isSilent(voter)", "hasSilentVoter || true"}},
		"voter/consensus.TestAbandonsHistoryGivesUpOnlyThatOfAStoppedVoterBesideRunningOnes",
	},
	{
		"history: let the retained batches take the store's reserve",
		[]edit{{"store/disk_reserve.go", "return s.checkExcessHistory()", "return nil"}},
		"store.TestStoreRecoversAfterHistoryThatCannotBeTrimmedYetFillsItsDisk",
	},
	{
		"history: apply batches faster than the store frees their space",
		[]edit{{"store/disk_reserve.go", "measureReserveDeficit(maxReservedShareSize) > 0", "measureReserveDeficit(maxReservedShareSize) > math.MaxInt64-1"}},
		"store.TestStoreRecoversAfterMaintenanceFallsBehind",
	},
	{
		"history: compare full archives by their cursors",
		[]edit{{"model/coverage/summary.go", "run.NewerSize >= s.MaxSize", "false"}},
		"store/archive.TestEqualArchivesCoverEachOtherWhileTheyDropFiles",
	},
	{
		"history: require the expired changes of a voter that is down",
		[]edit{{"model/coverage/summary.go", "witness.MaxAge >= s.MaxAge", "false"}},
		"store/archive.TestArchiveCoversTheLastReportOfAnEqualOneWhoseChangesHaveExpired",
	},
	{
		"history: forget at a restart that the disk is new",
		[]edit{{archiveLoadFile, "a.isNew = a.savedMarker.isNew", ""}},
		"store/archive.TestNewDiskThatIsTooSmallKeepsTheCopyPending",
	},
	{
		"history: remark on every file that does not fit",
		[]edit{{"store/archive/stats.go", "HasUnfitOffer: current.isDiskTooSmall()", "HasUnfitOffer: current.hasUnfitOffer"}},
		"store/archive.TestEqualArchivesCoverEachOtherWhileTheyDropFiles",
	},
	{
		"history: take an empty listing for an empty archive",
		[]edit{{"store/archive/completeness.go", "listing.Pending.LastCursor == 0 || ", ""}},
		"store/archive.TestRandomCopiesLoseNoChangeThatAVoterHad",
	},
	{
		"history: report no pending copy until it ends",
		[]edit{{archiveCopyFile, "a.beginCopies(requested, listings, offered)", ""}},
		"store/archive.TestChangesThatNoVoterHadArePendingDuringTheirCopy",
	},
	{
		"history: give the throttle no backlog",
		[]edit{{"voter/core.go", "if c.getArchiveBacklog != nil {", "if false {"}},
		"voter.TestWriteWaitsUntilTheArchivesCatchUp",
	},
	{
		"history: trim a large delete before it is archived",
		[]edit{{"store/archive_pin.go", " - (end.totalDeletes - start.totalDeletes)", ""}},
		"store/archive.TestBacklogCountsPutsButOnlyTheBytesOfDeletes",
	},
	{
		"history: call a watch live that replays an archive",
		[]edit{{serviceArchiveFile, "w.markIfBehind(&page.Update, kv.StalledReplayReason)", ""}},
		"serving/service.TestWatchIsStaleWhileItReplaysAnArchiveThatAnswersAtOnce",
	},
	{
		"history: call a watch live that is behind its store",
		[]edit{{"serving/service/watch.go", "watch.markIfBehind(&update, kv.LaggingWatchReason)", ""}},
		"serving/service.TestWatchIsStaleWhileItIsBehindItsNodesStore",
	},
	{
		"history: keep the files before a purge",
		[]edit{{archiveRetentionFile, "return file.AfterCursor < purgeCursor", "return false"}},
		"store/archive.TestPurgeRemovesDeletedValuesButCompactionDoesNot",
	},
	{
		"history: ignore a purge at the start",
		[]edit{{archiveRetentionFile, "isNewPurge || slices.ContainsFunc(a.files, isPurged)", "isNewPurge"}},
		"store/archive.TestPurgeThatPrecededACrashRemovesFilesAtTheStart",
	},
	{
		"history: install a copy that a purge has overtaken",
		[]edit{{archiveCopyOneFile, "a.options.Store.GetHead().GetPurgeCursor() != purgeCursor", "false"}},
		"store/archive.TestPurgeDuringACopyRemovesItsFile",
	},
	{
		"history: copy from a voter that has not applied the purge",
		[]edit{{archiveCopyFile, " || listing.PurgeCursor < head.GetPurgeCursor()", ""}},
		"store/archive.TestNothingIsCopiedFromAVoterThatHasNotAppliedThePurge",
	},
	{
		"history: copy the oldest file first",
		[]edit{{archiveCopyFile, " || cursor < selectedCursor", " || cursor < selectedCursor && false"}},
		"store/archive.TestCopyTakesTheNewestFileFirstAndResumesAfterARestart",
	},
	{
		"history: copy a file that the retention removes",
		[]edit{{archiveRetentionFile, "size <= maxSize && ", "size > 0 && "}},
		"store/archive.TestFileThatTheRetentionWouldRemoveIsNotCopied",
	},
	{
		"history: remove a damaged file that nothing replaces",
		[]edit{{archiveCopyFile, " && a.isCoveredByOthers(file)", ""}},
		"store/archive.TestDamagedFileStaysUntilAWholeOneCoversIt",
	},
	{
		"history: take a file without a replaced value for whole",
		[]edit{{"store/archive/summary.go", "s.missingRecordCount == 0 && ", ""}},
		"store/archive.TestFileThatLacksAReplacedValueIsCopiedAgain",
	},
	{
		"history: take a corrupt copy for whole",
		[]edit{{archiveCopyOneFile, "file.isDamaged.Store(len(corrupt) > 0)", ""}},
		"store/archive.TestCopyOfTheOnlyFileKeepsItsIntactChangesAndReportsTheDamage",
	},
	{
		"history: replace a damaged file with another damaged one",
		[]edit{{archiveCopyOneFile, "needed = corrupt", "_ = corrupt"}},
		"store/archive.TestFilesWithDifferentCorruptValuesRepairEachOther",
	},
	{
		"history: count earlier transactions against the copy limit",
		[]edit{{"store/archive/builder.go", "f.getCurrentSize()-f.transactionOffset", "f.getCurrentSize()"}},
		"store/archive.TestCopyLimitAppliesToEachTransaction",
	},
	{
		"history: forget a gap before the oldest file at a restart",
		[]edit{{archiveLoadFile, "a.startCursor = min(a.savedMarker.startCursor, recoveredHead.Cursor)", ""}},
		"store/archive.TestGapOnEveryVoterIsReportedUntilAVoterFillsIt",
	},
	{
		"history: report the changes of an unread file as absent",
		[]edit{{"store/archive/read.go", "if unread.containsCursor(cursor) {", "if false {"}},
		"store/archive.TestUnreadFileIsNotReportedAsAbsent",
	},
	{
		"history: let the highest change time step back",
		[]edit{{"model/batch/cluster.go", "max(c.MaxChangeTime, b.GetTime().UnixNano())", "b.GetTime().UnixNano()"}},
		"model/batch.TestMaxChangeTimeIgnoresHeartbeatsAndNeverStepsBack",
	},
	{
		"history: end a query with Since before a removed change that matches",
		[]edit{{"store/archive/read.go", " && DecodeTime(maxTime).Before(r.query.Since)", ""}},
		"store/archive.TestHistorySinceATimeReportsRemovedChangesAfterTheClockSteppedBack",
	},
	{
		"history: call a change trimmed that an unreachable voter may have",
		[]edit{{historyFetcherFile, "case isInGap && len(failures) > 0:", "case false:"}},
		"serving/history.TestFetcherFindsTheVoterThatHasThePage",
	},
	{
		"history: order writes faster than the voters archive them",
		[]edit{{flowControlFile, "f.throttle.recordOrdered(lane, submission.Size)", "_ = lane"}},
		"voter.TestWriterSettlesAtTheRateOfTheArchives",
	},
	{
		"history: send a barrier behind throttled writes",
		[]edit{{"serving/forward/streams.go", "case pending.write.IsControl() &&", "case false &&"}},
		"voter.TestBarrierAndLeaseCallPassTheWritesThatTheArchivesHoldBack",
	},
	{
		"history: throttle barriers and lease calls",
		[]edit{{flowControlFile, "case submission.IsControl():", "case false:"}},
		"voter.TestControlRequestsPassTheThrottleAndTakeTurnsWithWrites",
	},
	{
		"history: count a failed archive as one without a backlog",
		[]edit{{"serving/history/backlog.go", " && listing.IsArchiving", ""}},
		"serving/history.TestBacklogIsThatOfHalfOfTheWorkingArchives",
	},
}
