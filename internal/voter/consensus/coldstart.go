package consensus

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/dosmark/tidemark/internal/config"
	"github.com/dosmark/tidemark/internal/model/batch"
)

// errNeedsForce reports that the voters which have lost their data could have been forced to replace the others' disks.
var errNeedsForce = errors.New("start each voter on its latest disk, and run tidemark admin force-quorum")

// coldStart is an election without an admitted majority. No voter can prove
// that its disk is current, so every voter takes part: while at most a minority
// has lost data, one of the rest holds each saved batch.
//
// Under a joint record these are the old and the new voters. A learner takes no part, and is admitted again afterwards.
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
// A forced cold start can retire a disk with fewer slots, if those are in every quorum. So
// the slots that a record excludes from its quorums do not count toward the intact majority.
//
// The winner's record is saved once every voter that it names holds it. Two rules cover
// the participants that it omits. journal/voter-identity.md has their proofs.
//
//  1. None can join a quorum of an earlier record. Either no earlier record names its
//     incarnation, or it is a witness, whose vote ends its incarnation.
//  2. The intact ones do not intersect every quorum of an earlier record, since
//     force-quorum takes such a set to hold every saved batch. Only an operator waives this rule.
type coldStart struct {
	// participants answered the pre-vote, and must all vote.
	participants []participant
	// voters is the membership to begin with.
	voters []batch.Voter
}

// participant is a voter as the pre-vote saw it. Its vote counts only if it is still the same.
type participant struct {
	name        string
	incarnation batch.Incarnation
	// isWitness is true if the voter can read its log but not write to it, as with a full disk. It takes
	// part because it may hold the only copy of a saved batch. Its vote is not durable, so it is never named.
	isWitness bool
}

func newParticipant(report *Report) participant {
	return participant{name: report.Name, incarnation: report.Incarnation, isWitness: report.Failed}
}

func (s *peerSet) canJoinColdStart(p *peer) bool { return s.isAvailable(p) || s.isWitness(p) }

func (s *peerSet) isIntactParticipant(voter batch.Voter) bool {
	p := s.findPeer(voter.Name)
	return p != nil && s.canJoinColdStart(p) && s.isIntact(p)
}

// checkColdStart returns an error unless the voters that are running hold every saved batch, and can save more.
func (s *peerSet) checkColdStart(isForced bool) error {
	voters := s.getVotingSlots()
	isIntactAndAvailable := func(voter batch.Voter) bool {
		return s.isIntactParticipant(voter) && s.isAvailable(s.findPeer(voter.Name))
	}
	// After a forced cold start, a minority can be part of every quorum.
	isSufficientMinority := isForced && !slices.ContainsFunc(s.log.records, func(record membershipRecord) bool {
		return !record.needsOneOf(isIntactAndAvailable) || record.needsSecondVoter(isIntactAndAvailable)
	})
	if !hasQuorum(voters, s.isIntactParticipant) && !isSufficientMinority {
		return fmt.Errorf("%s must be running with intact data, but only these are: [%s]",
			describeQuorum(voters), strings.Join(listNames(voters, s.isIntactParticipant), ", "))
	}
	if !hasQuorum(voters, func(voter batch.Voter) bool { return s.isAvailable(s.findPeer(voter.Name)) }) {
		return fmt.Errorf("%s must be running on working disks, which may be empty; these are not: [%s]",
			describeQuorum(voters), strings.Join(s.listMissingVoters(), ", "))
	}
	// The record would name a new disk, and a later cold start could omit all that know its predecessor to be retired.
	if isForced && !hasQuorum(voters, isIntactAndAvailable) && !isSufficientMinority {
		return fmt.Errorf("%s must have intact data on working disks, but only these do: [%s]; repair a failed disk, or copy its data directory to another",
			describeQuorum(voters), strings.Join(listNames(voters, isIntactAndAvailable), ", "))
	}
	if !isForced {
		return s.checkExcludedSlots()
	}
	return nil
}

// needsSecondVoter reports whether the record must tolerate a reverted voter (I16), and
// one of its quorums includes fewer than two of the voters that satisfy isIncluded.
func (r membershipRecord) needsSecondVoter(isIncluded func(batch.Voter) bool) bool {
	if r.Membership == nil || !config.HasRollbackTolerance(len(listDecidingSlots(r.Voters))) {
		return false
	}
	return slices.ContainsFunc(r.Voters, func(reverted batch.Voter) bool {
		return !r.needsOneOf(func(voter batch.Voter) bool { return voter.Name != reverted.Name && isIncluded(voter) })
	})
}

