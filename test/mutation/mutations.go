package main

var mutations = []mutation{
	{
		"publish before the quorum",
		[]edit{{"voter/consensus/quorum.go", "2*count > len(voters)", "2*count+2 > len(voters)"}},
		"voter/consensus.TestMinorityPublishesNothing",
	},
	{
		"accept a quorum in one region",
		[]edit{{"voter/consensus/quorum.go", "len(voters) && spansRegions", "len(voters)"}},
		"voter/consensus.TestQuorumIndexMatchesExhaustiveSearch",
	},
	{
		"ship before the first sync",
		[]edit{{"voter/consensus/writer.go", "endIndex := n.disk.synced", "endIndex := n.log.getLastIndex()"}},
		"voter/consensus.TestBatchWhoseFirstSyncFailedIsNeverPublished",
	},
	{
		"acknowledge before the confirm record",
		[]edit{{"voter/consensus/watermark.go", "n.log.getPosition(n.disk.confirmed)", "n.log.getPosition(n.disk.synced)"}},
		"voter/consensus.TestWriterAcknowledgesOnlyAfterItsConfirmRecord",
	},
	{
		"write the writer's own batches as shipped",
		[]edit{{"voter/consensus/disk.go", "task.IsShipped = d.authored <= d.confirmedAfter", "task.IsShipped = true"}},
		"voter/consensus.TestBatchWhoseFirstSyncFailedIsNeverPublished",
	},
	{
		"carry on after a failed sync",
		[]edit{{"voter/consensus/disk.go", "n.Fail(err)", "_ = err"}},
		"voter/consensus.TestFailedVoterNeitherAcknowledgesNorUsesItsDisk",
	},
	{
		"count acknowledgements of any epoch",
		[]edit{{"voter/consensus/watermark.go", "report != nil && report.Epoch == last.Epoch", "report != nil"}},
		"voter/consensus.TestAcksOfLaterEpochDoNotPublishOwnBatch",
	},
	{
		"count copies of an earlier epoch's batch",
		[]edit{
			{"voter/consensus/watermark.go", "|| confirmed.Epoch != n.state.Epoch", ""},
			{"voter/consensus/watermark.go", "position, found := n.log.getPosition(index)", "_, found := n.log.getPosition(index)"},
			{"voter/consensus/watermark.go", "&& position.Epoch == last.Epoch", ""},
		},
		"voter/consensus.TestBatchOfEarlierEpochIsNotSavedByCountingCopies",
	},
	{
		"adopt the writer's watermark without a matching log",
		[]edit{{"voter/consensus/watermark.go", "Watermark.Index, n.following.matched)", "Watermark.Index, n.log.getLastIndex())"}},
		"voter/consensus.TestWatermarkNeverCoversDivergentTail",
	},
	{
		"accept batches from an old epoch",
		[]edit{{"voter/consensus/follower.go", "message.Epoch != n.state.Epoch ||", ""}},
		"voter/consensus.TestResumedWriterGetsNothingAccepted",
	},
	{
		"vote twice in an epoch",
		[]edit{{"voter/consensus/election.go", "n.state.Vote.IsZero() &&", ""}},
		"voter/consensus.TestVoterVotesOncePerEpoch",
	},
	{
		"report a vote before it is durable",
		[]edit{{"voter/consensus/peer.go", "report.Vote = n.getDurableVote()", "report.Vote = n.state.Vote"}},
		"voter/consensus.TestVoteIsReportedOnlyWhenDurable",
	},
	{
		"vote for a less advanced log",
		[]edit{{"voter/consensus/election.go", "comparePositions(last, voter.Last) >= 0", "true"}},
		"voter/consensus.TestCandidateWithoutSavedBatchLoses",
	},
	{
		"leave syncing batches out of the vote",
		[]edit{{"voter/consensus/peer.go", "	report.Health = Health{", "	report.Last, _ = n.log.getPosition(n.disk.synced)\n	report.Health = Health{"}},
		"voter/consensus.TestBatchThatIsStillSyncingCountsInElections",
	},
	{
		"vote before admission",
		[]edit{
			{"voter/consensus/quorum.go", "p.report.Incarnation == voter.Incarnation && p.report.Admitted &&", ""},
			{"voter/consensus/election.go", "voter.Failed || !voter.Admitted && !isColdStart", "voter.Failed"},
		},
		"voter/consensus.TestOldDiskDoesNotVote",
	},
	{
		"take part before the admission is saved",
		[]edit{{"voter/consensus/admission.go", "record.isColdStart() && n.isNamedBy(record)", "n.isNamedBy(record)"}},
		"voter/consensus.TestIncarnationCountsOnlyAfterItsAdmissionIsSaved",
	},
	{
		"append two admissions at once",
		[]edit{
			{"voter/consensus/admission.go", "|| current.index > n.log.watermark.Index", ""},
			{"voter/consensus/admission.go", "report.Watermark.Index >= current.index && (report.Durable.Index > 0 || report.Disk == 0)", "true"},
		},
		"voter/consensus.TestWriterAppendsOneAdmissionAtATime",
	},
	{
		"reuse an incarnation after a restart",
		[]edit{{"voter/voter.go", "batch.Incarnation(newRandomID())", "batch.Incarnation{v.options.Config.Name[0]}"}},
		"voter.TestRestoredVoterIsNotAdmitted",
	},
	{
		"hold a cold start with a bare majority",
		[]edit{{"voter/consensus/coldstart.go", "return n.isPresent(p) && p.report.ForcesQuorum", "return true"}},
		"voter/consensus.TestOldDiskDoesNotVote",
	},
	{
		"hold a cold start in one round",
		[]edit{{"voter/consensus/coldstart.go", "report.Incarnation != participant.Incarnation ||", ""}},
		"voter/consensus.TestColdStartRejectsVoteOfVoterThatRestartedDuringIt",
	},
	{
		"ignore the lost-data mark",
		[]edit{{"voter/consensus/peer.go", "!n.state.LostData &&", ""}},
		"voter/consensus.TestColdStartRefusesIfMajorityHasLostData",
	},
	{
		"take a blank disk for a formatted one",
		[]edit{{"voter/disk.go", "state.LostData || !isValid || recovered.Blank || recovered.Damaged", "state.LostData && isValid"}},
		"voter.TestBlankAndDamagedDisksAreMarkedUntilFormatted",
	},
	{
		"ignore the saved batches of voters that are not members",
		[]edit{{"voter/consensus/election.go", "p.hasSavedAfter(last)", "false"}},
		"voter/consensus.TestReplacedVotersFormNoSecondClusterWithinReachOfTheFirst",
	},
	{
		"identify a voter by its name alone",
		[]edit{{"voter/disk.go", "Disk: log.GetDiskID(), ", ""}},
		"testing/sim.TestSeeds",
	},
	{
		"let a retired disk take part in a cold start",
		[]edit{{"voter/consensus/identity.go", "case n.log.getLatestRecord().IsRetired(report.Disk):", "case false:"}},
		"voter/consensus.TestOldMachinesAndRestoredVoterFormNoSecondCluster",
	},
	{
		"take an older copy of a disk for intact",
		[]edit{{"voter/consensus/identity.go", " && !report.Last.GetID().IsBefore(voter.Durable)", ""}},
		"voter/consensus.TestOldMachinesOfMovedVotersFormNoSecondCluster",
	},
	{
		"admit a second process beside the admitted one",
		[]edit{{"voter/consensus/identity.go", "return offered <= current", "return false"}},
		"voter/consensus.TestSecondProcessWaitsWhileTheAdmittedOneIsPresent",
	},
	{
		"count the incarnations of a cold start before all have its record",
		[]edit{{"voter/consensus/quorum.go", "voter.AdmissionIndex > n.log.watermark.Index", "false"}},
		"voter/consensus.TestColdStartWithCloneLeavesOneQuorum",
	},
	{
		"recover batches that no confirm record covers",
		[]edit{
			{
				"voter/wal/recovery.go", "missingIndex := confirmed.Index",
				"if tail, _ := frames[0].readPayload(); len(tail) > 0 { confirmed = tail[len(tail)-1].GetPosition() }\nmissingIndex := confirmed.Index",
			},
		},
		"voter/wal.TestBatchWhoseSyncFailedIsNeverRecovered",
	},
	{
		"retry a failed sync",
		[]edit{{"voter/wal/wal.go", "if l.failure != nil {", "if false {"}},
		"voter/wal.TestFailedSyncIsNeverRetried",
	},
	{
		"trust a recovered confirm record to be durable",
		[]edit{{"voter/wal/recovery.go", "return append(batches, shipped...), l.finishRecovery(shipped, true)", "return append(batches, shipped...), nil"}},
		"voter/wal.TestRecoveryFromUnsyncedConfirmRecordLeavesNoHole",
	},
	{
		"skip the directory sync of a new segment",
		[]edit{{"voter/wal/segment.go", "return p.fs.SyncDirectory(p.directory)", "return nil"}},
		"voter/wal.TestCrashAtEveryCallKeepsExactlyTheConfirmedContent",
	},
	{
		"take corruption for a torn tail",
		[]edit{{"voter/wal/recovery.go", "l.loss = lossDamaged\n\t\tl.segments.discardAfter(0)", "l.segments.discardAfter(0)"}},
		"voter/wal.TestCorruptSectorIsNeverTakenForTornTail",
	},
	{
		"accept a frame header without the salt",
		[]edit{{"voter/wal/frame.go", "headerSize], salt)\n}", "headerSize], 0)\n}"}},
		"voter/wal.TestValueCannotForgeHeader",
	},
	{
		"trim the log past the store's durable index",
		[]edit{{"voter/consensus/disk.go", "min(d.trimIndex, d.confirmedAfter)", "d.confirmedAfter"}},
		"testing/sim.TestSeeds",
	},
	{
		"refuse writes that were already shipped",
		[]edit{{"voter/consensus/disk.go", "max(n.disk.synced, n.writing.startIndex-1)", "max(n.disk.confirmed, n.log.watermark.Index, n.writing.startIndex-1)"}},
		"testing/sim.TestSeeds",
	},
	{
		"order a resent write again",
		[]edit{{"voter/sequencer/duplicates.go", "return isNew", "return isNew || true"}},
		"testing/sim.TestSeeds",
	},
	{
		"refuse a retried request without closing its ID",
		[]edit{{"serving/forward/request.go", "return r.ID == \"\" || r.IsFirstAttempt", "return true"}},
		"testing/sim.TestSeeds",
	},
	{
		"order a write of another epoch",
		[]edit{{"voter/sequencer/sequencer.go", "if request.Epoch != s.epoch {", "if false {"}},
		"voter/sequencer.TestForwardedWriteIsOrderedOnceAndOnlyInItsEpoch",
	},
	{
		"resend a retried write after its writer failed",
		[]edit{{"serving/forward/session.go", "pending.write = newCloseRequest(pending.write)", ""}},
		"serving/forward.TestRefusedRetryClosesTheIDForAWaitingAttempt",
	},
	{
		"serve before the first barrier",
		[]edit{{"serving/service/service.go", "if s.barriers.hasPassed() || s.options.ServeStale && s.getClusterID() != \"\" {", "if s.getClusterID() != \"\" {"}},
		"serving/service.TestNodeAnswersOnlyAfterABarrier",
	},
	{
		"let a watch skip what a snapshot skipped",
		[]edit{{"serving/service/dispatcher.go", "watch.markPending(skipped)", "watch.onReady()"}},
		"serving/service.TestWatchReportsChangesThatASnapshotSkipped",
	},
	{
		"count the head of a stale upstream as current",
		[]edit{{"replica/liveness/monitor.go", `reached.StaleReason == ""`, "true"}},
		"replica/liveness.TestHeadOfStaleUpstreamEarnsNoLiveness",
	},
	{
		"stay live while batches arrive, whatever the lag",
		[]edit{{"replica/liveness/monitor.go", "m.pending[0].HeadIndex <= appliedIndex", "appliedIndex > 0"}},
		"replica/liveness.TestSchedule10GrowingLagMakesReplicaStale",
	},
	{
		"compare with a voter only when it has reached the replica's head",
		[]edit{{"replica/audit.go", "saved = voter.Head", "saved = nil"}},
		"replica.TestEveryHolderOfAnUnsavedBatchStops",
	},
	{
		"accept a backup parent below the parent",
		[]edit{{"replica/tree/child.go", " && !isInSubtree(status, s.primary.peer.Address)", ""}},
		"testing/sim.TestTree",
	},
	{
		"keep following after a mismatch",
		[]edit{{"replica/node.go", "if store.IsMismatch(err) {", "if store.IsMismatch(err) && err == nil {"}},
		"replica.TestReplicaStopsOnMismatch",
	},
	{
		"read a snapshot at the moving head",
		[]edit{{"store/export.go", "&e.remainingKeys, e.cut.position.Cursor,", "&e.remainingKeys, e.state.GetHead().Cursor,"}},
		"store.TestSnapshotPlusTailEqualsReplayAtEveryCut",
	},
	{
		"remove segments before their checkpoint is durable",
		[]edit{{"store/checkpoint.go", "err := p.directory.Sync();", "err := error(nil);"}},
		"store.TestPowerLossAtEveryDiskOperation",
	},
}
