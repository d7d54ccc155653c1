package consensus

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/coverage"
)

// ErrHistoryNotCopied reports that the retirement of a disk could lose history.
var ErrHistoryNotCopied = errors.New("the remaining voters do not have all of the history")

// ArchiveState is what a voter's archive lacks.
type ArchiveState struct {
	// CopiesHistory is true while the archive lacks changes that another voter may supply.
	CopiesHistory bool
	// LacksHistorySpace is true if another voter has changes for which this one's disk is too small.
	LacksHistorySpace bool
	HistoryCoverage   coverage.Summary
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
// Each one's archive must also be covered by that of a remaining voter.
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
	isHolder := func(voter batch.Voter) bool { return isLeaving(voter) && s.hasUniqueHistory(voter, isLeaving) }
	if names := listNames(voters, func(voter batch.Voter) bool { return isHolder(voter) && s.isArchiveUnknown(voter) }); len(names) > 0 {
		return fmt.Errorf("%w: they have dropped old changes, and the writer has no report of the archive of %s; start or upgrade any of these, "+
			"or pass --abandon-history, which loses only the changes that no remaining voter has", ErrHistoryNotCopied, strings.Join(names, ", "))
	}
	if names := listNames(voters, isHolder); len(names) > 0 {
		return fmt.Errorf("%w: none reaches as far back as %s; start any of these that is down, give a remaining voter as much disk space and the same [history] settings, "+
			"or pass --abandon-history to lose the oldest part", ErrHistoryNotCopied, strings.Join(names, ", "))
	}
	return nil // The caller requires a quorum of the remaining voters to run.
}

// hasUniqueHistory reports whether holder's latest report, however old, has history that no other running voter covers.
// Without a report, holder may have any change. The voters that isLeaving selects cover nothing.
func (s *peerSet) hasUniqueHistory(holder batch.Voter, isLeaving func(batch.Voter) bool) bool {
	required, isUnknown := s.findPeer(holder.Name).report.HistoryCoverage.Required, s.isArchiveUnknown(holder)
	if required == (coverage.Extent{}) && !isUnknown {
		return false
	}
	var covering, remaining []coverage.Extent
	for _, voter := range s.getVoters() {
		p := s.findPeer(voter.Name)
		summary := p.report.HistoryCoverage
		if voter.Name == holder.Name || !s.isPresent(p) || p.report.Failed || summary.IsUnknown {
			continue
		}
		isCovering := isUnknown && !summary.LacksOldHistory || !isUnknown && summary.Held.CoversExtent(required)
		switch {
		case isCovering && !isLeaving(voter):
			return false
		case isCovering:
			covering = append(covering, summary.Held)
		case !isLeaving(voter):
			remaining = append(remaining, summary.Held)
		}
	}
	// A new voter does not know why earlier changes are gone, so it is also compared with the leaving voters that cover holder.
	return !slices.ContainsFunc(remaining, func(held coverage.Extent) bool { return slices.ContainsFunc(covering, held.ContainsExtent) })
}

// isArchiveUnknown reports whether voter has had a disk, and has not described its archive since this voter started.
func (s *peerSet) isArchiveUnknown(voter batch.Voter) bool {
	report := &s.findPeer(voter.Name).report
	return voter.Disk != 0 && (report.Name == "" || report.HistoryCoverage.IsUnknown)
}

// ListUniqueHistoryHolders returns the names of the voters whose disk could not be lost, with those that are leaving, without a loss of history.
func (m *StateMachine) ListUniqueHistoryHolders() []string {
	voters := m.peers.getVoters()
	return listNames(voters, func(voter batch.Voter) bool {
		return len(voters) > 1 && m.peers.hasUniqueHistory(voter, isLeavingVoter)
	})
}

func isLeavingVoter(voter batch.Voter) bool { return voter.Transition == batch.TransitionLeaving }

// ListUnreadyVoters returns the names of the voters that are down, not admitted, or still copying the history. Learners do not count.
func (s Status) ListUnreadyVoters() (names []string) {
	for _, voter := range s.Voters {
		if voter.Transition != batch.TransitionLearner && (voter.State != StateAdmitted || voter.CopiesHistory) {
			names = append(names, voter.Name)
		}
	}
	return names
}
