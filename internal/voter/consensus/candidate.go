package consensus

import (
	"cmp"
	"fmt"
	"slices"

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

// newCandidate takes the last report that this voter has received from any writer.
func newCandidate(base *baseState, plan *coldStart, previous *Report) *candidate {
	// The cause explains the end of the log's last epoch, whose omitted writes the forwarders resend if it is planned (P2).
	var handover Handover
	last := base.log.getLast()
	if previous.Epoch == last.Epoch && (!previous.Handover.Planned || last.Index >= previous.Handover.Index) {
		handover = previous.Handover
	}
	c := &candidate{baseState: base, coldStart: plan, isPinned: handover.Pinned && handover.Successor == base.self.name}
	switch {
	case plan != nil:
		c.cause = batch.EpochCause{ColdStart: true, Reason: "cold start: no majority of admitted voters was running"}
	case handover.Successor != "":
		c.cause = batch.EpochCause{Planned: handover.Planned, Reason: handover.Reason}
	default:
		c.cause = batch.EpochCause{Reason: fmt.Sprintf("writer %s stopped responding or lost its quorum", base.log.getLatestRecord().GetWriter().Name)}
	}
	return c
}

// hasVoteOf compares the logs again, because p may have voted for one that this voter had before it was reverted (I16).
func (c *candidate) hasVoteOf(p *peer) bool {
	return p.report.Epoch == c.state.Epoch && p.report.Vote == c.state.Incarnation &&
		c.peers.wouldVote(&p.report, c.log.getLast(), c.coldStart != nil)
}

func (c *candidate) hasWon() bool {
	if !c.peers.holdsSavedBranch(&c.self.report, c.hasVoteOf) {
		return false
	}
	if c.coldStart == nil {
		return c.peers.hasAdmittedQuorum(c.hasVoteOf)
	}
	for _, expected := range c.coldStart.participants {
		p := c.peers.findPeer(expected.name)
		if newParticipant(&p.report) != expected || !c.hasVoteOf(p) {
			return false
		}
	}
	return true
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
	membership := buildMembership(c.log.getLatestRecord().Membership, slices.Clone(voters), findSlotIndex(voters, c.self.name))
	// Nodes forward writes to the recorded address, and an incarnation can resume at another.
	membership.Voters[membership.Writer].Address = c.self.address
	membership.EpochCause = &c.cause
	if c.cause.Planned {
		membership.PlannedSinceEpoch = cmp.Or(membership.PlannedSinceEpoch, last.Epoch)
	} else {
		membership.PlannedSinceEpoch = 0
	}
	return batch.BuildControl(clusterID, last, c.state.Epoch, membership)
}
