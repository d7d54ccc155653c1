package sim

import (
	"slices"

	"github.com/dosmark/tidemark/internal/model/batch"
)

// These functions restate the quorums of a membership record without the code of package consensus.

func isJoint(voters []batch.Voter) bool {
	return slices.ContainsFunc(voters, func(voter batch.Voter) bool {
		return voter.Transition == batch.TransitionIncoming || voter.Transition == batch.TransitionOutgoing
	})
}

// hasMajority reports whether names holds more than half of the slots whose transition does not satisfy isExcluded.
func hasMajority(voters []batch.Voter, names []string, isExcluded func(batch.Transition) bool) bool {
	lead := 0
	for _, voter := range voters {
		switch {
		case isExcluded(voter.Transition):
		case slices.Contains(names, voter.Name):
			lead++
		default:
			lead--
		}
	}
	return lead > 0
}

func hasQuorum(voters []batch.Voter, names []string) bool {
	return hasMajority(voters, names, batch.Transition.IsAddition) && (!isJoint(voters) || hasMajority(voters, names, batch.Transition.IsRemoval))
}

func listVoterNames(machines []*machine) (names []string) {
	for _, m := range machines {
		names = append(names, m.voterName)
	}
	return names
}

// isSavedBy reports whether copies suffice for the next batch of the journal. A joint record needs
// both majorities. The batches after it can be saved together with the record that ends the change.
func (s *simulation) isSavedBy(copies []*machine, hasRecord bool) bool {
	voters, names := s.journal.membership.Voters, listVoterNames(copies)
	if isJoint(voters) && !hasRecord {
		return hasMajority(voters, names, batch.Transition.IsRemoval)
	}
	return hasQuorum(voters, names)
}

func (s *simulation) countJointPaths(record *batch.Membership) {
	switch cause := record.EpochCause; {
	case !isJoint(record.Voters) || cause == nil:
	case cause.ColdStart:
		s.countPath(pathJointColdStart)
	case cause.Planned:
		s.countPath(pathJointHandover)
	default:
		s.countPath(pathJointFailover)
	}
}
