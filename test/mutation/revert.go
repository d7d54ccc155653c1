package main

const (
	echoFile = "voter/consensus/echo.go"
	forkFile = "voter/consensus/fork.go"

	undecidedForkTest = "voter/consensus.TestElectionAfterAForkWaitsForTheVoterThatDecidesIt"
)

func init() { mutations = append(mutations, revertMutations...) }

// revertMutations remove the rules of I16.
var revertMutations = []mutation{
	{"count an acknowledgement of another branch",
		[]edit{{"voter/consensus/watermark.go", "p == s.self || report.LacksHashes", "true"}},
		"voter/consensus.TestAcknowledgementOfAnotherBranchSavesNothing"},
	{"accept the watermark of another branch",
		[]edit{{"voter/consensus/watermark.go", " && writer.report.LacksHashes", ""}},
		"voter/consensus.TestWatermarkOfAnotherBranchSavesNothing"},
	{"ignore the acknowledgements of format version 3",
		[]edit{{"voter/consensus/watermark.go", "p == s.self || report.LacksHashes", "p == s.self"}},
		"voter/consensus.TestVotersOfFormatVersion3StayInTheQuorumAndLive"},
	{"change the branch within an epoch",
		[]edit{{"voter/consensus/follower.go", "f.log.getLast().Epoch == f.state.Epoch", "false"}},
		"voter/consensus.TestFollowerStaysOnItsBranchUntilTheNextEpoch"},
	{"count a vote for another log of the candidate",
		[]edit{{"voter/consensus/candidate.go", "c.peers.wouldVote(&p.report, c.log.getLast(), c.coldStart != nil)", "true"}},
		"voter/consensus.TestVotesDoNotCountForTheShorterLogOfARevertedCandidate"},
	{"refuse the vote to a shorter branch",
		[]edit{{"voter/consensus/quorum.go", "voter.isForked() &&", "false &&"}},
		"voter/consensus.TestShorterBranchWinsIfItMayBeSaved"},
	{"take an absent voter to lack a branch",
		[]edit{{forkFile, "		if voter.Name == record.GetWriter().Name || !isSupporter(p) ||", "		if voter.Name == record.GetWriter().Name ||"}},
		undecidedForkTest},
	{"believe the log of the reverted writer",
		[]edit{{forkFile, "voter.Name == record.GetWriter().Name || ", ""}},
		"voter/consensus.TestRevertedWriterDoesNotDecideItsFork"},
	{"take all other branches for one",
		[]edit{{forkFile, "p.report.getShortHash(index) == holder.getShortHash(index)", "true"}},
		"voter/consensus.TestThreeBranchesNeedNoOperator"},
	{"let an operator choose although the voters can decide",
		[]edit{{forkFile, "case forkErr == nil:", "case false:"}},
		"voter/consensus.TestOperatorCannotChooseAgainstTheSavedBranch"},
	{"force a quorum that shares one voter with another",
		[]edit{{coldStartFile, "voter.Name != reverted.Name && ", ""}},
		"voter/consensus.TestForceQuorumNeedsTwoVotersOfEveryQuorum"},
	{"believe the writer's clock",
		[]edit{{"voter/consensus/freshness.go", "if report.LacksHashes {", "if true {"}},
		"voter/consensus.TestRevertedWriterMakesNoFollowerLive"},
	{"accept the echo of a timestamp that was skipped",
		[]edit{{echoFile, "index > 0 && !found", "index < 0 && !found"}},
		"voter/consensus.TestRevertedVoterHaltsAlthoughItsClockHasAdvanced"},
	{"echo the reports of a voter that has forgotten",
		[]edit{{"voter/consensus/peers.go", " || hasForgotten(report, &p.report)", ""}},
		"voter/consensus.TestRevertedVoterHaltsAlthoughItsClockHasAdvanced"},
	{"halt a writer for a batch of another history",
		[]edit{{echoFile, "if report.Vote != ", "if !report.Vote.IsZero() && report.Vote != "}},
		"voter/consensus.TestWriterOutlastsADivergedVoterWithBatchesOfItsEpoch"},
	{"let a writer continue after its fork",
		[]edit{{echoFile, "w == nil ||", "true ||"}},
		"voter/consensus.TestRevertedWriterHaltsAtABatchThatItHasForgotten"},
}

func init() { mutations = append(mutations, revertedNodeMutations...) }

var revertedNodeMutations = []mutation{
	{"refuse a failed write before its epoch ends",
		[]edit{{"serving/forward/session.go", "			if pending.ID != \"\" {\n				s.startClose(pending)\n			}", "			s.failWrite(pending, pending.storageFailure)"}},
		"serving/forward.TestWriteIsNotRefusedWhileARevertedWriterCanSaveIt"},
	{"take the result of a forgotten request",
		[]edit{{"serving/forward/session.go", "pending.write.Nonce = s.GetNonce(now)", ""}},
		"serving/forward.TestRevertedSessionTakesNoResultOfAForgottenRequest"},
	{"keep the session in a new generation of the machine",
		[]edit{{"serving/forward/forwarder.go", "generation != f.generation", "false"}},
		"serving/forward.TestNewGenerationOfTheMachineStartsANewSession"},
	{"serve in a new generation of the machine",
		[]edit{{"serving/service/availability.go", "generation != s.generation.Load()", "false"}},
		"serving/service.TestNewGenerationOfTheMachineNeedsANewBarrier"},
	{"let any voter key copy a fenced voter",
		[]edit{{"node/security_fence.go", " && n.voter.IsKnownUnrevoked(caller)", ""}},
		"node.TestFencedNodeIsCopiedOnlyByAReplicaInItsRecoveryFile"},
	{"rule out a revocation in another voter's log",
		[]edit{{"voter/consensus/unapplied.go", "voter.Name == exemptName", "true"}},
		"voter/consensus.TestUnappliedBatchesAreCompleteOnlyBesideAQuorumThatHasNoOthers"},
	{"let the old half of a shared joint record save a branch",
		[]edit{{forkFile, "record.index < index", "false"}},
		"voter/consensus.TestForkAfterAJointRecordNeedsNoOperator"},
	{"ignore the old half of a joint record that the other branch lacks",
		[]edit{{forkFile, "record.index < index", "true"}},
		"voter/consensus.TestForkBeforeAJointRecordKeepsTheBranchOfTheOldVoters"},
	{"take the end of an unsaved branch for a loss of data",
		[]edit{{"voter/consensus/storage.go", "m.retractForkedConfirmation(head.Position)", ""}},
		"voter/consensus.TestCatchUpToTheShorterBranchIsNoLossOfData"},
	{"let a failed writer stand before another isolated voter",
		[]edit{{preVoteFile, "v.isolationEpoch == v.state.Epoch", "false"}},
		"voter/consensus.TestFailedWriterStandsAfterAnotherIsolatedVoter"},
}
