package consensus

import (
	"slices"

	"github.com/dosmark/tidemark/internal/model/batch"
)

// findSavedIndex returns the highest local batch that the reports prove saved.
// The log equals that of writer, which may be nil, through matched.
func (s *peerSet) findSavedIndex(writer *peer, matched uint64) uint64 {
	index := max(s.findAcknowledgedIndex(), s.findColdStartIndex(), s.findReportedIndex(), s.savedBatches.findContainedIndex(s.log))
	if writer != nil && writer.report.LacksHashes {
		index = max(index, min(writer.report.Watermark.Index, matched))
	}
	return index
}

// recordReferences keeps what p's new report says of batches that the log may not have yet.
func (s *peerSet) recordReferences(p *peer, report *Report) {
	if report.Incarnation != p.report.Incarnation || report.Epoch != p.report.Epoch {
		p.acks = nil
	}
	if report.Ack != 0 {
		p.acks.addReference(report.Ack, report.AckHash)
	}
	if report.Role == RoleWriter {
		s.savedBatches.addReference(report.Watermark.Index, report.Watermark.Hash)
	}
}

// findMatchingAck returns the index through which report's sender has acknowledged this log, and not another branch of its epoch (I16).
func (s *peerSet) findMatchingAck(report *Report) uint64 {
	p := s.findPeer(report.Name)
	if p == s.self || report.LacksHashes {
		return report.Ack
	}
	return min(report.Ack, p.acks.findContainedIndex(s.log))
}

// findAcknowledgedIndex returns the highest local batch (e, i) for which a
// quorum of the incarnations in force at i has acknowledged it or a later local batch of epoch e.
func (s *peerSet) findAcknowledgedIndex() uint64 {
	last := s.log.getLast()
	getAck := func(voter batch.Voter) uint64 {
		if report := s.getCountedReport(voter); report != nil && report.Epoch == last.Epoch {
			return s.findMatchingAck(report)
		}
		return 0
	}
	endIndex := last.Index
	for _, record := range slices.Backward(s.log.records) {
		if record.Membership == nil {
			break
		}
		index := min(endIndex, findQuorumIndex(record.Voters, getAck))
		if position, found := s.log.getPosition(index); found && index >= record.index && position.Epoch == last.Epoch {
			return index
		}
		endIndex = record.index - 1
	}
	return 0
}

// findColdStartIndex returns the index of a cold start's record once every
// incarnation that it names has acknowledged it. A quorum is not enough: the record
// changes several slots, whose previous incarnations may still run on cloned
// machines, and could form a quorum with the voters that lack it.
func (s *peerSet) findColdStartIndex() uint64 {
	record := s.log.getLatestRecord()
	hasAcknowledged := func(voter batch.Voter) bool {
		report := s.getAdmittedReport(voter)
		return report != nil && report.Epoch == s.log.getLast().Epoch && s.findMatchingAck(report) >= record.index
	}
	if s.log.isColdStartPending() && isUnanimous(record.Voters, hasAcknowledged) {
		return record.index
	}
	return 0
}

// findReportedIndex returns the highest local batch that a peer knows to be
// saved. It serves voters that miss acknowledgements or replay older batches.
// A peer's watermark says nothing about a local batch that is not proved equal to the peer's.
func (s *peerSet) findReportedIndex() (index uint64) {
	for _, p := range s.all {
		for _, saved := range [...]batch.Position{p.report.Base, p.report.Watermark} {
			if saved.Index > index && s.log.containsPosition(saved) {
				index = saved.Index
			}
		}
	}
	return index
}
