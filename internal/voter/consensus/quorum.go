package consensus

import (
	"slices"

	"github.com/dosmark/tidemark/internal/model/batch"
)

// hasQuorum reports whether the slots that satisfy isCounted are a majority of each configuration of voters (I1).
func hasQuorum(voters []batch.Voter, isCounted func(batch.Voter) bool) bool {
	return hasMajority(listOldSlots(voters), isCounted) && (!isJoint(voters) || hasMajority(listNewSlots(voters), isCounted))
}

// isJoint reports whether a quorum of voters needs a majority of the old slots and one of the new slots.
func isJoint(voters []batch.Voter) bool {
	return hasTransition(voters, batch.TransitionIncoming, batch.TransitionOutgoing)
}

// listOldSlots returns the configuration before the change that is in progress, if any.
func listOldSlots(voters []batch.Voter) []batch.Voter {
	return omitTransitions(voters, batch.TransitionLearner, batch.TransitionIncoming)
}

// listNewSlots returns the configuration after the change that is in progress, if any.
func listNewSlots(voters []batch.Voter) []batch.Voter {
	return omitTransitions(voters, batch.TransitionLeaving, batch.TransitionOutgoing)
}

// listDecidingSlots returns a configuration of which every quorum of voters, and of any record that can follow it, holds a majority.
func listDecidingSlots(voters []batch.Voter) []batch.Voter {
	return omitTransitions(voters, batch.TransitionLearner, batch.TransitionOutgoing)
}

func hasTransition(voters []batch.Voter, transitions ...batch.Transition) bool {
	for index := range voters {
		if voters[index].Transition != "" && slices.Contains(transitions, voters[index].Transition) {
			return true
		}
	}
	return false
}

// omitTransitions returns voters itself if it has none of transitions.
func omitTransitions(voters []batch.Voter, transitions ...batch.Transition) []batch.Voter {
	if !hasTransition(voters, transitions...) {
		return voters
	}
	return slices.DeleteFunc(slices.Clone(voters), func(voter batch.Voter) bool { return slices.Contains(transitions, voter.Transition) })
}

// hasMajority reports whether the voters that satisfy isCounted are more than half, in at least two regions.
func hasMajority(voters []batch.Voter, isCounted func(batch.Voter) bool) bool {
	count, region, spansRegions := 0, "", false
	for _, voter := range voters {
		if isCounted(voter) {
			spansRegions = spansRegions || count > 0 && voter.Region != region
			count, region = count+1, voter.Region
		}
	}
	return 2*count > len(voters) && spansRegions
}

// findQuorumIndex returns the highest index that a quorum of voters has acknowledged.
func findQuorumIndex(voters []batch.Voter, getAck func(batch.Voter) uint64) (quorumIndex uint64) {
	for _, voter := range voters {
		index := getAck(voter)
		if index > quorumIndex && hasQuorum(voters, func(other batch.Voter) bool { return getAck(other) >= index }) {
			quorumIndex = index
		}
	}
	return quorumIndex
}

// findSlotIndex returns the index of the voter with that name, or -1.
func findSlotIndex(voters []batch.Voter, name string) int {
	return slices.IndexFunc(voters, func(voter batch.Voter) bool { return voter.Name == name })
}

func findVoter(voters []batch.Voter, name string) (voter batch.Voter, found bool) {
	if index := findSlotIndex(voters, name); index >= 0 {
		return voters[index], true
	}
	return batch.Voter{}, false
}

func listNames(voters []batch.Voter, isListed func(batch.Voter) bool) (names []string) {
	for _, voter := range voters {
		if isListed(voter) {
			names = append(names, voter.Name)
		}
	}
	return names
}

// isUnanimous reports whether every slot that has an incarnation satisfies isCounted.
func isUnanimous(voters []batch.Voter, isCounted func(batch.Voter) bool) bool {
	return !slices.ContainsFunc(voters, func(voter batch.Voter) bool { return !voter.Incarnation.IsZero() && !isCounted(voter) })
}

// getAdmittedReport returns the latest report of voter's slot, or nil unless it
// is from the incarnation that voter names and that incarnation takes part (I6).
func (s *peerSet) getAdmittedReport(voter batch.Voter) *Report {
	if p := s.findPeer(voter.Name); p != nil && p.report.Incarnation == voter.Incarnation && p.report.Admitted && !p.report.Failed {
		return &p.report
	}
	return nil
}

// getCountedReport is getAdmittedReport once the admission is saved. No quorum
// then counts the slot's previous incarnation, which may still be running.
func (s *peerSet) getCountedReport(voter batch.Voter) *Report {
	if voter.AdmissionIndex > s.log.watermark.Index {
		return nil
	}
	return s.getAdmittedReport(voter)
}

// hasAdmittedQuorum reports whether a quorum of the latest membership's incarnations satisfies isCounted.
func (s *peerSet) hasAdmittedQuorum(isCounted func(*peer) bool) bool {
	return hasQuorum(s.getVoters(), func(voter batch.Voter) bool {
		return s.getCountedReport(voter) != nil && isCounted(s.findPeer(voter.Name))
	})
}

// isSelfCounted reports whether this voter is part of its latest membership's quorums.
func (s *peerSet) isSelfCounted() bool {
	voter, isVoting := findVoter(s.getVotingSlots(), s.self.name)
	return isVoting && s.getCountedReport(voter) != nil
}

// wouldVote reports whether the sender of voter accepts a candidate whose log ends at last.
func (s *peerSet) wouldVote(voter *Report, last batch.Position, isColdStart bool) bool {
	if !isColdStart && (voter.Failed || !voter.Admitted) {
		return false
	}
	// A voter that is not a member here may know of saved batches that every member has lost.
	if slices.ContainsFunc(s.all, func(p *peer) bool { return p.hasSavedAfter(last) }) {
		return false
	}
	// Neither log is ahead. The candidate has checked its cursor with hasMedianCursor.
	if isSameBackup(voter.Last, last) {
		return true
	}
	// The shorter branch may be the saved one. The candidate decides that with holdsSavedBranch.
	if voter.isForked() && voter.Last.Epoch == last.Epoch {
		return true
	}
	// A voter that has lost data cannot be a candidate, so its unsaved batches must not block the others.
	return isColdStart && !voter.Intact || comparePositions(last, voter.Last) >= 0
}
