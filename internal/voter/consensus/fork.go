package consensus

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/dosmark/tidemark/internal/model/batch"
)

// A writer that is reverted to a snapshot seals a second batch at one epoch and index, which forks the epoch. Each
// other voter stays on one branch until a later epoch, so at most one branch is saved (I16). It need not be the longest.
// This file elects a log that has it. journal/reverted-voter.md has the proof.

// errForked reports that each running voter lacks a batch which may be saved.
var errForked = errors.New("start the missing voters, or choose a log with tidemark admin force-quorum --keep-log-of VOTER")

// branchHashSize is the number of bytes that a Branch keeps of each hash.
const branchHashSize = 8

// Branch holds a prefix of the hash of each batch after a report's Watermark. It is a string so that reports are comparable.
type Branch string

func shortenHash(hash batch.Hash) uint64 { return binary.LittleEndian.Uint64(hash[:]) }

func (l *memoryLog) buildBranch() Branch {
	var hashes []byte
	for index := l.watermark.Index + 1; index <= l.getLastIndex(); index++ {
		hashes = binary.LittleEndian.AppendUint64(hashes, shortenHash(l.getBatch(index).GetPosition().Hash))
	}
	return Branch(hashes)
}

// isForked reports whether the sender knows that the last epoch of its log has forked.
func (r *Report) isForked() bool { return r.ForkEpoch != 0 && r.ForkEpoch == r.Last.Epoch }

// getShortHash returns 0 unless the report shows the sender's batch at index.
func (r *Report) getShortHash(index uint64) uint64 {
	switch {
	case index == r.Watermark.Index:
		return shortenHash(r.Watermark.Hash)
	case index < r.Watermark.Index || index-r.Watermark.Index > uint64(len(r.Branch)/branchHashSize):
		return 0
	default:
		endOffset := (index - r.Watermark.Index) * branchHashSize
		return binary.LittleEndian.Uint64([]byte(r.Branch[endOffset-branchHashSize : endOffset]))
	}
}

// updateFork sets the own report's ForkEpoch and Branch. previous is the report's Progress before this update.
func (s *peerSet) updateFork(previous *Progress) {
	own := &s.self.report
	wasForked := own.isForked()
	if slices.ContainsFunc(s.all, s.provesFork) {
		own.ForkEpoch = own.Last.Epoch
	}
	switch {
	case !own.isForked():
		own.Branch = ""
	case !wasForked || own.Last != previous.Last || own.Watermark != previous.Watermark:
		own.Branch = s.log.buildBranch()
	}
}

// provesFork reports whether p's report shows that the last epoch of this log has forked.
func (s *peerSet) provesFork(p *peer) bool {
	own, other := &s.self.report.Last, &p.report.Last
	if other.Epoch != own.Epoch {
		return false
	}
	return p.report.isForked() || other.Index > 0 && s.log.base.Index <= other.Index && other.Index <= own.Index && !s.log.containsPosition(*other)
}

// holdsSavedBranch reports whether the log of candidate has every batch of its last epoch that a supporter holds
// and that may be saved. Without a fork, wouldVote ensures that by the lengths of the logs.
func (s *peerSet) holdsSavedBranch(candidate *Report, isSupporter func(*peer) bool) bool {
	if !candidate.isForked() {
		return true
	}
	isChosen := slices.ContainsFunc(s.all, func(p *peer) bool { return s.isPresent(p) && p.report.ChosenVoter == candidate.Name })
	mayHoldSavedBatch := func(p *peer) bool {
		return isSupporter(p) && s.isIntact(p) && s.mayBeSavedWithout(candidate, &p.report, isSupporter)
	}
	return !s.hasHigherWatermark(candidate) && (isChosen || !slices.ContainsFunc(s.all, mayHoldSavedBatch))
}

