package consensus

import (
	"fmt"

	"github.com/dosmark/tidemark/internal/model/batch"
)

// candidate is a voter that has asked for the votes of its current epoch.
type candidate struct {
	*baseState
	// coldStart is nil in an ordinary election.
	coldStart *coldStart
	cause     batch.EpochCause
	isPinned  bool
}

// newCandidate takes the last report of the previous writer.
func newCandidate(base *baseState, plan *coldStart, previous *Report) *candidate {
	handover := previous.Handover
	c := &candidate{baseState: base, coldStart: plan, isPinned: handover.Pinned && handover.Successor == base.self.name}
	switch {
	case plan != nil:
		c.cause = batch.EpochCause{ColdStart: true, Reason: "cold start: no majority of admitted voters was running"}
	// A writer that fails during a planned handover may leave batches whose sync has failed (P2).
	case handover.Successor != "" && (!handover.Planned || base.log.getLastIndex() >= handover.Index):
		c.cause = batch.EpochCause{Planned: handover.Planned, Reason: handover.Reason}
	default:
		c.cause = batch.EpochCause{Reason: fmt.Sprintf("writer %s stopped responding or lost its quorum", previous.Name)}
	}
	return c
}

func (c *candidate) hasVoteOf(voter *Report) bool {
	return voter.Epoch == c.state.Epoch && voter.Vote == c.state.Incarnation
}

func (c *candidate) hasWon() bool {
	if c.coldStart == nil {
		return c.peers.hasAdmittedQuorum(c.hasVoteOf)
	}
	// A voter that has failed since the pre-vote votes as a witness, but a quorum's votes must be durable.
	isDurable := func(voter batch.Voter) bool { return !c.peers.findPeer(voter.Name).report.Failed }
	return isUnanimous(c.coldStart.voters, isDurable) && isUnanimous(c.coldStart.participants, func(participant batch.Voter) bool {
		report := &c.peers.findPeer(participant.Name).report
		return report.Incarnation == participant.Incarnation && c.hasVoteOf(report)
	})
}

// buildEpochStart returns the winner's first batch.
func (c *candidate) buildEpochStart() batch.Batch {
	last, clusterID, voters := c.log.getLast(), c.log.clusterID, c.peers.getVoters()
	if last.Index == 0 {
		clusterID = c.newClusterID
	} else if last.Index > c.log.base.Index {
		clusterID = c.log.getBatch(last.Index).GetClusterID()
	}
	if c.coldStart != nil {
		voters = c.coldStart.voters
	}
	membership := buildMembership(c.log.getLatestRecord().Membership, voters, findSlotIndex(voters, c.self.name))
	membership.EpochCause = &c.cause
	return batch.BuildControl(clusterID, last, c.state.Epoch, membership)
}
