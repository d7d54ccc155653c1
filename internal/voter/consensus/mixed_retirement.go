package consensus

import (
	"fmt"
	"slices"
	"strings"

	"github.com/dosmark/tidemark/internal/config"
	"github.com/dosmark/tidemark/internal/model/batch"
)

// checkMixedRetirement returns ErrHistoryNotCopied if a change to newSlots would have to wait for the history beside
// a voter of the previous release. That voter could become the writer, and would complete the change without a check (K1320).
// abandonedNames is as for checkRetirement.
func (s *peerSet) checkMixedRetirement(newSlots []config.Slot, abandonedNames []string) error {
	names := listNames(s.getVoters(), func(voter batch.Voter) bool { return s.findPeer(voter.Name).report.LacksCoverage })
	if len(names) == 0 {
		return nil
	}
	err := s.checkRetirement(func(voter batch.Voter) bool {
		return voter.Transition != batch.TransitionLearner && !slices.ContainsFunc(newSlots, func(slot config.Slot) bool { return slot.Name == voter.Name })
	}, abandonedNames)
	if err != nil {
		return fmt.Errorf("%w; the change cannot wait for the history while an earlier release runs on %s", err, strings.Join(names, ", "))
	}
	return nil
}
