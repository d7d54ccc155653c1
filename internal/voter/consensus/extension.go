package consensus

import (
	"github.com/dosmark/tidemark/internal/model/batch"
)

// canStand is false for a witness, for a stopping voter, and for one that its latest record does not count.
// The vote of each can be needed by a candidate that lacks its batches.
func (s *baseState) canStand() bool {
	return s.failure == nil && !s.isStopping && s.peers.isVoting(s.self)
}

// canExtendLog reports whether this voter may send its batches to p, which should stand in its place:
// because this voter cannot, or because only p is in the preferred region.
func (s *baseState) canExtendLog(p *peer) bool {
	isPreferred := s.peers.getRegion(p.name) == s.preferredRegion && s.peers.getRegion(s.self.name) != s.preferredRegion
	// This voter's own unsynced batches must not leave it (I3).
	return (!s.canStand() || isPreferred) && s.isPreVoting(p) && p.report.canWrite() &&
		s.self.report.Intact && s.disk.authored <= s.disk.synced
}

// findExtensionStart returns the index after which this voter's batches are of use to a log that ends at last.
func (s *baseState) findExtensionStart(last batch.Position) uint64 {
	if s.log.containsPosition(last) {
		return last.Index
	}
	// If this voter cannot stand, its batches of later epochs must replace a conflicting suffix.
	index := s.log.getLastIndex()
	for !s.canStand() && index > s.log.base.Index && s.log.getBatch(index).GetEpoch() > last.Epoch {
		index--
	}
	if index >= last.Index {
		return s.log.getLastIndex()
	}
	return index
}

// offerExtensions sends the batches without which this voter would not vote for their recipient.
func (f *follower) offerExtensions() {
	if !f.isPreVoting(f.self) || f.now < f.extensionTime {
		return
	}
	for _, p := range f.peers.all {
		if f.canExtendLog(p) {
			index := f.findExtensionStart(p.report.Last)
			for _, b := range f.log.getBatches(index, f.log.findTaskEnd(index, f.log.getLastIndex())) {
				f.sendMessage(p.name, p.address, &Append{Epoch: NoWriterEpoch, Batch: b})
				f.extensionTime = f.now + extensionInterval
			}
		}
	}
}

// receiveExtension keeps a batch that has overtaken its predecessor. If only a part of each offer were
// taken, the supporters' logs would outgrow that of each candidate in turn.
func (f *follower) receiveExtension(b batch.Batch) {
	if b.GetIndex() > f.log.getLastIndex()+1 {
		if f.reorderedExtensions == nil {
			f.reorderedExtensions = map[uint64]batch.Batch{}
		}
		f.reorderedExtensions[b.GetIndex()] = b
		return
	}
	for found := true; found; b, found = f.reorderedExtensions[b.GetIndex()+1] {
		delete(f.reorderedExtensions, b.GetIndex())
		f.extendLog(b)
	}
}

// extendLog takes another follower's batch. That replaces only batches of earlier epochs than its
// own. Its writer was elected without them, so no acknowledgement of this voter has saved them.
func (f *follower) extendLog(b batch.Batch) {
	previous := f.log.getLast()
	if b.GetEpoch() > previous.Epoch && b.GetIndex() > f.log.watermark.Index && b.GetIndex() <= previous.Index {
		previous, _ = f.log.getPosition(b.GetIndex() - 1)
	}
	if !f.apply.isCatchingUp && !f.isBacklogFull() && b.GetEpoch() <= f.state.Epoch && b.CheckFollows(previous) == nil {
		f.truncateLog(previous.Index)
		f.log.appendBatch(b)
	}
}
