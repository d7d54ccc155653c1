package consensus

import (
	"slices"

	"github.com/dosmark/tidemark/internal/model/batch"
)

// getAck returns this voter's acknowledgement. It is 0 unless the last
// confirmed batch is of the promised epoch: a voter that has seen a later epoch
// may have voted for a log that lacks the batch.
func (n *Node) getAck() uint64 {
	confirmed, found := n.log.getPosition(n.disk.confirmed)
	if !found || confirmed.Epoch != n.state.Epoch || !n.isAdmitted() || n.failure != nil {
		return 0
	}
	return confirmed.Index
}

func (n *Node) advanceWatermark() {
	if index := max(n.findAcknowledgedIndex(), n.findColdStartIndex(), n.findReportedIndex()); index > n.log.watermark.Index {
		n.log.advanceWatermark(index)
	}
}

// findAcknowledgedIndex returns the highest local batch (e, i) for which a
// quorum of the incarnations in force at i has acknowledged epoch e at i or later.
func (n *Node) findAcknowledgedIndex() uint64 {
	last := n.log.getLast()
	getAck := func(voter batch.Voter) uint64 {
		if report := n.getCountedReport(voter); report != nil && report.Epoch == last.Epoch {
			return report.Ack
		}
		return 0
	}
	endIndex := last.Index
	for _, record := range slices.Backward(n.log.records) {
		if record.Membership == nil {
			break
		}
		index := min(endIndex, findQuorumIndex(record.Voters, getAck))
		if position, found := n.log.getPosition(index); found && index >= record.index && position.Epoch == last.Epoch {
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
func (n *Node) findColdStartIndex() uint64 {
	record := n.log.getLatestRecord()
	hasAcknowledged := func(voter batch.Voter) bool {
		report := n.getAdmittedReport(voter)
		return report != nil && report.Epoch == n.log.getLast().Epoch && report.Ack >= record.index
	}
	if n.log.isColdStartPending() && isUnanimous(record.Voters, hasAcknowledged) {
		return record.index
	}
	return 0
}

// findReportedIndex returns the highest local batch that a peer knows to be
// saved. It serves voters that miss acknowledgements or replay older batches.
// A peer's watermark says nothing about a local batch that is not proved equal to the peer's.
func (n *Node) findReportedIndex() (index uint64) {
	for _, p := range n.peers {
		for _, saved := range [...]batch.Position{p.report.Base, p.report.Watermark} {
			if saved.Index > index && n.log.containsPosition(saved) {
				index = saved.Index
			}
		}
	}
	if writer := n.findWriter(); writer != nil {
		index = max(index, min(writer.report.Watermark.Index, n.following.matched))
	}
	return index
}

// releaseSavedBatches frees the saved batches that are confirmed and applied, and
// that either every member has or Limits.RetainedSize has no room for.
func (n *Node) releaseSavedBatches() {
	releasable := n.getReleasableIndex()
	replicated := releasable
	for _, voter := range n.getVoters() {
		report := &n.findPeer(voter.Name).report
		if replicated = min(replicated, report.Watermark.Index); report.Ack != 0 {
			replicated = min(replicated, report.Ack) // A restart would take the peer back to here.
		}
	}
	for n.log.base.Index < releasable &&
		(n.log.base.Index < replicated || n.log.getSize(n.log.base.Index, releasable) > n.options.Limits.RetainedSize) {
		n.log.dropOldest()
	}
}
