package main

const (
	coldStartFile    = "voter/consensus/coldstart.go"
	handoverFile     = "voter/consensus/handover.go"
	identityFile     = "voter/consensus/identity.go"
	preVoteFile      = "voter/consensus/prevote.go"
	writerFile       = "voter/consensus/writer.go"
	lastingFaultTest = "voter/consensus.TestConnectedMajoritySavesUnderLastingFaults"

	passingFaultTest   = "voter/consensus.TestPassingFaultCostsNoVoterItsSlot"
	reservationEndTest = "voter/consensus.TestReservationEnds"
)

func init() { mutations = append(mutations, consensusMutations...) }

// consensusMutations removes the rules of cold starts and handovers, and those that keep writes going under lasting faults.
var consensusMutations = []mutation{
	{
		"cold start: count the vote of a witness that has resumed",
		[]edit{{coldStartFile, ", isWitness: report.Failed", ""}},
		"voter/consensus.TestWitnessThatResumesBeforeItsVoteIsNotLeftOut",
	},
	{
		"cold start: omit an admitted voter that is not yet intact",
		[]edit{{coldStartFile, "|| v.log.namesIncarnation(", "|| v.peers.isIntact(p) && v.log.namesIncarnation("}},
		"voter/consensus.TestColdStartNamesAnAdmittedVoterThatIsNotYetIntact",
	},
	{
		"cold start: omit a witness that every quorum includes",
		[]edit{{coldStartFile, "!v.omitsEveryQuorum(plan.voters)", "true"}},
		"voter/consensus.TestSecondForcedQuorumLosesNoBatchThatWasSavedWithAWitness",
	},
	{
		"cold start: vote as a witness without being a participant",
		[]edit{{"voter/consensus/follower.go", "!request.Echo.accepts(f.state.Incarnation)", "false"}},
		"voter/consensus.TestFailedVoterKeepsItsIncarnationInAColdStartThatIgnoresIt",
	},
	{
		"handover: cancel an announced one",
		[]edit{{handoverFile, "return w.now < w.handoverTime+handoverTimeout", `if w.now >= w.handoverTime+handoverTimeout/2 {
			w.handover, w.requestedHandover, w.isDraining = Handover{}, Handover{}, false
		}
		return true`}},
		"voter/consensus.TestWriterSealsNothingAfterItAnnouncesAHandover",
	},
	{
		"handover: plan one that omits an unsynced batch",
		[]edit{{handoverFile, "w.failure == nil && w.disk.synced == w.log.getLastIndex()", "w.failure == nil"}},
		"voter/consensus.TestSlowSyncThatFailsEndsInAnUnplannedEpoch",
	},
	{
		"handover: take the cause from an earlier epoch",
		[]edit{{"voter/consensus/candidate.go", "previous.Epoch == last.Epoch && ", ""}},
		"voter/consensus.TestPlannedHandoverExplainsOnlyTheEndOfItsOwnEpoch",
	},
	{
		"handover: resend a retry that the writer has refused",
		[]edit{{"serving/forward/session.go", "pending != nil && !pending.isRepeatable()", "pending != nil && !pending.isRepeatable() && pending.isOnlyAttempt()"}},
		"serving/forward.TestRetryWhoseSyncFailedIsNotResentInAPlannedEpoch",
	},
	{
		"revert: ignore an echo of a forgotten report",
		[]edit{{"voter/consensus/echo.go", "echo.Timestamp > m.self.report.Timestamp || m.reporter.sentTimestamps.omitsTimestamp(echo.Timestamp)", "false"}},
		"voter/consensus.TestRevertedMachineHaltsWhenAPeerRemembersMore",
	},
	{
		"revert: resume after the halt",
		[]edit{{"voter/consensus/resume.go", " || errors.Is(m.output.Halt, ErrReverted)", ""}},
		"voter/consensus.TestRevertedMachineHaltsWhenAPeerRemembersMore",
	},
	{
		"revert: resume from a record of another generation",
		[]edit{{"voter/resume_file.go", " + f.generation", ""}},
		"voter.TestSnapshotOfTheMachineEndsTheIncarnation",
	},
	{
		"revert: keep running in another generation",
		[]edit{{"voter/voter.go", "file.checkGeneration()", "error(nil)"}},
		"voter.TestSnapshotOfTheMachineEndsTheIncarnation",
	},
	{
		"liveness: count voters that do not hear the writer",
		[]edit{{writerFile, "w.peers.isConnected(p) && isReceiving", "w.peers.isPresent(p) && isReceiving"}},
		lastingFaultTest,
	},
	{
		"liveness: wait no longer for echoes on an overloaded machine",
		[]edit{{"voter/consensus/peers.go", "maxEchoTimeout", "ElectionTimeout"}},
		"voter/consensus.TestDelaysInBothDirectionsCauseNoElection",
	},
	{
		"liveness: ignore disk latency in the election timeout after a handover",
		[]edit{{"voter/consensus/machine.go", "m.follower.getHandoverVoteTimeout()", "0"}},
		"voter/consensus.TestHandoverToARemoteVoterIsNotRepeatedWhileTheOtherDisksAreSlow",
	},
	{
		"liveness: use the slowest disk in the election timeout after a handover",
		[]edit{{"voter/consensus/handover.go", "voteDuration < timeout", "voteDuration > timeout"}},
		"voter/consensus.TestSuccessorThatStopsIsReplacedWhileDisksAreSlow",
	},
	{"liveness: count voters that receive no batches", []edit{{writerFile, "&& isReceiving", "&& (isReceiving || true)"}}, lastingFaultTest},
	{
		"liveness: take a slow link for a broken one",
		[]edit{{"voter/consensus/shipping.go", " || report.ArrivalCount != f.arrivalCount", ""}},
		"voter/consensus.TestLargeBatchCrossesSlowLinksOnce",
	},
	{
		"liveness: take duplicates on a slow link for silence",
		[]edit{{"voter/consensus/follower.go", "b.GetIndex() <= f.matched", "false"}},
		"voter/consensus.TestDuplicatesOnSlowLinksCauseNoElection",
	},
	{
		"liveness: take the parts of a later batch for progress",
		[]edit{{"voter/consensus/machine.go", "index <= m.log.getLastIndex()+1 && ", ""}},
		"voter/consensus.TestPartsOfLaterBatchesDoNotDelayARetransmission",
	},
	{
		"liveness: count voters that stay in a catch-up",
		[]edit{{"voter/consensus/shipping.go", "if !report.CatchingUp {", "if true {"}},
		"voter/consensus.TestWriterWhoseQuorumNeedsACatchUpYieldsToAHealthyMajority",
	},
	{
		"liveness: abandon a cold start during a catch-up",
		[]edit{{writerFile, "p.report.CatchingUp && w.peers.isConnected(p)", "false"}},
		"voter/consensus.TestColdStartWaitsForTheCatchUpOfANamedVoter",
	},
	{
		"liveness: restart an admission with each overdue sync",
		[]edit{{"voter/consensus/membership.go", "report.canFollow()", "report.canWrite()"}},
		"voter/consensus.TestVoterIsAdmittedWhileEverySyncIsOverdue",
	},
	{
		"liveness: catch up from a voter that does not hear this one",
		[]edit{{"voter/consensus/follower.go", "compareBools(f.peers.isConnected(b), f.peers.isConnected(a))", "0"}},
		"voter/consensus.TestCatchUpPrefersSourcesThatHearTheVoter",
	},
	{"liveness: count voters whose disks hang", []edit{{"voter/consensus/machine.go", "m.failHungDisk()", ""}}, lastingFaultTest},
	{"liveness: stay the writer on a hung disk", []edit{{writerFile, "w.disk.getOutstandingLatency(w.now) >= hungDiskTimeout", "false"}}, lastingFaultTest},
	{"liveness: stand first after losing batches", []edit{{writerFile, "w.now + isolationDuration", "0"}}, lastingFaultTest},
	{
		"liveness: stand without being heard",
		[]edit{{preVoteFile, " && v.peers.isConnected(p)", ""}},
		"voter/consensus.TestVoterThatIsNotHeardDoesNotStandAndNamesTheLinks",
	},
	{"liveness: keep the ranks after a split vote", []edit{{preVoteFile, "v.state.Epoch > max(v.log.watermark.Epoch, v.initialEpoch)", "false"}}, lastingFaultTest},
	{"liveness: hand over to an isolated voter", []edit{{handoverFile, " && !report.Isolated", ""}}, lastingFaultTest},
	{
		"liveness: hand over without measuring the other disks",
		[]edit{{"voter/consensus/follower.go", "f.disk.requestProbe(f.now)", ""}},
		"voter/consensus.TestStallOfEveryDiskCausesNoElection",
	},
	{
		"liveness: hand over although the quorum needs the stalled disk",
		[]edit{{handoverFile, " && w.peers.hasAdmittedQuorum(w.hasFasterDisk)", ""}, {handoverFile, "(!p.report.NeedsWriter || w.hasFasterDisk(w.self))", "true"}},
		"voter/consensus.TestStalledWriterThatEveryQuorumNeedsDoesNotHandOver",
	},
	{
		"liveness: append an admission that the others cannot save",
		[]edit{{"voter/consensus/membership.go", "isChanged && w.hasQuorumWithout(", "isChanged || false && w.hasQuorumWithout("}},
		"voter/consensus.TestSecondProcessIsNotAdmittedWhileTheOthersHaveNoQuorum",
	},
	{
		"liveness: append an admission without a later acknowledgement",
		[]edit{{"voter/consensus/membership.go", " && p.report.Ack >= ackIndex", ""}},
		"voter/consensus.TestSecondProcessIsNotAdmittedWhileTheOthersHaveNoQuorum",
	},
	{
		"liveness: append an admission with acknowledgements from before the catch-up",
		[]edit{{writerFile, "w.updateChangeIndexes()", ""}},
		"voter/consensus.TestAdmissionNeedsAcknowledgementsFromAfterTheCatchUp",
	},
	{"liveness: stand with the support of a hung disk", []edit{{preVoteFile, "!hasStalledLog", "(!hasStalledLog || true)"}}, lastingFaultTest},
	{
		"reservation: admit a second process at once",
		[]edit{{"voter/consensus/membership.go", " || w.peers.isReserved(voter)", ""}},
		passingFaultTest,
	},
	{"reservation: hold a cold start at once", []edit{{coldStartFile, "len(v.peers.listReservedVoters()) > 0", "false"}}, passingFaultTest},
	{"reservation: make a witness at once", []edit{{identityFile, "return p.report.Failed", "return false"}}, passingFaultTest},
	{"reservation: ignore the address", []edit{{identityFile, "return p.report.Address != voter.Address", "return true"}}, reservationEndTest},
	{"reservation: outlast a shutdown", []edit{{identityFile, " || p.isReleased", ""}}, reservationEndTest},
	{"reservation: wait although no voter is admitted", []edit{{identityFile, "s.isPresent(p) && p.report.Admitted", "true"}}, reservationEndTest},
	{"reservation: wait despite force-quorum", []edit{{coldStartFile, "!isForced && len(", "len("}}, reservationEndTest},
	{
		"reservation: let an outdated process extend it",
		[]edit{{identityFile, "s.getPrecedence(report) == precedenceAdmittedIncarnation", "report.Admitted && !report.Failed"}},
		"voter/consensus.TestOutdatedProcessExtendsNoReservation",
	},
	{
		"reservation: let a disk that only reopens extend it",
		[]edit{{identityFile, " && report.Ack >= p.recoveryIndex", ""}},
		"voter/consensus.TestDiskThatFailsRepeatedlyExtendsNoReservation",
	},
	{
		"liveness: ignore the writer that the peers name",
		[]edit{{"voter/consensus/peers.go", "contacts = append(contacts, p.report.Writer)", ""}},
		"voter/consensus.TestMovedVoterLearnsTheWritersAddressFromItsPeers",
	},
	{
		"liveness: ignore configured voters that are not members",
		[]edit{{"voter/consensus/peers.go", "range s.configuredVoters {", "range s.configuredVoters[:0] {"}},
		"voter/consensus.TestMovedVoterFindsAReplacementInItsConfiguration",
	},
}
