package main

var offerUnsynced = edit{"voter/consensus/extension.go", " && s.disk.authored <= s.disk.synced", ""}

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
		[]edit{{"voter/consensus/shipping.go", "endIndex := w.disk.synced", "endIndex := w.log.getLastIndex()"}},
		"voter/consensus.TestBatchWhoseFirstSyncFailedIsNeverPublished",
	},
	{
		"acknowledge before the confirm record",
		[]edit{{"voter/consensus/reporter.go", "r.log.getPosition(r.disk.confirmed)", "r.log.getPosition(r.disk.synced)"}},
		"voter/consensus.TestWriterAcknowledgesOnlyAfterItsConfirmRecord",
	},
	{
		"write the writer's own batches as shipped",
		[]edit{{"voter/consensus/disk.go", "task.IsShipped = d.authored <= d.confirmedAfter", "task.IsShipped = true"}},
		"voter/consensus.TestBatchWhoseFirstSyncFailedIsNeverPublished",
	},
	{
		"carry on after a failed sync",
		[]edit{{"voter/consensus/storage.go", "if err != nil {\n\t\tm.Fail(err)", "if false {\nm.Fail(err)"}},
		"voter/consensus.TestFailedVoterNeitherAcknowledgesNorUsesItsDisk",
	},
	{
		"count acknowledgements of any epoch",
		[]edit{{"voter/consensus/watermark.go", "report != nil && report.Epoch == last.Epoch", "report != nil"}, {"voter/consensus/watermark.go", "p == s.self || report.LacksHashes", "true"}},
		"voter/consensus.TestAcksOfLaterEpochDoNotPublishOwnBatch",
	},
	{
		"count copies of an earlier epoch's batch",
		[]edit{
			{"voter/consensus/reporter.go", "|| confirmed.Epoch != r.state.Epoch", ""},
			{"voter/consensus/watermark.go", "position, found := s.log.getPosition(index)", "_, found := s.log.getPosition(index)"},
			{"voter/consensus/watermark.go", "&& position.Epoch == last.Epoch", ""},
		},
		"voter/consensus.TestBatchOfEarlierEpochIsNotSavedByCountingCopies",
	},
	{
		"adopt the writer's watermark without a matching log",
		[]edit{{"voter/consensus/watermark.go", "Watermark.Index, matched)", "Watermark.Index, s.log.getLastIndex())"}, {"voter/consensus/watermark.go", " && writer.report.LacksHashes", ""}},
		"voter/consensus.TestWatermarkNeverCoversDivergentTail",
	},
	{
		"accept batches from an old epoch",
		[]edit{{"voter/consensus/machine.go", "case message.Epoch == m.state.Epoch:", "default:"}},
		"voter/consensus.TestResumedWriterGetsNothingAccepted",
	},
	{
		"vote twice in an epoch",
		[]edit{{"voter/consensus/follower.go", "f.state.Vote.IsZero() &&", ""}},
		"voter/consensus.TestVoterVotesOncePerEpoch",
	},
	{
		"report a vote before it is durable",
		[]edit{{"voter/consensus/reporter.go", "m.follower.getReportedVote()", "m.state.Vote"}},
		"voter/consensus.TestVoteIsReportedOnlyWhenDurable",
	},
	{
		"vote for a less advanced log",
		[]edit{{"voter/consensus/quorum.go", "comparePositions(last, voter.Last) >= 0", "true"}},
		"voter/consensus.TestCandidateWithoutSavedBatchLoses",
	},
	{
		"leave syncing batches out of the vote",
		[]edit{{"voter/consensus/reporter.go", "report.Health =", "report.Last, _ = m.log.getPosition(m.disk.synced)\nreport.Health ="}, {"voter/consensus/candidate.go", "c.peers.wouldVote(&p.report, c.log.getLast(), c.coldStart != nil)\n}", "true\n}"}},
		"voter/consensus.TestBatchThatIsStillSyncingCountsInElections",
	},
	{
		"vote before admission",
		[]edit{
			{"voter/consensus/quorum.go", "p.report.Incarnation == voter.Incarnation && p.report.Admitted &&", ""},
			{"voter/consensus/quorum.go", "voter.Failed || !voter.Admitted", "voter.Failed"},
		},
		"voter/consensus.TestOldDiskDoesNotVote",
	},
	{
		"take part before the admission is saved",
		[]edit{{"voter/consensus/log.go", "record.isColdStart() && ", ""}},
		"voter/consensus.TestIncarnationCountsOnlyAfterItsAdmissionIsSaved",
	},
	{
		"append two admissions at once",
		[]edit{
			{"voter/consensus/membership.go", "current.index > w.log.watermark.Index", "false"},
			{"voter/consensus/writer.go", "len(w.log.records) > 2", "false"},
			{"voter/consensus/membership.go", "report.Watermark.Index >= current.index && report.Durable.Index > 0", "true"},
		},
		"voter/consensus.TestWriterAppendsOneAdmissionAtATime",
	},
	{
		"reuse an incarnation after a restart",
		[]edit{{"voter/voter.go", "Incarnation: newRandomID()", "Incarnation: batch.Incarnation{v.options.Config.Name[0]}"}},
		"voter.TestRestoredVoterIsNotAdmitted",
	},
	{
		"hold a cold start with a bare majority",
		[]edit{{"voter/consensus/coldstart.go", "return v.peers.isPresent(p) && p.report.ForcesQuorum", "return true"}},
		"voter/consensus.TestOldDiskDoesNotVote",
	},
	{
		"hold a cold start in one round",
		[]edit{{"voter/consensus/candidate.go", "newParticipant(&p.report) != expected ||", ""}},
		"voter/consensus.TestColdStartRejectsVoteOfVoterThatRestartedDuringIt",
	},
	{
		"ignore the lost-data mark",
		[]edit{{"voter/consensus/reporter.go", "!r.state.LostData &&", ""}},
		"voter/consensus.TestColdStartRefusesIfMajorityHasLostData",
	},
	{
		"take a blank disk for a formatted one",
		[]edit{{"voter/disk.go", "state.LostData || !isValid || recovered.Blank || recovered.Damaged", "state.LostData && isValid"}},
		"voter.TestBlankAndDamagedDisksAreMarkedUntilFormatted",
	},
	{
		"ignore the saved batches of voters that are not members",
		[]edit{{"voter/consensus/quorum.go", "p.hasSavedAfter(last)", "false"}},
		"voter/consensus.TestReplacedVotersFormNoSecondClusterWithinReachOfTheFirst",
	},
	{
		"identify a voter by its name alone",
		[]edit{{"voter/disk.go", "Disk: recovered.Disk, ", ""}},
		"testing/sim.TestSeeds",
	},
	{
		"let a retired disk take part in a cold start",
		[]edit{{"voter/consensus/identity.go", "case s.log.getLatestRecord().IsRetired(report.Disk),", "case false,"}},
		"voter/consensus.TestOldMachinesAndRestoredVoterFormNoSecondCluster",
	},
	{
		"take an older copy of a disk for intact",
		[]edit{{"voter/consensus/identity.go", " && !report.Last.GetID().IsBefore(voter.Durable)", ""}},
		"voter/consensus.TestOldMachinesOfMovedVotersFormNoSecondCluster",
	},
	{
		"admit a second process beside the admitted one",
		[]edit{{"voter/consensus/identity.go", "p.report.Last)) <= 0", "p.report.Last)) < -1"}},
		"voter/consensus.TestSecondProcessWaitsWhileTheAdmittedOneIsPresent",
	},
	{
		"count the incarnations of a cold start before all have its record",
		[]edit{{"voter/consensus/quorum.go", "voter.AdmissionIndex > s.log.watermark.Index", "false"}},
		"voter/consensus.TestColdStartWithCloneLeavesOneQuorum",
	},
	{
		"resume on a disk that lacks an acknowledged batch",
		[]edit{{"voter/consensus/resume.go", " && hasConfirmed", " && (hasConfirmed || true)"}},
		"voter/consensus.TestAnyDoubtStartsANewIncarnation",
	},
	{
		"resume on a log of the right length but another hash",
		[]edit{{"voter/consensus/resume.go", "s.log.containsPosition(r.Confirmed)", "r.Confirmed.Index <= s.log.getLastIndex()"}},
		"voter/consensus.TestAnyDoubtStartsANewIncarnation",
	},
	{
		"resume on a damaged disk",
		[]edit{{"voter/consensus/resume.go", " && !s.state.LostData", ""}},
		"voter/consensus.TestAnyDoubtStartsANewIncarnation",
	},
	{
		"resume after another incarnation has used the disk",
		[]edit{{"voter/consensus/resume.go", " && r.Incarnation == s.state.Incarnation", ""}},
		"voter/consensus.TestAnyDoubtStartsANewIncarnation",
	},
	{
		"resume in the epoch of the disk",
		[]edit{{"voter/consensus/resume.go", "m.observeEpoch(record.Epoch)", ""}},
		"voter/consensus.TestResumedWriterNeverWritesInItsOldEpoch",
	},
	{
		"resume without the vote",
		[]edit{{"voter/consensus/resume.go", "m.state.Vote = record.Vote", ""}},
		"voter/consensus.TestResumedVoterKeepsTheVoteThatItsDiskHasLost",
	},
	{
		"resume without the watermark",
		[]edit{{"voter/consensus/resume.go", "m.log.advanceWatermark(record.Watermark.Index)", ""}},
		"voter/consensus.TestResumedVoterKnowsAnAdmissionThatItsStoreHasLost",
	},
	{
		"resume with timestamps that restart",
		[]edit{{"voter/consensus/resume.go", "m.reporter.continueAfter(record.Timestamp)", ""}},
		"testing/sim.TestSeeds",
	},
	{
		"resume, and date a proof by the previous process's clock",
		[]edit{{"voter/consensus/reporter.go", " && echo.Timestamp > r.resumedTimestamp", ""}},
		"voter/consensus.TestResumedVoterTakesNoEchoOfItsPreviousProcessAsProof",
	},
	{
		"resume after a vote as witness",
		[]edit{{"voter/consensus/resume.go", "m.follower.witnessEpoch != 0", "false"}},
		"voter/consensus.TestWitnessDoesNotResumeItsIncarnation",
	},
	{
		"resume from a record of another boot",
		[]edit{{"voter/resume_file.go", "HashSeed(fields, f.seed)", "Hash(fields)"}, {"voter/resume_file.go", "HashSeed(data, f.seed)", "Hash(data)"}},
		"voter.TestResumeRecordOutlivesTheProcessButNotTheBootOrDamage",
	},
	{
		"resume in two processes at once",
		[]edit{{"platform/vfs/lock.go", "unix.LOCK_EX", "unix.LOCK_SH"}},
		"voter.TestResumeFileIsExclusiveAndPrivate",
	},
	{
		"ignore the log of a witness",
		[]edit{{"voter/consensus/quorum.go", "isColdStart && !voter.Intact ||", "isColdStart && (!voter.Intact || voter.Failed) ||"}},
		"voter/consensus.TestColdStartWithFullDiskKeepsTheBatchThatOnlyItHolds",
	},
	{
		"accept a witness that cannot read its log",
		[]edit{{"voter/consensus/identity.go", " && p.report.Disk != 0", ""}},
		"voter/consensus.TestVoterThatCannotReadItsLogIsNoWitness",
	},
	{
		"offer a batch whose sync failed after its writer stepped down",
		[]edit{{"voter/consensus/storage.go", "if m.disk.authored > m.disk.synced {", "if len(m.output.Aborted) > 0 {"}, offerUnsynced},
		"voter/consensus.TestWitnessOffersNoBatchWhoseSyncFailed",
	},
	{
		"offer a batch before its first sync",
		[]edit{offerUnsynced},
		"voter/consensus.TestDeposedWriterOffersNoUnsyncedBatch",
	},
	{
		"leave an admitted voter that lags out of a cold start",
		[]edit{{"voter/consensus/coldstart.go", " || v.log.namesIncarnation(p.report.Incarnation)", ""}},
		"voter/consensus.TestColdStartWithCloneLeavesOneQuorum",
	},
	{
		"retire a disk in a cold start without force",
		[]edit{{"voter/consensus/coldstart.go", "if isForced {", "if true {"}},
		"voter/consensus.TestColdStartRetiresNoDiskWithoutForce",
	},
	{
		"win a cold start with a minority of durable votes",
		[]edit{{"voter/consensus/coldstart.go", ", isWitness: report.Failed", ""}},
		"voter/consensus.TestColdStartNeedsDurableVotesOfAQuorum",
	},
	{
		"force a quorum with any minority",
		[]edit{{"voter/consensus/coldstart.go", "!record.needsOneOf(isIntactAndAvailable)", "false"}},
		"voter/consensus.TestQuorumCannotBeForcedIfTheOtherVotersMayHaveSavedMore",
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
		[]edit{{"voter/wal/recovery.go", "l.writeFrame(shipped, true)", "error(nil)"}},
		"voter/wal.TestRecoveryFromUnsyncedConfirmRecordLeavesNoHole",
	},
	{
		"skip the directory sync of a new segment",
		[]edit{{"voter/wal/segment.go", "return s, p.fs.SyncDirectory(p.directory)", "return s, nil"}},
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
		[]edit{{"voter/consensus/writer.go", "max(w.disk.synced, w.startIndex-1)", "max(w.disk.confirmed, w.log.watermark.Index, w.startIndex-1)"}},
		"voter/consensus.TestQuorumDecidesBatchWhoseConfirmSyncFailed",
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
		[]edit{{"serving/forward/session.go", "cause.Planned || pending.isRepeatable()", "cause.Planned || pending.isRepeatable() || !pending.isOnlyAttempt()"}},
		"serving/forward.TestRetryIsNotResentAfterAnUnplannedEpoch",
	},
	{
		"serve before the first barrier",
		[]edit{{servingMachineFile, "case !s.lifecycle.hasPassedBarrier:", "case false:"}},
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
		[]edit{{"replica/replicator.go", "if store.IsMismatch(err) {", "if store.IsMismatch(err) && err == nil {"}},
		"replica.TestReplicaStopsOnMismatch",
	},
	{
		"read a snapshot at the moving head",
		[]edit{{"store/export.go", "&interval, e.cut.position.Cursor,", "&interval, e.state.GetHead().Cursor,"}},
		"store.TestSnapshotPlusTailEqualsReplayAtEveryCut",
	},
	{
		"remove segments before their checkpoint is durable",
		[]edit{{"store/checkpoint.go", "err := p.directory.Sync();", "err := error(nil);"}},
		"store.TestPowerLossAtEveryDiskOperation",
	},
	{
		"keep a lease's renewals only in the writer's memory",
		[]edit{{"voter/sequencer/lease.go", "if deadline > granted.MaxDeadline {", "if false {"}},
		"voter/sequencer.TestFailoversNeitherShortenNorKeepRenewingALease",
	},
	{
		"renew every lease at a failover",
		[]edit{{"voter/sequencer/lease_timers.go", "min(granted.MaxDeadline, ", "min("}},
		"voter/sequencer.TestFailoversNeitherShortenNorKeepRenewingALease",
	},
	{
		"count a jump of the writer's clock as uptime",
		[]edit{{"voter/core.go", "min(now-c.now, maxUptimeStep)", "now-c.now"}},
		"testing/sim.TestSeeds",
	},
}
