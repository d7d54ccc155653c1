package consensus

import (
	"slices"

	"github.com/dosmark/tidemark/internal/model/batch"
)

// findSavedIndex returns the highest local batch that the reports prove saved.
// The log equals that of writer, which may be nil, through matched.
func (s *peerSet) findSavedIndex(writer *peer, matched uint64) uint64 {
	index := max(s.findAcknowledgedIndex(), s.findColdStartIndex(), s.findReportedIndex())
	if writer != nil {
		index = max(index, min(writer.report.Watermark.Index, matched))
	}
	return index
}

// findAcknowledgedIndex returns the highest local batch (e, i) for which a
// quorum of the incarnations in force at i has acknowledged epoch e at i or later.
func (s *peerSet) findAcknowledgedIndex() uint64 {
	last := s.log.getLast()
	getAck := func(voter batch.Voter) uint64 {
		if report := s.getCountedReport(voter); report != nil && report.Epoch == last.Epoch {
			return report.Ack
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
		return report != nil && report.Epoch == s.log.getLast().Epoch && report.Ack >= record.index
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
