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
	v.startTime = v.successTime + time.Duration(v.countBetterCandidates(plan != nil))*candidacyStagger
	return plan, v.now >= v.startTime
}

func (v *preVote) planElection() (plan *coldStart, canWin bool) {
	if !v.isPreVoting(v.self) || !v.self.report.canWrite() || !v.peers.isMember(v.self) {
		return nil, false
	}
	last := v.log.getLast()
	isSupporter := func(voter *Report) bool {
		return v.isPreVoting(v.peers.findPeer(voter.Name)) && v.peers.wouldVote(voter, last, false)
	}
	if v.peers.isSelfCounted() && v.peers.hasAdmittedQuorum(isSupporter) {
		return nil, true
	}
	plan = v.planColdStart()
	return plan, plan != nil
}

// countBetterCandidates counts the voters that should be given the first try:
// the admitted ones, which need no cold start, then those in the preferred region, whose logs the
// others extend, then more advanced logs, then earlier slots. All must agree on this order, or two stand at once.
func (v *preVote) countBetterCandidates(isColdStart bool) (count int) {
	voters := v.peers.getVoters()
	ownIndex, own := findSlotIndex(voters, v.self.name), &v.self.report
	for index, voter := range voters {
		p := v.peers.findPeer(voter.Name)
		rival := &p.report
		canStand := v.isPreVoting(p) && rival.canWrite() && (rival.Admitted || isColdStart && rival.Intact)
		logOrder, regionOrder := comparePositions(rival.Last, own.Last), v.compareRegions(voter, voters[ownIndex])
		if regionOrder != 0 && rival.Disk != 0 { // Release 0.1.0 extends no log, and ranks by it first.
			logOrder = 0
		}
		if canStand && cmp.Or(
			compareBools(rival.Admitted, own.Admitted),
			logOrder,
			regionOrder,
			ownIndex-index,
		) > 0 {
			count++
		}
	}
	return count
}
