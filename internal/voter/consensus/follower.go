package consensus

import (
	"cmp"
	"slices"
	"time"

	"github.com/dosmark/tidemark/internal/model/batch"
)

// follower is a voter that is not the writer: it votes, and copies the writer's log.
type follower struct {
	*baseState
	// matched is the index through which the log is known to equal the writer's.
	matched uint64
	// reordered holds batches that overtook their predecessors or found the
	// backlog full, by index. The writer's window bounds it.
	reordered map[uint64]batch.Batch
	// reorderedExtensions holds other followers' batches that overtook their predecessors, by index. Their logs bound it.
	reorderedExtensions map[uint64]batch.Batch

	// The remaining fields outlast the epoch.

	silence silenceTracker
	// arrivalCount is Progress.ArrivalCount.
	arrivalCount uint64
	// writerReport is the last report of the last writer, which explains the next epoch.
	writerReport Report
	// witnessEpoch is the last epoch in which this voter voted as a witness, or 0.
	witnessEpoch uint64
	// extensionTime is when this voter next offers its batches.
	extensionTime time.Duration
}

func (f *follower) runStep() {
	f.grantVote()
	f.offerExtensions()
	writer := f.findPresentWriter()
	if writer == nil {
		return
	}
	// At index 0 the positions differ if the cluster was restored from a backup.
	saved, base := f.log.watermark, writer.report.Base
	isBehindWritersLog := saved.Index < base.Index || saved.Index == 0 && saved != base
	// Until the writer has saved a batch, every other store may be behind this one, and could supply no snapshot.
	needsRequests := f.apply.lacksRequests && writer.report.Watermark.Epoch == f.state.Epoch
	// A duplicate receives no batches, so it would catch up again and again.
	if (isBehindWritersLog || needsRequests) && !writer.report.Echo.IsDuplicate {
		f.apply.startCatchUp()
	}
	// A writer that waits for its disk ships nothing, and must learn whether this disk is any better.
	if writer.report.Slow {
		f.disk.requestProbe(f.now)
	}
}

// endEpoch also records whether the epoch's writer has failed.
func (f *follower) endEpoch() {
	f.matched, f.reordered, f.reorderedExtensions = 0, nil, nil
	last := &f.writerReport
	if p := f.peers.findPeer(last.Name); p != nil && last.Epoch == f.state.Epoch && (!last.Handover.Planned || last.Slow || last.Stalled) {
		p.backoff.recordFailure(f.now)
	}
}

// grantVote votes for the first acceptable candidate of the current epoch.
func (f *follower) grantVote() {
	for _, p := range f.peers.all {
		request := &p.report
		if f.failure != nil && !request.Echo.accepts(f.state.Incarnation) {
			continue // A witness's vote ends its incarnation, and this one would not count.
		}
		if f.state.Vote.IsZero() && request.Epoch == f.state.Epoch && request.Role.isCandidate() &&
			f.peers.wouldVote(&f.self.report, request.Last, request.Role == RoleColdCandidate) {
			f.state.Vote = request.Incarnation
			if f.failure != nil {
				f.witnessEpoch = f.state.Epoch
			}
		}
	}
}

// getReportedVote returns the vote in the current epoch once it is on disk, or at once if it is a witness's.
func (f *follower) getReportedVote() batch.Incarnation {
	switch {
	case f.witnessEpoch == f.state.Epoch:
		return f.state.Vote
	case f.disk.state.Epoch == f.state.Epoch && f.failure == nil:
		return f.disk.state.Vote
	default:
		return batch.Incarnation{}
	}
}

// isSuccessor reports whether the writer has handed over to this voter, and it holds the last batch.
func (f *follower) isSuccessor() bool {
	writer := f.findPresentWriter()
	// The own report does not show a catch-up that began in this step.
	if writer == nil || writer.report.Handover.Successor != f.self.name || f.apply.isCatchingUp {
		return false
	}
	last := f.log.getLast()
	return last.Epoch == f.state.Epoch && last.Index >= writer.report.Handover.Index && f.peers.isSelfCounted() && f.self.report.canWrite()
}

