package main

func init() { mutations = append(mutations, storeMutations...) }

// storeMutations removes each rule by which a store survives damaged and unreadable files.
var storeMutations = []mutation{
	{
		"store: do not verify the footers of values files",
		[]edit{{"store/damage.go", " || name.Kind == segment.KindValues && name.ID > s.checkpointID", ""}},
		"store.TestVerificationFindsCorruptFooterOfCopiedValues",
	},
	{
		"store: let a cached read cancel a repair",
		[]edit{{"store/values.go", "err == nil && source.isInFile()", "false"}},
		"store.TestReadThroughTheMappingDoesNotCancelARepair",
	},
	{
		"store: repair a value and keep its corrupt batch",
		[]edit{{"store/values.go", "if isDamage(readError) {", "if false {"}},
		"store.TestRecoveryNeedsNoFileWhoseDamageWasFound",
	},
	{
		"store: sync while recovery needs a damaged file",
		[]edit{{"store/maintain.go", "if m.isDamagePending() {", "if false {"}},
		"store.TestRecoveryNeedsNoFileWhoseDamageWasFound",
	},
	{
		"store: trim the history for a read error that passes",
		[]edit{{"store/suspect.go", "if err := m.writeProbeFile(); err != nil {", "if err := m.writeProbeFile(); false {"}},
		"store/archive.TestPassingReadErrorTrimsNoUnarchivedChange",
	},
	{
		"store: keep a corrupt checkpoint",
		[]edit{{"store/verify.go", "if s.checkpointID != 0 {", "if false {"}},
		"store.TestVerificationReplacesCorruptCheckpoint",
	},
	{
		"store: trust a voter's values without reading them",
		[]edit{{"store/recover.go", "if s.options.MayHoldLastCopy {", "if false {"}},
		"store.TestVoterVerifiesItsValuesInRecovery",
	},
	{
		"store: forget a corrupt value in a snapshot",
		[]edit{{"store/install.go", "if held.IsUnreadable {", "if false {"}},
		"store.TestSnapshotDoesNotHideCorruptValue",
	},
	{
		"store: remove files after a read error in recovery",
		[]edit{{"store/plan.go", "if p.unread.err != nil {", "if false {"}},
		"store.TestReadErrorInRecoveryRemovesNoFile",
	},
	{
		"store: remove history after a read error in recovery",
		[]edit{{"store/unread.go", "if err := s.planner.unread.err; err != nil {", "if err := s.planner.unread.err; false {"}},
		"store/archive.TestReadErrorInTheStoresRecoveryRemovesNoHistory",
	},
	{
		"store: remove a history file after a read error",
		[]edit{{archiveLoadFile, "if span.LastCursor > recoveredHead.Cursor {", "if true {"}},
		"store/archive.TestHistoryFileOutlivesAPassingReadError",
	},
	{
		"store: open the log after a read error in recovery",
		[]edit{{"voter/store_recovery.go", "if readErr == nil {", "if true {"}},
		"voter.TestDiskStaysClosedWhileTheStoreLacksDataOfAnUnreadFile",
	},
	{
		"store: return any valid batch of a log file",
		[]edit{{"store/journal.go", "if len(batches) > 0 {", "if false {"}},
		"store.TestBatchesOfAnotherStoreAreNeverReturned",
	},
	{
		"store: write to a directory that has replaced the data directory",
		[]edit{{"platform/vfs/directory_guard.go", "if !os.SameFile(", "if false && !os.SameFile("}},
		"platform/vfs.TestGuardRefusesEveryOperationInAReplacedDirectory",
	},
	{
		"store: remain the writer without the request IDs",
		[]edit{{"voter/consensus/handover.go", "case w.apply.lacksRequests:", "case false:"}},
		"voter/consensus.TestWriterWithoutRequestIDsHandsOverBeforeItsFirstWrite",
	},
	{
		"store: let a blank voter copy any voter's history",
		[]edit{{"voter/consensus/follower.go", " && p.report.ClusterID == clusterID", " && !clusterID.IsZero()"}},
		"voter/consensus.TestBlankVoterCatchesUpOnlyFromTheWritersCluster",
	},
	{
		"store: archive from a restored cursor that the cluster has not adopted",
		[]edit{{"store/archive/archive.go", "if head.Index == 0 && ", "if false && "}},
		"store/archive.TestVoterThatIsRestoredLateJoinsAtALowerCursor",
	},
	{
		"store: serve purged history after a restart",
		[]edit{{"store/trim.go", "record.isReplayed = true", ""}},
		"store.TestRestartDoesNotUndoAPurge",
	},
	{
		"store: keep history that refers to purged files",
		[]edit{{archiveRetentionFile, " || file.AfterCursor >= head.TrimCursor", ""}},
		"store/archive.TestChangesAfterAPurgeCanBeUndoneIfFilesEndedWhileItWasSaved",
	},
	{
		"store: trust the base of an unreadable log",
		[]edit{{"voter/store_recovery.go", " && !recovered.Damaged", ""}},
		"voter.TestUnreadableLogDoesNotReleaseTheStoresUnreadFiles",
	},
	{
		"store: flush only for a change of a key",
		[]edit{{"store/flush.go", " || len(b.GetEncodedStateChanges()) > 0", ""}},
		"store.TestChangeOfClusterStateIsFlushedWithoutChangeOfKey",
	},
}
