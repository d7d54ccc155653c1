package consensus

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/dosmark/tidemark/internal/model/batch"
)

// candidacy is a voter's attempt to become the writer.
type candidacy struct {
	// preVoteTime is when the pre-vote began to succeed, and startTime is when
	// this voter stops deferring to better candidates. Both are 0 while it fails.
	preVoteTime, startTime time.Duration
	// coldStart is nil in an ordinary election.
	coldStart *coldStart
	cause     batch.EpochCause
	isPinned  bool
}

// getElectionDuration doubles with each epoch that has produced no batch, so
// that an election eventually completes on disks of any speed.
func (n *Node) getElectionDuration() time.Duration {
	failedCount := max(n.state.Epoch-n.log.getLast().Epoch, 1) - 1
	return ElectionTimeout << min(failedCount, 4)
}

// getDurableVote returns the vote in the current epoch, once it is on disk.
func (n *Node) getDurableVote() batch.Incarnation {
	if n.disk.state.Epoch != n.state.Epoch || n.failure != nil {
		return batch.Incarnation{}
	}
	return n.disk.state.Vote
}

// grantVote votes for the first acceptable candidate of the current epoch.
func (n *Node) grantVote() {
	for _, p := range n.peers {
		candidate := &p.report
		if n.state.Vote.IsZero() && candidate.Epoch == n.state.Epoch && candidate.Role.isCandidate() &&
			n.wouldVote(&n.self.report, candidate.Last, candidate.Role == RoleColdCandidate) {
			n.state.Vote = candidate.Incarnation
		}
	}
}

// wouldVote reports whether the sender of voter accepts a candidate whose log ends at last.
func (n *Node) wouldVote(voter *Report, last batch.Position, isColdStart bool) bool {
	if voter.Failed || !voter.Admitted && !isColdStart {
		return false
	}
	// A voter that is not a member here may know of saved batches that every member has lost.
	if slices.ContainsFunc(n.peers, func(p *peer) bool { return p.hasSavedAfter(last) }) {
		return false
	}
	// A voter that has lost data cannot be a candidate, so its unsaved batches must not block the others.
	return isColdStart && !voter.Intact || comparePositions(last, voter.Last) >= 0
}

// isPreVoting reports whether p is present and without a writer.
func (n *Node) isPreVoting(p *peer) bool {
	return n.isPresent(p) && p.report.SeeksWriter && p.report.Epoch == n.state.Epoch
}

// considerCandidacy starts an election if the reports show that this voter
// would win it. So a voter that alone has lost the writer disturbs nobody.
func (n *Node) considerCandidacy() {
	plan, canWin := n.planElection()
	if !canWin {
		n.candidacy = candidacy{}
		return
	}
	n.candidacy.preVoteTime = cmp.Or(n.candidacy.preVoteTime, n.now)
	n.candidacy.startTime = n.candidacy.preVoteTime + time.Duration(n.countBetterCandidates(plan != nil))*candidacyStagger
	if n.now >= n.candidacy.startTime {
		n.startElection(plan)
	}
}

// planElection evaluates the pre-vote. plan is nil if an ordinary election will do.
func (n *Node) planElection() (plan *coldStart, canWin bool) {
	if !n.isPreVoting(n.self) || !n.self.report.canWrite() || !n.isMember(n.self) {
		return nil, false
	}
	last := n.log.getLast()
	isSupporter := func(voter *Report) bool {
		return n.isPreVoting(n.findPeer(voter.Name)) && n.wouldVote(voter, last, false)
	}
	if n.isCounted() && n.hasAdmittedQuorum(isSupporter) {
		return nil, true
	}
	plan = n.planColdStart()
	return plan, plan != nil
}

// countBetterCandidates counts the voters that should be given the first try:
// the admitted ones, which need no cold start, then those with a more advanced
// log, then those in the preferred region, then earlier slots.
func (n *Node) countBetterCandidates(isColdStart bool) (count int) {
	voters := n.getVoters()
	ownSlot, own := findSlot(voters, n.self.name), &n.self.report
	for slot, voter := range voters {
		p := n.findPeer(voter.Name)
		rival := &p.report
		canStand := n.isPreVoting(p) && rival.canWrite() && (rival.Admitted || isColdStart && rival.Intact)
		if canStand && cmp.Or(
			compareBools(rival.Admitted, own.Admitted),
			comparePositions(rival.Last, own.Last),
			n.compareRegions(voter, voters[ownSlot]),
			ownSlot-slot,
		) > 0 {
			count++
		}
	}
	return count
}

// compareRegions is positive if only a is in the preferred region, and negative if only b is.
func (n *Node) compareRegions(a, b batch.Voter) int {
	return compareBools(a.Region == n.options.PreferredRegion, b.Region == n.options.PreferredRegion)
}

// compareBools orders false before true.
func compareBools(a, b bool) int {
	switch {
	case a == b:
		return 0
	case a:
		return 1
	default:
		return -1
	}
}

func (n *Node) startElection(plan *coldStart) {
	cause, handover := n.explainElection(plan), n.following.handover
	n.observeEpoch(n.state.Epoch + 1)
	n.state.Vote = n.options.Incarnation
	n.candidacy = candidacy{coldStart: plan, cause: cause, isPinned: handover.Pinned && handover.Successor == n.self.name}
	if n.role = RoleCandidate; plan != nil {
		n.role = RoleColdCandidate
	}
}

func (n *Node) explainElection(plan *coldStart) batch.EpochCause {
	switch handover := n.following.handover; {
	case plan != nil:
		return batch.EpochCause{ColdStart: true, Reason: "cold start: no majority of admitted voters was running"}
	case handover.Successor != "":
		return batch.EpochCause{Planned: handover.Planned, Reason: handover.Reason}
	default:
		return batch.EpochCause{Reason: fmt.Sprintf("writer %s stopped responding or lost its quorum", n.following.writerName)}
	}
}

func (n *Node) hasVotedForSelf(voter *Report) bool {
	return voter.Epoch == n.state.Epoch && voter.Vote == n.options.Incarnation
}

func (n *Node) stepCandidate() {
	switch {
	case n.now >= n.electionTime:
		n.role, n.candidacy = RoleFollower, candidacy{}
	case n.role == RoleColdCandidate:
		n.stepColdStart()
	case n.hasAdmittedQuorum(n.hasVotedForSelf):
		n.becomeWriter(n.getVoters())
	}
}
