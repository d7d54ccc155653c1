package consensus

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/dosmark/tidemark/internal/model/batch"
)

// following is a follower's state in one epoch.
type following struct {
	// matched is the index through which the log is known to equal the writer's.
	matched uint64
	// reordered holds batches that overtook their predecessors on another
	// connection or found the backlog full, by index. The writer's window bounds it.
	reordered map[uint64]batch.Batch

	// writerName and handover are from the last writer's last report. They
	// outlast the epoch, to explain the next one.
	writerName string
	handover   Handover
}

func (n *Node) stepFollower() {
	n.grantVote()
	if writer := n.findWriter(); writer != nil && n.isPresent(writer) {
		n.checkRetainedBatches(writer.report.Base)
		n.acceptHandover(writer.report.Handover)
	}
	if n.role == RoleFollower {
		n.considerCandidacy()
	}
}

// followWriter records a sign of life from the writer of the current epoch.
func (n *Node) followWriter() {
	n.role, n.candidacy = RoleFollower, candidacy{}
	n.electionTime, n.forceQuorumEndTime = n.now+ElectionTimeout, 0
}

func (n *Node) receiveAppend(message *Append) {
	// A writer ships only to voters that have reported its epoch, so a higher one is for an earlier incarnation.
	if message.Epoch != n.state.Epoch || n.role == RoleWriter || n.isForeign(message.Batch.GetClusterID()) {
		return
	}
	n.followWriter()
	if n.isCatchingUp {
		return
	}
	// A batch that must wait is kept, since a retransmission would stall the follower for its timeout.
	if message.Batch.GetIndex() > n.log.getLastIndex() && n.isBacklogFull() || !n.acceptBatch(message.Batch) {
		if n.following.reordered == nil {
			n.following.reordered = map[uint64]batch.Batch{}
		}
		n.following.reordered[message.Batch.GetIndex()] = message.Batch
		return
	}
	n.acceptWaitingBatches(message.Batch.GetIndex())
}

// acceptWaitingBatches accepts the batches that follow afterIndex, while the backlog has room.
func (n *Node) acceptWaitingBatches(afterIndex uint64) {
	for index := afterIndex; ; index++ {
		delete(n.following.reordered, index)
		if next, found := n.following.reordered[index+1]; !found || n.isBacklogFull() || !n.acceptBatch(next) {
			return
		}
	}
}

// isBacklogFull reports whether this voter's log or store is too far behind to
// take more. Batches that only wait for the quorum do not count: the writer bounds those.
func (n *Node) isBacklogFull() bool {
	waitingSize := n.log.getSize(n.apply.index, n.log.watermark.Index)
	if n.failure == nil {
		// A saved batch can wait for both, and must count once.
		waitingSize = max(waitingSize, n.log.getSize(n.disk.submitted, n.log.getLastIndex()))
	}
	return waitingSize > n.options.Limits.WindowSize
}

// acceptBatch makes b part of the log, in place of any conflicting suffix. It
// returns false if the log lacks b's predecessor.
func (n *Node) acceptBatch(b batch.Batch) bool {
	index := b.GetIndex()
	if index <= n.log.watermark.Index {
		return true
	}
	previous, found := n.log.getPosition(index - 1)
	if !found {
		return false
	}
	if err := b.CheckFollows(previous); err != nil {
		if previous == n.log.watermark && previous.Index > 0 {
			n.output.Halt = fmt.Errorf("%w: %w; wipe this voter's data directory", ErrDiverged, err)
		}
		return false
	}
	if !n.log.containsPosition(b.GetPosition()) {
		n.log.truncateAfter(previous.Index)
		n.disk.truncateLog(previous.Index)
		n.log.appendBatch(b)
	}
	n.following.matched = max(n.following.matched, index)
	return true
}

// checkRetainedBatches starts a catch-up if the writer no longer has the batch that this voter needs next.
func (n *Node) checkRetainedBatches(writerBase batch.Position) {
	saved := n.log.watermark
	// At index 0 the positions differ if the cluster was restored from a backup and this voter was not.
	if saved.Index < writerBase.Index || saved.Index == 0 && saved != writerBase {
		n.startCatchUp()
	}
}

func (n *Node) startCatchUp() {
	if !n.isCatchingUp {
		n.isCatchingUp, n.apply.isCatchUpDue = true, true
	}
}

// ListCatchUpSources returns the addresses of the other voters, best first:
// those that are far enough ahead for the writer to continue from, then those in this region.
func (n *Node) ListCatchUpSources() (addresses []string) {
	var neededIndex uint64
	if writer := n.findWriter(); writer != nil {
		neededIndex = writer.report.Base.Index
	}
	ownRegion := n.configuredVoters[findSlot(n.configuredVoters, n.self.name)].Region
	getRank := func(p *peer) int {
		voters := n.getVoters()
		switch slot := findSlot(voters, p.name); {
		case !n.isPresent(p) || p.report.CatchingUp || p.report.Watermark.Index < neededIndex:
			return 2
		case slot < 0 || voters[slot].Region != ownRegion:
			return 1
		default:
			return 0
		}
	}
	for _, p := range slices.SortedStableFunc(slices.Values(n.peers), func(a, b *peer) int {
		return cmp.Or(getRank(a)-getRank(b), comparePositions(b.report.Watermark, a.report.Watermark))
	}) {
		if p != n.self {
			addresses = append(addresses, p.address)
		}
	}
	return addresses
}

// CompleteCatchUp resumes replication from the store's head.
func (n *Node) CompleteCatchUp(head Head) {
	n.isCatchingUp, n.following.reordered = false, nil
	n.disk.next.SyncStore = true
	n.adoptHead(head)
}

// adoptHead continues from the store's head. If the log does not contain the
// head, each of its batches either precedes the head or conflicts with a saved one.
func (n *Node) adoptHead(head Head) {
	if !n.log.adoptHead(head) {
		n.disk.resetLog(head.Position)
		n.following.matched = 0
	}
	n.apply.index = head.Position.Index
	n.observeEpoch(n.log.getLast().Epoch)
	if !head.Complete {
		n.startCatchUp()
	}
}
