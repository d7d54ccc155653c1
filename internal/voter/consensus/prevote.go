package consensus

import (
	"cmp"
	"time"
)

// preVote decides when a follower stands: only if the reports show that it
// would win. So a voter that alone has lost the writer disturbs nobody.
type preVote struct {
	*baseState
	// successTime is when the pre-vote began to succeed, and startTime is when
	// this voter stops deferring to better candidates. Both are 0 while it fails.
	successTime, startTime time.Duration
}

// runStep reports whether an election is due. plan is nil if an ordinary one will do.
func (v *preVote) runStep() (plan *coldStart, isDue bool) {
	plan, canWin := v.planElection()
	if !canWin {
		v.successTime, v.startTime = 0, 0
		return nil, false
	}
	v.successTime = cmp.Or(v.successTime, v.now)
	v.startTime = v.successTime + time.Duration(v.getRank(plan != nil))*candidacyStagger
	return plan, v.now >= v.startTime
}

func (v *preVote) planElection() (plan *coldStart, canWin bool) {
	if !v.isPreVoting(v.self) || !v.self.report.canWrite() || !v.peers.isVoting(v.self) {
		return nil, false
	}
	isSupporter := func(p *peer) bool { return v.isSupporter(p, false) }
	if v.peers.isSelfCounted() && v.peers.hasAdmittedQuorum(isSupporter) && v.peers.holdsSavedBranch(&v.self.report, isSupporter) {
		return nil, true
	}
	if !v.peers.holdsSavedBranch(&v.self.report, func(p *peer) bool { return v.isSupporter(p, true) }) {
		return nil, false
	}
	plan = v.planColdStart()
	return plan, plan != nil
}

// isSupporter reports whether p would receive this voter's request, grant it, and make its vote durable if it must.
func (v *preVote) isSupporter(p *peer, isColdStart bool) bool {
	hasStalledLog := p.report.Stalled && p.report.DiskLatency >= diskStallTimeout && !p.report.Failed
	return v.isPreVoting(p) && v.peers.isConnected(p) && !hasStalledLog && v.peers.wouldVote(&p.report, v.log.getLast(), isColdStart)
}

// getRank returns the number of voters that this one lets try first. Two of equal rank split the vote.
func (v *preVote) getRank(isColdStart bool) (rank int) {
	voters := v.peers.getVotingSlots()
	if v.now < v.isolationEndTime || v.apply.lacksRequests {
		rank = len(voters)
	}
	// Voters that do not all hear each other can disagree on the better candidates every time. So after
	// an epoch that has saved nothing, the slots take turns in an order that depends only on the epoch.
	if v.state.Epoch > max(v.log.watermark.Epoch, v.initialEpoch) {
		if v.isolationEpoch == v.state.Epoch {
			return rank + len(voters) // The writer that has just failed follows every other isolated voter.
		}
		return rank + int((uint64(findSlotIndex(voters, v.self.name))+v.state.Epoch)%uint64(len(voters)))
	}
	return rank + v.countBetterCandidates(isColdStart)
}

// countBetterCandidates counts the voters that should be given the first try: the admitted ones, which need no
// cold start, then those in the preferred region, whose logs the others extend, then more advanced logs, then earlier slots.
func (v *preVote) countBetterCandidates(isColdStart bool) (count int) {
	voters := v.peers.getVotingSlots()
	ownIndex, own := findSlotIndex(voters, v.self.name), &v.self.report
	for index, voter := range voters {
		p := v.peers.findPeer(voter.Name)
		rival := &p.report
		canStand := v.isPreVoting(p) && rival.canWrite() && (rival.Admitted && !rival.Isolated || isColdStart && rival.Intact)
		order := cmp.Or(
			compareBools(rival.Admitted, own.Admitted),
			v.compareRegions(voter, voters[ownIndex]),
			comparePositions(rival.Last, own.Last),
			ownIndex-index,
		)
		if canStand && order > 0 {
			count++
		}
	}
	return count
}