// mayBeSavedWithout reports whether a quorum may have acknowledged the first batch that holder has and candidate lacks.
// Only intact supporters are known not to have. The epoch's writer is not, since it is the voter that was reverted.
func (s *peerSet) mayBeSavedWithout(candidate, holder *Report, isSupporter func(*peer) bool) bool {
	if !mayHoldMore(holder, candidate) {
		return false
	}
	if !holder.isForked() {
		return true // Its next report has the hashes.
	}
	index := candidate.Watermark.Index + 1
	for index < holder.Last.Index && holder.getShortHash(index) == candidate.getShortHash(index) {
		index++
	}
	record := s.log.getLatestRecord()
	mayHaveAcknowledged := func(voter batch.Voter) bool {
		p := s.findPeer(voter.Name)
		if voter.Name == record.GetWriter().Name || !isSupporter(p) || !s.isIntact(p) {
			return true
		}
		return mayHoldMore(&p.report, candidate) && (!p.report.isForked() || p.report.getShortHash(index) == holder.getShortHash(index))
	}
	// Another branch may have either half of a joint record as its only configuration. A joint record
	// cannot be abandoned, so the old half alone saves nothing on a branch that shares the record.
	isRecordShared := record.index < index
	return !isRecordShared && hasMajority(listOldSlots(record.Voters), mayHaveAcknowledged) || hasMajority(listDecidingSlots(record.Voters), mayHaveAcknowledged)
}

// mayHoldMore is false if the log of voter ends in an earlier epoch than that of
// candidate, is a prefix of it, or conflicts with its saved batches.
func mayHoldMore(voter, candidate *Report) bool {
	last, savedIndex := voter.Last, candidate.Watermark.Index
	if last.Epoch < candidate.Last.Epoch || last.Index <= savedIndex || candidate.getShortHash(last.Index) == shortenHash(last.Hash) {
		return false
	}
	return !voter.isForked() || voter.getShortHash(savedIndex) == candidate.getShortHash(savedIndex)
}

// checkFork returns an error if a fork lets none of the running voters win an election among them.
func (s *peerSet) checkFork() error {
	if !s.self.report.isForked() {
		return nil
	}
	var logs []string
	for _, voter := range s.getVotingSlots() {
		report := &s.findPeer(voter.Name).report
		if !s.isIntactParticipant(voter) || report.Last.Epoch < s.self.report.Last.Epoch {
			continue
		}
		if s.holdsSavedBranch(report, s.canJoinColdStart) {
			return nil
		}
		logs = append(logs, fmt.Sprintf("%s at %v", voter.Name, report.Last))
	}
	return fmt.Errorf("writer %s was restored from a snapshot, and more than one of these logs may hold saved writes: %s; missing voters: [%s]; %w",
		s.log.getLatestRecord().GetWriter().Name, strings.Join(logs, ", "), strings.Join(s.listMissingVoters(), ", "), errForked)
}

// checkChosenVoter returns an error unless name, which may be empty, is a valid argument of ForceQuorum.
func (s *peerSet) checkChosenVoter(name string) error {
	forkErr := s.checkFork()
	voter, isVoting := findVoter(s.getVotingSlots(), name)
	switch {
	case name == "":
		return forkErr
	case forkErr == nil:
		return errors.New("the running voters need no choice between their logs; omit --keep-log-of")
	case !isVoting:
		return fmt.Errorf("%q is not a voter", name)
	}
	chosen := &s.findPeer(name).report
	if !s.isIntactParticipant(voter) || !chosen.canWrite() {
		return fmt.Errorf("voter %s is not running with intact data on a working disk", name)
	}
	if !chosen.isForked() || s.hasHigherWatermark(chosen) {
		return fmt.Errorf("the log of voter %s ends before the forked epoch, or lacks a saved write", name)
	}
	return nil
}

// hasHigherWatermark reports whether candidate lacks a saved batch. Its watermark follows a peer's within its log.
func (s *peerSet) hasHigherWatermark(candidate *Report) bool {
	return slices.ContainsFunc(s.all, func(p *peer) bool { return p.report.Watermark.Index > candidate.Watermark.Index })
}