// receiveBatch takes a batch from the writer of the current epoch.
func (f *follower) receiveBatch(b batch.Batch) {
	if f.apply.isCatchingUp {
		return
	}
	if b.GetIndex() <= f.matched {
		f.arrivalCount++
	}
	// A batch that must wait is kept, since a retransmission would stall the follower for its timeout.
	if b.GetIndex() > f.log.getLastIndex() && f.isBacklogFull() || !f.acceptBatch(b) {
		if f.reordered == nil {
			f.reordered = map[uint64]batch.Batch{}
		}
		f.reordered[b.GetIndex()] = b
		return
	}
	f.acceptWaitingBatches(b.GetIndex())
}

// acceptWaitingBatches accepts the batches that follow afterIndex, while the backlog has room.
func (f *follower) acceptWaitingBatches(afterIndex uint64) {
	for index := afterIndex; !f.apply.isCatchingUp; index++ {
		delete(f.reordered, index)
		if next, found := f.reordered[index+1]; !found || f.isBacklogFull() || !f.acceptBatch(next) {
			return
		}
	}
}

// isBacklogFull reports whether this voter's log or store is too far behind to
// take more. Batches that only wait for the quorum do not count: the writer bounds those.
func (f *follower) isBacklogFull() bool {
	waitingSize := f.log.getSize(f.apply.index, f.log.watermark.Index)
	if f.failure == nil {
		// A saved batch can wait for both, and must count once.
		waitingSize = max(waitingSize, f.log.getSize(f.disk.submitted, f.log.getLastIndex()))
	}
	return waitingSize > f.limits.WindowSize
}

// acceptBatch makes b part of the log, in place of any conflicting suffix of earlier
// epochs. It returns false if the log lacks b's predecessor, or is on another branch of the current epoch.
func (f *follower) acceptBatch(b batch.Batch) bool {
	index := b.GetIndex()
	if index <= f.log.watermark.Index {
		return true
	}
	previous, found := f.log.getPosition(index - 1)
	if !found || b.CheckFollows(previous) != nil {
		return false
	}
	if !f.log.containsPosition(b.GetPosition()) {
		// The writer was reverted. This voter may have acknowledged its own branch, so it must acknowledge no other (I16).
		if index <= f.log.getLastIndex() && f.log.getLast().Epoch == f.state.Epoch {
			return false
		}
		f.truncateLog(previous.Index)
		f.log.appendBatch(b)
	}
	f.matched = max(f.matched, index)
	return true
}

func (f *follower) truncateLog(afterIndex uint64) {
	f.log.truncateAfter(afterIndex)
	f.disk.truncateLog(afterIndex)
	f.matched = min(f.matched, afterIndex)
}

// listCatchUpSources ranks first the voters that are far enough ahead for the writer to continue from.
// Among them, it prefers those that have the request IDs, then the admitted ones, since the previous release reports only that,
// then those that receive this voter's messages, then those in this region.
func (f *follower) listCatchUpSources() (addresses []string) {
	var base batch.Position
	var clusterID batch.ClusterID
	if writer := f.findWriter(); writer != nil {
		base, clusterID = writer.report.Base, writer.report.ClusterID
	}
	// A store without a cluster ID accepts any history, such as that of a voter which a restore has left behind.
	isEligible := func(p *peer) bool {
		if isSameBackup(p.report.Watermark, base) && p.report.Watermark != base {
			return false // Its start cursor has lost the election.
		}
		return !f.log.clusterID.IsZero() || f.peers.isPresent(p) && p.report.ClusterID == clusterID
	}
	own, _ := findVoter(f.peers.configuredVoters, f.self.name)
	isUsable := func(p *peer) bool {
		return f.peers.isPresent(p) && !p.report.CatchingUp && p.report.Watermark.Index >= base.Index
	}
	isNeighbor := func(p *peer) bool { return f.peers.getRegion(p.name) == own.Region }
	compareSources := func(a, b *peer) int {
		order := compareBools(isUsable(b), isUsable(a))
		if isUsable(a) && isUsable(b) {
			order = cmp.Or(compareBools(a.report.LacksRequests, b.report.LacksRequests), compareBools(b.report.Admitted, a.report.Admitted),
				compareBools(f.peers.isConnected(b), f.peers.isConnected(a)), compareBools(isNeighbor(b), isNeighbor(a)))
		}
		return cmp.Or(order, comparePositions(b.report.Watermark, a.report.Watermark))
	}
	for _, p := range slices.SortedStableFunc(slices.Values(f.peers.all), compareSources) {
		if p != f.self && p.address != "" && isEligible(p) {
			addresses = append(addresses, p.address)
		}
	}
	return addresses
}
