package consensus

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/dosmark/tidemark/internal/model/batch"
)

// ErrHistoryNotCopied reports that the retirement of a disk could lose history.
var ErrHistoryNotCopied = errors.New("the remaining voters do not have all of the history")

// ArchiveState is what a voter's archive lacks.
type ArchiveState struct {
	// CopiesHistory is true while the archive lacks changes that another voter may supply.
	CopiesHistory bool
	// LacksHistorySpace is true if another voter has changes for which this one's disk is too small.
	LacksHistorySpace bool
	// HasAllHistory is true if the archive is enabled, and has every unexpired change that the other voters have listed.
	HasAllHistory bool
	// AwaitsHistoryListing is true while LacksHistorySpace is unknown, after a start.
	AwaitsHistoryListing bool
}

// SetArchiveState sets Health.ArchiveState.
func (m *StateMachine) SetArchiveState(state ArchiveState) { m.reporter.archiveState = state }

// CheckReplacement returns ErrHistoryNotCopied if this voter is the writer, and the replacement of oldName could lose history.
func (m *StateMachine) CheckReplacement(oldName string) error {
	if !m.writer.IsWriting() {
		return nil
	}
	return m.peers.checkRetirement(func(voter batch.Voter) bool { return voter.Name == oldName })
}

// checkRetirement returns ErrHistoryNotCopied unless the voters that isLeaving selects have no history that the others lack.
// While one of them runs, every remaining voter that runs must have finished its copy. In any case half of the remaining voters must have.
func (s *peerSet) checkRetirement(isLeaving func(batch.Voter) bool) error {
	voters := s.getVoters()
	if !slices.ContainsFunc(voters, isLeaving) {
		return nil
	}
	isRunning := func(voter batch.Voter) bool { return s.isPresent(s.findPeer(voter.Name)) }
	removesArchive := slices.ContainsFunc(voters, func(voter batch.Voter) bool { return isLeaving(voter) && isRunning(voter) })
	remaining := slices.DeleteFunc(slices.Clone(voters), isLeaving)
	incompleteNames := listNames(remaining, func(voter batch.Voter) bool { return isRunning(voter) && s.findPeer(voter.Name).report.CopiesHistory })
	completeCount := len(listNames(remaining, isRunning)) - len(incompleteNames)
	if len(incompleteNames) > 0 && (removesArchive || 2*completeCount < len(remaining)) {
		return fmt.Errorf("%w: it is incomplete on %s, and tidemark status there gives the reason; wait, or pass --abandon-history to lose what is not copied",
			ErrHistoryNotCopied, strings.Join(incompleteNames, ", "))
	}
	listRunningNames := func(isSelected func(ArchiveState) bool) []string {
		return listNames(remaining, func(voter batch.Voter) bool {
			return isRunning(voter) && isSelected(s.findPeer(voter.Name).report.ArchiveState)
		})
	}
	// Archives that their disks limit always differ a little, so one that has all of the history suffices.
	if !removesArchive || len(listRunningNames(func(state ArchiveState) bool { return state.HasAllHistory })) > 0 {
		return nil
	}
	if names := listRunningNames(func(state ArchiveState) bool { return state.LacksHistorySpace }); len(names) > 0 {
		return fmt.Errorf("%w: the disks of %s lack space for the oldest part; enlarge one, or pass --abandon-history to lose that part",
			ErrHistoryNotCopied, strings.Join(names, ", "))
	}
	if names := listRunningNames(func(state ArchiveState) bool { return state.AwaitsHistoryListing }); len(names) > 0 {
		return fmt.Errorf("%w: it has not been compared on %s since the restart; repeat the command in a few seconds", ErrHistoryNotCopied, strings.Join(names, ", "))
	}
	return nil // The caller requires a quorum of the remaining voters to run.
}

// ListUnreadyVoters returns the names of the voters that are down, not admitted, or still copying the history. Learners do not count.
func (s Status) ListUnreadyVoters() (names []string) {
	for _, voter := range s.Voters {
		if voter.Transition != batch.TransitionLearner && (voter.State != StateAdmitted || voter.CopiesHistory) {
			names = append(names, voter.Name)
		}
	}
	return names
}
