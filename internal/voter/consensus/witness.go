package consensus

import "github.com/dosmark/tidemark/internal/model/batch"

// A witness is a voter that can read its log but not write to it, as with a full disk.
// A cold start needs it, because it may hold the only copy of a saved batch.
//
// Its vote is not durable. That is safe because every other participant's is, and
// because the vote ends its incarnation: it never joins a quorum of an earlier epoch.

// offerExtensions sends a witness's batches to the voters whose logs they
// continue. It cannot stand itself, and votes for no log that lacks them.
func (f *follower) offerExtensions() {
	if f.failure == nil || !f.isPreVoting(f.self) || !f.self.report.Intact || f.now < f.extensionTime {
		return
	}
	f.extensionTime = f.now + extensionInterval
	for _, p := range f.peers.all {
		// Release 0.1.0, which reports no disk, rejects an extension.
		if last := p.report.Last; f.isPreVoting(p) && !p.report.Failed && p.report.Disk != 0 && f.log.containsPosition(last) {
			for _, b := range f.log.getBatches(last.Index, f.log.findTaskEnd(last.Index, f.log.getLastIndex())) {
				f.sendMessage(p.name, p.address, &Append{Epoch: NoWriterEpoch, Batch: b})
			}
		}
	}
}

// extendLog takes a witness's batch. It truncates nothing, so no promise is withdrawn.
func (f *follower) extendLog(b batch.Batch) {
	if !f.apply.isCatchingUp && !f.isBacklogFull() && b.GetEpoch() <= f.state.Epoch && b.CheckFollows(f.log.getLast()) == nil {
		f.log.appendBatch(b)
	}
}
