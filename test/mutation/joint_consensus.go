package main

const jointFile = "voter/consensus/joint.go"

func init() { mutations = append(mutations, jointConsensusMutations...) }

// jointConsensusMutations removes the rules by which the voters change.
var jointConsensusMutations = []mutation{
	{
		"joint: count only the old voters",
		[]edit{{"voter/consensus/quorum.go", "!isJoint(voters) || hasMajority(", "true || hasMajority("}},
		"voter/consensus.TestJointRecordNeedsBothMajorities",
	},
	{
		"joint: count only the old voters, in the simulator",
		[]edit{{"voter/consensus/quorum.go", "!isJoint(voters) || hasMajority(", "true || hasMajority("}},
		"testing/sim.TestVoterChangeSeeds -max-failures 1",
	},
	{
		"joint: count only the new voters",
		[]edit{{"voter/consensus/quorum.go", "hasMajority(listOldSlots(voters), isCounted)", "hasMajority(listDecidingSlots(voters), isCounted)"}},
		"voter/consensus.TestJointRecordNeedsBothMajorities",
	},
	{
		"joint: count only the new voters, in the search",
		[]edit{{"voter/consensus/quorum.go", "hasMajority(listOldSlots(voters), isCounted)", "hasMajority(listDecidingSlots(voters), isCounted)"}},
		"voter/consensus.TestSearchOfVoterChanges",
	},
	{
		"joint: count learners",
		[]edit{{"voter/consensus/quorum.go", "batch.TransitionLearner, batch.TransitionIncoming", "batch.TransitionIncoming"}},
		"voter/consensus.TestLearnersAreNoQuorum",
	},
	{
		"joint: force a quorum with a minority of the old voters",
		[]edit{{"voter/consensus/quorum.go", "batch.TransitionLearner, batch.TransitionOutgoing", "batch.TransitionLearner, batch.TransitionIncoming"}},
		"voter/consensus.TestNoMinorityOfOldVotersSufficesUnderJointRecord",
	},
	{
		"joint: amend a joint record",
		[]edit{{jointFile, "case isJoint(current.Voters):", "case false:"}},
		"voter/consensus.TestChangeCannotBeAmendedUnderJointRecord",
	},
	{
		"joint: accept a delayed attempt",
		[]edit{{jointFile, "change.ExpectedChangeCount != current.ChangeCount", "false"}},
		"voter/consensus.TestDelayedChangeDoesNotUndoALaterOne",
	},
	{
		"joint: do not wait for a learner",
		[]edit{{jointFile, "voter.Transition == batch.TransitionLearner && !isReady(voter)", "false"}},
		"voter/consensus.TestMissingLearnerBlocksNothingAndCanBeAbandoned",
	},
	{
		"joint: enter without a later acknowledgement",
		[]edit{{jointFile, "w.canEnterJoint(w.jointIndex)", "w.canEnterJoint(0)"}},
		"voter/consensus.TestJointRecordWaitsForAcknowledgementsAfterItBecameDue",
	},
	{
		"joint: remove the only copies of the history",
		[]edit{{jointFile, "w.peers.checkRetirement(isLeavingVoter, w.abandonedNames) == nil", "true"}},
		"voter/consensus.TestRemovalWaitsUntilEveryNewVoterHasTheHistory",
	},
	{
		"joint: a removed voter keeps the last record to itself",
		[]edit{{"voter/consensus/reporter.go", " || r.peers.holdsRemovedSlot()", ""}},
		"voter/consensus.TestRemovedVoterPassesOnTheLastRecord",
	},
	{
		"joint: a learner keeps a later epoch to itself",
		[]edit{{"voter/consensus/extension.go", " && s.peers.isVoting(s.self)", ""}},
		"voter/consensus.TestLearnersPassOnALaterEpoch",
	},
}
