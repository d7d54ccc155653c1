package sequencer

import (
	"fmt"
	"slices"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/clusterstate"
)

// VoterChangeSetting names a setting that changes with each revocation of a voter's certificate, and with each
// replacement of a voter. A revocation expects the value from before it counted the remaining voters, so it fails if that count is outdated.
const VoterChangeSetting = "latest-voter-revocation"

// HasUnappliedVoterChange reports whether the store lacks a change of VoterChangeSetting that has been ordered.
func (s *Sequencer) HasUnappliedVoterChange() bool {
	ordered, applied := s.builder.GetCluster().State, s.state.saved.GetHead().State
	return ordered != applied && ordered.GetRow(clusterstate.Settings, VoterChangeSetting) != applied.GetRow(clusterstate.Settings, VoterChangeSetting)
}

// invalidateVoterProbes changes VoterChangeSetting if next, which may be nil, replaces a voter.
func (s *Sequencer) invalidateVoterProbes(next *batch.Membership) {
	isNew := func(voter batch.Voter) bool { return !s.authorizer.membership.HasVoter(voter.Name) }
	if next != nil && slices.ContainsFunc(next.Voters, isNew) {
		s.builder.ChangeState(clusterstate.Change{Table: clusterstate.Settings, Key: VoterChangeSetting, Value: fmt.Sprint("replacement ", s.getOpenIndex())})
	}
}
