package sequencer

import (
	"fmt"
	"slices"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/clusterstate"
)

// VoterChangeSetting names a setting that changes with each revocation of a voter's certificate, and with each
// change of the slots. A revocation expects the value from before it counted the remaining voters, so it fails if that count is outdated.
const VoterChangeSetting = "latest-voter-revocation"

// HasUnappliedVoterChange reports whether the store lacks a change of VoterChangeSetting that has been ordered.
func (s *Sequencer) HasUnappliedVoterChange() bool {
	ordered, applied := s.builder.GetCluster().State, s.state.saved.GetHead().State
	return ordered != applied && ordered.GetRow(clusterstate.Settings, VoterChangeSetting) != applied.GetRow(clusterstate.Settings, VoterChangeSetting)
}

// invalidateVoterProbes changes VoterChangeSetting if next, which may be nil, changes the slots.
func (s *Sequencer) invalidateVoterProbes(next *batch.Membership) {
	isSameSlot := func(a, b batch.Voter) bool { return a.Name == b.Name && a.Transition == b.Transition }
	previous := s.authorizer.membership
	if next != nil && (previous == nil || !slices.EqualFunc(previous.Voters, next.Voters, isSameSlot)) {
		s.builder.ChangeState(clusterstate.Change{Table: clusterstate.Settings, Key: VoterChangeSetting, Value: fmt.Sprint("replacement ", s.getOpenIndex())})
	}
}