func describeQuorum(voters []batch.Voter) string {
	oldCount, newCount := len(listOldSlots(voters)), len(listNewSlots(voters))
	if isJoint(voters) {
		return fmt.Sprintf("%d of the %d old voters and %d of the %d new voters", oldCount/2+1, oldCount, newCount/2+1, newCount)
	}
	return fmt.Sprintf("%d of %d voters", oldCount/2+1, oldCount)
}

// checkExcludedSlots returns an error unless the intact voters are a majority even without those that one record excludes.
func (s *peerSet) checkExcludedSlots() error {
	for _, record := range s.log.records {
		if record.Membership == nil {
			continue
		}
		excludedNames := listNames(record.Voters, isExcludedSlot)
		isCounted := func(voter batch.Voter) bool {
			return s.isIntactParticipant(voter) && !slices.Contains(excludedNames, voter.Name)
		}
		if !hasQuorum(s.getVoters(), isCounted) {
			return fmt.Errorf("an earlier force-quorum left out %s, or its replacement is not known to be complete, and too few other voters have their data: %w",
				strings.Join(excludedNames, ", "), errNeedsForce)
		}
	}
	return nil
}

// planColdStart returns nil unless the reports show that this voter would win a cold start.
func (v *preVote) planColdStart() *coldStart {
	isForced := slices.ContainsFunc(v.peers.all, func(p *peer) bool { return v.peers.isPresent(p) && p.report.ForcesQuorum })
	var plan coldStart
	for _, voter := range v.peers.getVotingSlots() {
		p := v.peers.findPeer(voter.Name)
		if isForced && !v.peers.canJoinColdStart(p) {
			continue
		}
		if !v.peers.canJoinColdStart(p) || !v.isSupporter(p, true) {
			return nil
		}
		plan.participants = append(plan.participants, newParticipant(&p.report))
	}
	if !v.peers.isIntact(v.self) || v.peers.checkColdStart(isForced) != nil {
		return nil
	}
	if !v.hasMedianCursor(plan.participants) {
		return nil
	}
	if !isForced && len(v.peers.listReservedVoters()) > 0 {
		return nil
	}
	// Writes wait until every named voter holds the journal, so the first sufficient selection is the best.
	// Naming a new disk needs force: too few of the other disks would learn that its predecessor is retired.
	selections := []func(*peer) bool{v.isIntactWithoutCatchUp, v.peers.isIntact}
	if isForced {
		selections = []func(*peer) bool{v.peers.isIntact, func(p *peer) bool { return v.peers.isIntact(p) || v.peers.isAvailable(p) }}
	}
	for _, isSelected := range selections {
		plan.voters = v.admitVoters(isSelected, isForced)
		hasSelectedQuorum := hasQuorum(plan.voters, func(voter batch.Voter) bool {
			return !voter.Incarnation.IsZero() && isSelected(v.peers.findPeer(voter.Name))
		})
		if hasSelectedQuorum && (isForced || !v.omitsEveryQuorum(plan.voters)) {
			return &plan
		}
	}
	return nil
}

func (v *preVote) isIntactWithoutCatchUp(p *peer) bool {
	needsCatchUp := v.log.getLastIndex() > 0 && (p.report.CatchingUp || p.report.Last.Index < v.log.base.Index)
	return v.peers.isIntact(p) && !needsCatchUp
}

// admitVoters returns slots that admit the participants which satisfy isSelected, and those that
// rule 1 of coldStart requires. Of a witness they record only the disk.
func (v *preVote) admitVoters(isSelected func(*peer) bool, isForced bool) []batch.Voter {
	voters := slices.Clone(v.peers.getVoters())
	for i, voter := range voters {
		p := v.peers.findPeer(voter.Name)
		isRecorded := v.peers.isVoting(p) && v.peers.canJoinColdStart(p) && (isSelected(p) || v.log.namesIncarnation(p.report.Incarnation))
		if isRecorded {
			voters[i] = admitIncarnation(voter, &p.report, v.log.getLastIndex()+1)
		}
		if !isRecorded || p.report.Failed {
			voters[i].Incarnation, voters[i].AdmissionIndex, voters[i].AdmissionDeferred = batch.Incarnation{}, 0, !isForced
		}
	}
	return voters
}

// omitsEveryQuorum reports whether a record with these voters would break rule 2 of coldStart.
func (v *preVote) omitsEveryQuorum(voters []batch.Voter) bool {
	isOmitted := func(earlier batch.Voter) bool {
		voter, _ := findVoter(voters, earlier.Name)
		return voter.Incarnation.IsZero() && v.peers.isIntactParticipant(earlier)
	}
	return slices.ContainsFunc(v.log.records, func(record membershipRecord) bool { return record.needsOneOf(isOmitted) })
}
