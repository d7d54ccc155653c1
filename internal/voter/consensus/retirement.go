package consensus

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/dosmark/tidemark/internal/config"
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
	// HistoryCoverage is nil for an archive that keeps nothing, and for a voter of the previous release, which has LacksCoverage.
	HistoryCoverage *coverage.Summary
	LacksCoverage   bool
}

// SetArchiveState sets Health.ArchiveState.
func (m *StateMachine) SetArchiveState(state ArchiveState) { m.reporter.archiveState = state }

// ListVotersWithoutCoverage returns the incarnations of the running voters of the previous release, by name.
func (m *StateMachine) ListVotersWithoutCoverage() map[string]batch.Incarnation {
	incarnations := map[string]batch.Incarnation{}
	for _, p := range m.peers.all {
		if m.peers.isPresent(p) && p.report.LacksCoverage {
			incarnations[p.name] = p.report.Incarnation
		}
	}
	return incarnations
}

// SetListedCoverage records what one of ListVotersWithoutCoverage has listed, or nil if it has not answered.
func (m *StateMachine) SetListedCoverage(name string, incarnation batch.Incarnation, summary *coverage.Summary) {
	if p := m.peers.findPeer(name); p != nil && p.report.Incarnation == incarnation {
		p.listedCoverage = summary
	}
}

// CheckReplacement returns ErrHistoryNotCopied if this voter is the writer, and the replacement of oldName could lose history.
func (m *StateMachine) CheckReplacement(oldName string) error {
	if !m.writer.IsWriting() {
		return nil
	}
	return m.peers.checkRetirement(func(voter batch.Voter) bool { return voter.Name == oldName }, nil)
}

// checkRetirement returns ErrHistoryNotCopied unless the voters that isLeaving selects have no history that the others lack.
// While one of them runs, every remaining voter with a working archive must have finished its copy. In any case half of the remaining voters must have.
// Each one's archive must also be covered by those of the remaining voters. With abandonedNames, only that is required, and only of the others.
func (s *peerSet) checkRetirement(isLeaving func(batch.Voter) bool, abandonedNames []string) error {
	voters := s.getVoters()
	if !slices.ContainsFunc(voters, isLeaving) {
		return nil
	}
	isRunning := func(voter batch.Voter) bool { return s.isPresent(s.findPeer(voter.Name)) }
	removesArchive := slices.ContainsFunc(voters, func(voter batch.Voter) bool { return isLeaving(voter) && isRunning(voter) })
	remaining := slices.DeleteFunc(slices.Clone(voters), isLeaving)
	isArchiving := func(voter batch.Voter) bool { return s.hasWorkingArchive(s.findPeer(voter.Name)) }
	incompleteNames := listNames(remaining, func(voter batch.Voter) bool { return isArchiving(voter) && s.findPeer(voter.Name).report.CopiesHistory })
	completeCount := len(listNames(remaining, isArchiving)) - len(incompleteNames)
	if len(abandonedNames) == 0 && len(incompleteNames) > 0 && (removesArchive || 2*completeCount < len(remaining)) {
		return fmt.Errorf("%w: it is incomplete on %s, and tidemark status there gives the reason; wait, or pass --abandon-history to lose what is not copied",
			ErrHistoryNotCopied, strings.Join(incompleteNames, ", "))
	}
	isHolder := func(voter batch.Voter) bool {
		return isLeaving(voter) && s.hasUniqueHistory(voter, isLeaving) && !slices.Contains(abandonedNames, voter.Name)
	}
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

// hasWorkingArchive reports whether p runs and its storage has not failed. Any other voter neither copies nor covers history.
func (s *peerSet) hasWorkingArchive(p *peer) bool { return s.isPresent(p) && !p.report.Failed }

// hasUniqueHistory reports whether holder may have a change, within its limits, that no other running voter has.
// The voters that isLeaving selects cover nothing.
func (s *peerSet) hasUniqueHistory(holder batch.Voter, isLeaving func(batch.Voter) bool) bool {
	holderPeer := s.findPeer(holder.Name)
	summary := holderPeer.report.HistoryCoverage
	if s.isArchiveUnknown(holder) {
		summary = &coverage.Unknown
	}
	var remaining, witnesses []*coverage.Summary
	for _, voter := range s.getVoters() {
		p := s.findPeer(voter.Name)
		held := cmp.Or(p.report.HistoryCoverage, p.listedCoverage)
		if !s.hasWorkingArchive(p) || held == nil {
			continue
		}
		witnesses = append(witnesses, held)
		if p != holderPeer && !isLeaving(voter) {
			remaining = append(remaining, held)
		}
	}
	return summary != nil && !summary.IsCoveredBy(remaining, witnesses, !s.isPresent(holderPeer))
}

// isArchiveUnknown reports whether voter has had a disk, and has not described its archive since this voter started.
func (s *peerSet) isArchiveUnknown(voter batch.Voter) bool {
	report := &s.findPeer(voter.Name).report
	return voter.Disk != 0 && (report.Name == "" || report.LacksCoverage)
}

// listAbandonedNames returns the voters to which VoterChange.AbandonsHistory applies: those that leave and have had a disk, and are down
// or do not describe their archives. Only if there is none, it applies to all that leave. So a dead voter never costs the history of a running one.
func (s *peerSet) listAbandonedNames(newSlots []config.Slot) []string {
	leaving := slices.DeleteFunc(slices.Clone(s.getVoters()), func(voter batch.Voter) bool {
		return slices.ContainsFunc(newSlots, func(slot config.Slot) bool { return slot.Name == voter.Name })
	})
	isSilent := func(voter batch.Voter) bool {
		return s.isArchiveUnknown(voter) || voter.Disk != 0 && !s.isPresent(s.findPeer(voter.Name))
	}
	hasSilentVoter := slices.ContainsFunc(leaving, isSilent)
	return listNames(leaving, func(voter batch.Voter) bool { return !hasSilentVoter || isSilent(voter) })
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
