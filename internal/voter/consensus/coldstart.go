package consensus

import (
	"fmt"
	"slices"
	"strings"

	"github.com/dosmark/tidemark/internal/model/batch"
)

// coldStart is an election without an admitted majority. No voter can prove
// that its disk is current, so every voter takes part: while at most a minority
// has lost data, one of the rest holds each saved batch.
//
// One round of votes is not enough. A voter could vote for one candidate, be
// restored from a backup, and vote for another. So the pre-vote fixes each
// slot's incarnation, and only that incarnation's vote counts. All of them were
// then running when the election began, and any rival that holds the vote of an
// earlier incarnation is one of them, and has either refused or given up.
//
// A retired disk takes no part, even as one that has lost data. Of the retired
// disks that try, one was retired first, and a majority of the other slots saved
// that record. So the winner's log has it, and replaced voters form no second cluster.
//
// A witness is a voter that can read its log but not write to it, as with a full disk.
// It takes part, since it may hold the only copy of a saved batch. Its vote is not
// durable. That is safe because those of the named voters are, and because the vote ends its
// incarnation: it never joins a quorum of an earlier epoch.
type coldStart struct {
	// participants are the incarnations that answered the pre-vote, and must all vote.
	participants []batch.Voter
	// voters is the membership to begin with.
	voters []batch.Voter
}

func (s *peerSet) canJoinColdStart(p *peer) bool { return s.isAvailable(p) || s.isWitness(p) }

// checkColdStart returns an error unless the voters that are running hold every saved batch, and can save more.
func (s *peerSet) checkColdStart(isForced bool) error {
	voters := s.getVoters()
	var intactNames []string
	for _, voter := range voters {
		if p := s.findPeer(voter.Name); s.canJoinColdStart(p) && s.isIntact(p) {
			intactNames = append(intactNames, voter.Name)
		}
	}
	isIntact := func(voter batch.Voter) bool { return slices.Contains(intactNames, voter.Name) }
	// A slot without an incarnation acknowledges nothing. So after a forced cold start, a minority can be part of every quorum.
	hasQuorumWithoutIntact := func(record membershipRecord) bool {
		return record.Membership == nil || hasQuorum(record.Voters, func(voter batch.Voter) bool { return !voter.Incarnation.IsZero() && !isIntact(voter) })
	}
	if !hasQuorum(voters, isIntact) && (!isForced || slices.ContainsFunc(s.log.records, hasQuorumWithoutIntact)) {
		return fmt.Errorf("%d of %d voters must be running with intact data, but only these are: [%s]", len(voters)/2+1, len(voters), strings.Join(intactNames, ", "))
	}
	if !hasQuorum(voters, func(voter batch.Voter) bool { return s.isAvailable(s.findPeer(voter.Name)) }) {
		return fmt.Errorf("%d of %d voters must be running on working disks, which may be empty; these are not: [%s]",
			len(voters)/2+1, len(voters), strings.Join(s.listMissingVoters(), ", "))
	}
	return nil
}

// planColdStart returns nil unless the reports show that this voter would win a cold start.
func (v *preVote) planColdStart() *coldStart {
	isForced := slices.ContainsFunc(v.peers.all, func(p *peer) bool { return v.peers.isPresent(p) && p.report.ForcesQuorum })
	var plan coldStart
	for _, voter := range v.peers.getVoters() {
		p := v.peers.findPeer(voter.Name)
		if isForced && !v.peers.canJoinColdStart(p) {
			continue
		}
		if !v.peers.canJoinColdStart(p) || !v.isPreVoting(p) || !v.peers.wouldVote(&p.report, v.log.getLast(), true) {
			return nil
		}
		plan.participants = append(plan.participants, batch.Voter{Name: voter.Name, Incarnation: p.report.Incarnation})
	}
	if !v.peers.isIntact(v.self) || v.peers.checkColdStart(isForced) != nil {
		return nil
	}
	// Writes wait until every voter that is named holds the journal, so the others are named only if a quorum needs them.
	// Naming a new disk needs force: too few of the other disks would learn that its predecessor is retired.
	for _, isSelected := range [...]func(*peer) bool{
		v.isNamedFirst,
		v.peers.isIntact,
		func(p *peer) bool { return v.peers.isIntact(p) || isForced && v.peers.isAvailable(p) },
	} {
		if plan.voters = v.admitVoters(isSelected); hasQuorum(plan.voters, func(voter batch.Voter) bool { return !voter.Incarnation.IsZero() }) {
			return &plan
		}
	}
	return nil
}

// isNamedFirst is true for an intact voter, unless it needs a catch-up. Even then it
// must hold the record if an earlier one names it, or it could join an earlier quorum.
func (v *preVote) isNamedFirst(p *peer) bool {
	needsCatchUp := v.log.getLastIndex() > 0 && (p.report.CatchingUp || p.report.Last.Index < v.log.base.Index)
	isNamed := slices.ContainsFunc(v.log.records, func(record membershipRecord) bool { return record.namesIncarnation(p.report.Incarnation) })
	return v.peers.isIntact(p) && (!needsCatchUp || isNamed)
}

// admitVoters returns slots that admit the voters which satisfy isSelected, and no others. Of a witness they record only the disk.
func (v *preVote) admitVoters(isSelected func(*peer) bool) []batch.Voter {
	voters := slices.Clone(v.peers.getVoters())
	for i, voter := range voters {
		p := v.peers.findPeer(voter.Name)
		isRecorded := v.peers.canJoinColdStart(p) && isSelected(p)
		if isRecorded {
			voters[i] = admitIncarnation(voter, &p.report, v.log.getLastIndex()+1)
		}
		if !isRecorded || p.report.Failed {
			voters[i].Incarnation, voters[i].AdmissionIndex = batch.Incarnation{}, 0
		}
	}
	return voters
}
