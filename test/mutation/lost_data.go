package main

func init() { mutations = append(mutations, lostDataMutations...) }

// lostDataMutations removes the rules by which a voter counts only for what its disk holds, and keeps what may be the last copy.
var lostDataMutations = []mutation{
	{
		"lost data: reopen a disk whose store files were removed",
		[]edit{{"voter/loops.go", "v.options.Store.ReplaceLostFiles(ctx)", "ctx.Err()"}},
		"voter.TestVoterWhoseFilesAreRemovedCopiesItsDataBeforeItsAdmission",
	},
	{
		"lost data: offer no batch to a conflicting log",
		[]edit{{"voter/consensus/extension.go", "index >= last.Index", "true"}},
		"voter/consensus.TestWitnessWithAConflictingLogBlocksNoColdStart",
	},
	{
		"lost data: forget a disk that has left the list of retired ones",
		[]edit{{identityFile, ", report.Disk != voter.Disk && s.predatesRetiredDisks(report)", ""}},
		"voter/consensus.TestDiskThatHasLeftTheListOfRetiredOnesFormsNoSecondCluster",
	},
	{
		"lost data: acknowledge before the mark is durably cleared",
		[]edit{{"voter/consensus/reporter.go", "r.state.LostData || r.disk.state.LostData", "r.state.LostData"}},
		"voter/consensus.TestVoterAcknowledgesOnlyOnceItsLostDataMarkIsDurablyCleared",
	},
	{
		"lost data: compare only the indexes of the store and the log",
		[]edit{{"voter/consensus/state.go", "head.Index <= recovered.Base.Index", "head.Index < recovered.Base.Index"}},
		"voter/consensus.TestVoterThatLosesItsRestoredStoreHasLostData",
	},
	{
		"lost data: ignore the proof in the resume record",
		[]edit{{"voter/consensus/machine.go", "m.resumeRecord.provesLoss(base)", "false"}},
		"voter/consensus.TestResumeRecordProvesThatAcknowledgedBatchesAreLost",
	},
	{
		"lost data: replace the resume record before the mark is durable",
		[]edit{{"voter/consensus/resume.go", "m.disk.state.Incarnation != m.state.Incarnation", "false"}},
		"voter/consensus.TestResumeRecordProvesThatAcknowledgedBatchesAreLost",
	},
	{
		"lost data: acknowledge the last frame",
		[]edit{{"voter/consensus/disk.go", "d.next, d.isProbeDue = DiskTask{}, false", "d.next, d.isProbeDue = DiskTask{}, false; if task.IsShipped { d.confirmedAfter = d.submitted }"}},
		"voter/consensus.TestFollowerAcknowledgesNoBatchOfItsLastFrame",
	},
	{
		"lost data: log a batch of a new format version that earlier releases take for damage",
		[]edit{{"voter/disk.go", "d.log.SetFormatVersion(d.loggedVersion)", "nil"}},
		"voter.TestPowerLossAtAnyStepOfAnUpgradeLeavesItsVersionWhereEarlierReleasesCheckIt",
	},
	{
		"lost data: clear the version of an unsaved upgrade that the log still has",
		[]edit{{"voter/disk.go", `Index < d.upgradeIndex`, `Index <= d.upgradeIndex`}},
		"voter.TestIdentityHasTheVersionOfAnUnsavedUpgradeOnlyWhileTheLogHasItsBatch",
	},
	{
		"lost data: keep the version of an unsaved upgrade after its truncation",
		[]edit{{"voter/disk.go", `min(d.loggedVersion, d.syncedVersion)`, `max(d.loggedVersion, d.syncedVersion)`}},
		"voter.TestIdentityHasTheVersionOfAnUnsavedUpgradeOnlyWhileTheLogHasItsBatch",
	},
	{
		"lost data: take a batch of a later release for damage",
		[]edit{{"voter/wal/payload.go", "errors.Is(err, wire.ErrUnsupported)", "errors.Is(err, wire.ErrUnsupported) && false"}},
		"voter/wal.TestLogOfALaterReleaseIsRefusedAndUnchanged",
	},
	{
		"lost data: take a truncated segment for the end of the log",
		[]edit{{"voter/wal/recovery.go", "!l.segments.hasAllocation(newest.next)", "false"}},
		"voter/wal.TestTruncatedOrMissingSegmentIsNeverTakenForTheEndOfTheLog",
	},
	{
		"lost data: count a voter that force-quorum left out",
		[]edit{{coldStartFile, " && !slices.Contains(excludedNames, voter.Name)", ""}},
		"voter/consensus.TestDiskThatAForcedQuorumRetiredHoldsNoColdStartWithTheAbsentVoter",
	},
	{
		"lost data: retire a disk with the help of a witness",
		[]edit{{coldStartFile, "isForced && !hasQuorum(voters, isIntactAndAvailable)", "false"}},
		"voter/consensus.TestColdStartRetiresNoDiskWithoutForce",
	},
	{
		"lost data: force a minority after a cold start without force",
		[]edit{{"voter/consensus/log.go", "!isExcludedSlot(voter) &&", "!voter.Incarnation.IsZero() &&"}},
		"voter/consensus.TestVoterThatAnUnforcedColdStartOmitsCountsInTheNextOne",
	},
	{
		"lost data: overwrite an unreadable block at once",
		[]edit{{"voter/wal/recovery.go", "len(damaged) > 0 && !discardsUnreadable", "false"}},
		"voter/wal.TestPassingReadErrorDestroysNothing",
	},
	{
		"lost data: replace an unreadable identity at once",
		[]edit{{"voter/wal/recovery.go", " && options.DiscardsUnreadable:", ":"}},
		"voter/wal.TestPassingReadErrorDestroysNothing",
	},
	{
		"lost data: take a log for redundant without a quorum",
		[]edit{{"voter/consensus/storage.go", " && m.freshness.isFresh(m.lastTick) && m.freshness.provenTime >", " && m.lastTick >"}},
		"voter/consensus.TestLogIsRedundantOnlyWhileTheOthersSaveWithoutIt",
	},
	{
		"lost data: let a follower's batch replace those of a later epoch",
		[]edit{{"voter/consensus/extension.go", "b.GetEpoch() > previous.Epoch && ", ""}},
		"voter/consensus.TestExtensionReplacesNoBatchOfALaterEpoch",
	},
	{
		"lost data: report an admission before its proof is durable",
		[]edit{{"voter/consensus/reporter.go", " && !r.lacksAdmissionProof()", ""}},
		"voter/consensus.TestExcludedVoterCountsInAColdStartOnceItIsAdmitted",
	},
	{
		"lost data: ignore the admission proof in recovery",
		[]edit{{"voter/consensus/log.go", "savedIndex = max(savedIndex, saved.Index)", ""}},
		"voter/consensus.TestExcludedVoterCountsInAColdStartOnceItIsAdmitted",
	},
	{
		"lost data: compare only the index of the admission proof",
		[]edit{{"voter/consensus/log.go", "l.containsPosition(saved)", "saved.Index <= l.getLastIndex()"}},
		"voter/consensus.TestAdmissionProofSavesNoOtherBatchAtItsIndex",
	},
	{
		"lost data: record an unsaved batch as the log's watermark",
		[]edit{{"voter/consensus/disk.go", "min(log.watermark.Index, d.confirmedAfter)", "d.confirmedAfter"}},
		"voter.TestVoterWithoutAMajorityAppliesOnlyTheSavedBatchesOfItsLogAfterAPowerLoss",
	},
	{
		"lost data: give a blank, full disk no disk ID",
		[]edit{{"voter/wal/recovery.go", "l.loss = lossBlank\n\t\treturn l.describeRecovery(nil), nil", "return Recovered{}, err"}},
		"voter.TestFullDiskWithoutALogBlocksNoColdStart",
	},
	{
		"lost data: ignore an epoch's second batch in recovery",
		[]edit{{"voter/consensus/log.go", "savedIndex = max(savedIndex, record.index)", ""}},
		"voter/consensus.TestQuorumCanBeForcedAgainAfterAPowerLoss",
	},
	{
		"lost data: take a later epoch's batch as proof in recovery",
		[]edit{{"voter/consensus/log.go", "next.Epoch == l.getBatch", "next.Epoch >= l.getBatch"}},
		"voter/consensus.TestRecoveryTakesOnlyAnEpochsSecondBatchAsProofOfItsFirst",
	},
	{
		"lost data: take any record with a later batch as saved in recovery",
		[]edit{{"voter/consensus/log.go", "found && record.EpochCause != nil", "found"}},
		"voter/consensus.TestRecoveryTakesOnlyAnEpochsSecondBatchAsProofOfItsFirst",
	},
	{
		"lost data: exclude in a cold start every slot that any record excludes",
		[]edit{
			{"voter/consensus/coldstart.go", "checkExcludedSlots() error {", "checkExcludedSlots() error {\nvar excludedNames []string"},
			{"voter/consensus/coldstart.go", "excludedNames := listNames(record.Voters, isExcludedSlot)", "excludedNames = append(excludedNames, listNames(record.Voters, isExcludedSlot)...)"},
		},
		"voter/consensus.TestIntactVotersNeedNoOperatorAfterForcedQuorumsThatLeftOutDifferentOnes",
	},
}
