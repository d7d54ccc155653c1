package consensus

import (
	"errors"
	"fmt"
	"time"

	"github.com/dosmark/tidemark/internal/model/batch"
)

// ErrNotWriter reports a request that only a working writer can carry out.
var ErrNotWriter = errors.New("this voter is not the writer")

// writing is the writer's state in its epoch.
type writing struct {
	// startIndex is that of the epoch-start batch.
	startIndex uint64
	startTime  time.Duration
	// quorumTime is when a quorum was last present.
	quorumTime time.Duration
	// isPinned suppresses the return to the preferred region.
	isPinned bool

	handover Handover
	// handoverTime is when the last handover began.
	handoverTime time.Duration

	// replacedName is the voter whose slot goes to replacement with the next membership record.
	replacedName string
	replacement  batch.Voter
}

// shipment is the writer's progress with one incarnation of a follower.
type shipment struct {
	// The batches in (matched, sent] are in flight.
	matched, sent uint64
	// They are sent again if matched does not advance for retransmitTimeout after progressTime.
	progressTime      time.Duration
	retransmitTimeout time.Duration

	// probeIndex was the writer's last synced batch at probeTime. Both advance when the follower acknowledges it.
	probeIndex uint64
	probeTime  time.Duration
	// unqualifiedTime is when the follower last failed to qualify as successor.
	unqualifiedTime time.Duration
}

func (n *Node) becomeWriter(voters []batch.Voter) {
	last, clusterID := n.log.getLast(), n.log.clusterID
	if last.Index == 0 {
		clusterID = n.options.NewClusterID
	} else if last.Index > n.log.base.Index {
		clusterID = n.log.getBatch(last.Index).GetClusterID()
	}
	membership := buildMembership(n.log.getLatestRecord().Membership, voters, findSlot(voters, n.self.name))
	membership.EpochCause = &n.candidacy.cause
	n.appendOwnBatch(batch.BuildControl(clusterID, last, n.state.Epoch, membership))

	n.role, n.forceQuorumEndTime = RoleWriter, 0
	n.writing = writing{startIndex: last.Index + 1, startTime: n.now, quorumTime: n.now, isPinned: n.candidacy.isPinned}
	n.following, n.candidacy = following{writerName: n.self.name}, candidacy{}
	for _, p := range n.peers {
		p.shipment = shipment{}
	}
}

func (n *Node) stepWriter() {
	if n.hasPresentQuorum() {
		n.writing.quorumTime = n.now
	}
	// Before its epoch-start batch is applied, a writer cannot hand over.
	isStuck := !n.isWriting() && n.self.report.Stalled && n.now >= n.writing.startTime+epochStartTimeout
	if isStuck || n.now >= n.writing.quorumTime+ElectionTimeout {
		n.stepDown()
		return
	}
	n.updateSuccessors()
	n.stepHandover()
}

// hasPresentQuorum reports whether the voters that are present can save a batch.
func (n *Node) hasPresentQuorum() bool {
	isRunning := func(voter batch.Voter) bool {
		p := n.findPeer(voter.Name)
		return n.isAvailable(p) && p.report.Incarnation == voter.Incarnation
	}
	return n.log.isColdStartPending() && isUnanimous(n.getVoters(), isRunning) ||
		n.hasAdmittedQuorum(func(report *Report) bool { return n.isPresent(n.findPeer(report.Name)) })
}

// stepDown ends this voter's epoch as writer. It never writes in that epoch again.
func (n *Node) stepDown() {
	n.role, n.writing, n.electionTime = RoleFollower, writing{}, n.now
}

// isWriting reports whether this voter is the writer and its epoch-start batch
// is saved and applied. Only then does the store hold every earlier write.
func (n *Node) isWriting() bool {
	return n.IsWriter() && n.apply.index >= n.writing.startIndex
}

// GetWritingEpoch returns the epoch in which this voter orders writes, or 0.
func (n *Node) GetWritingEpoch() uint64 {
	if !n.isWriting() {
		return 0
	}
	return n.state.Epoch
}

// CanPropose reports whether the writer takes another batch now.
func (n *Node) CanPropose() bool {
	return n.isWriting() && n.writing.handover.Successor == "" &&
		n.log.getSize(n.getReleasableIndex(), n.log.getLastIndex()) < n.options.Limits.WindowSize
}

// IsWriter reports whether this voter can propose batches in its current epoch, now or later.
func (n *Node) IsWriter() bool { return n.role == RoleWriter && n.failure == nil }

// IsWriterOf is IsWriter for a given epoch.
func (n *Node) IsWriterOf(epoch uint64) bool { return n.IsWriter() && n.state.Epoch == epoch }

// Propose appends b, which must follow the last batch. Its membership record is
// nil or from GetMembershipChange. CanPropose must have been true in this cycle.
func (n *Node) Propose(b batch.Batch) {
	if !n.isWriting() || b.GetEpoch() != n.state.Epoch {
		panic(fmt.Sprintf("cannot propose %v in epoch %d", b.GetPosition(), n.state.Epoch))
	}
	n.appendOwnBatch(b)
	if findSlot(n.getVoters(), n.writing.replacedName) < 0 {
		n.writing.replacedName = ""
	}
}

func (n *Node) appendOwnBatch(b batch.Batch) {
	n.log.appendBatch(b)
	n.disk.authored = b.GetIndex()
	n.offerFreshnessProof(freshnessProof{index: b.GetIndex(), headTime: n.lastTick})
}

// shipBatches sends each follower what its window allows. A batch leaves the
// writer only after its first sync, so a failed sync leaves no copy (I3).
func (n *Node) shipBatches() {
	endIndex := n.disk.synced
	if n.writing.handover.Successor != "" {
		endIndex = min(endIndex, n.writing.handover.Index)
	}
	for _, p := range n.peers {
		if p == n.self || p.report.Epoch != n.state.Epoch {
			continue
		}
		s := &p.shipment
		n.updateMatched(s, n.findMatchedIndex(&p.report))
		if !n.isPresent(p) || p.report.CatchingUp || s.matched < n.log.base.Index {
			s.sent = s.matched
			continue
		}
		for s.sent < endIndex && n.log.getSize(s.matched, s.sent) < n.options.Limits.WindowSize {
			s.sent++
			n.sendMessage(p, &Append{Epoch: n.state.Epoch, Batch: n.log.getBatch(s.sent)})
		}
	}
}

// findMatchedIndex returns the index through which follower's log is known to
// equal the writer's. A follower with a conflicting suffix is sent everything
// past its watermark, which needs no search for the point of divergence.
func (n *Node) findMatchedIndex(follower *Report) uint64 {
	if n.log.containsPosition(follower.Last) {
		return follower.Last.Index
	}
	return min(max(follower.Matched, follower.Watermark.Index), n.log.getLastIndex())
}

// updateMatched also takes the batches in flight as lost if matched has stalled.
func (n *Node) updateMatched(s *shipment, matched uint64) {
	if matched != s.matched || s.sent == s.matched {
		s.matched, s.sent = matched, max(s.sent, matched)
		s.progressTime, s.retransmitTimeout = n.now, minRetransmitTimeout
		return
	}
	transferDuration := time.Duration(n.log.getSize(matched, matched+1)) * time.Second / minTransferRate
	if n.now >= s.progressTime+transferDuration+s.retransmitTimeout {
		s.sent, s.progressTime, s.retransmitTimeout = matched, n.now, min(2*s.retransmitTimeout, maxRetransmitTimeout)
	}
}
