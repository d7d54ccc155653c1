package consensus

import (
	"errors"
	"fmt"
	"time"

	"github.com/dosmark/tidemark/internal/model/batch"
)

// ErrNotWriter reports a request that only a working writer can carry out.
var ErrNotWriter = errors.New("this voter is not the writer")

// Writer is the voter that has won its current epoch.
type Writer struct {
	*baseState
	// startIndex is that of the epoch-start batch.
	startIndex uint64
	startTime  time.Duration
	// quorumTime is when a quorum was last present.
	quorumTime time.Duration
	// healthyTime is when this voter was last not Slow.
	healthyTime time.Duration
	// followers holds the progress of each peer, by name.
	followers map[string]*followerProgress

	// isPinned suppresses the return to the preferred region.
	isPinned bool
	handover Handover
	// handoverTime is when the last handover began.
	handoverTime time.Duration

	// replacedName is the voter whose slot goes to replacement with the next membership record.
	replacedName string
	replacement  batch.Voter
}

func newWriter(winner *candidate) *Writer {
	epochStart := winner.buildEpochStart()
	w := &Writer{
		baseState: winner.baseState, startIndex: epochStart.GetIndex(), startTime: winner.now, quorumTime: winner.now,
		healthyTime: winner.now, followers: map[string]*followerProgress{}, isPinned: winner.isPinned,
	}
	w.appendBatch(epochStart)
	return w
}

// runStep returns false if the writer must step down.
func (w *Writer) runStep() bool {
	if w.hasPresentQuorum() {
		w.quorumTime = w.now
	}
	// Before its epoch-start batch is applied, a writer cannot hand over.
	isStuck := !w.IsWriting() && w.self.report.Stalled && w.now >= w.startTime+epochStartTimeout
	if isStuck || w.now >= w.quorumTime+ElectionTimeout {
		return false
	}
	w.updateSuccessors()
	return w.stepHandover()
}

// hasPresentQuorum reports whether the voters that are present can save a batch.
func (w *Writer) hasPresentQuorum() bool {
	isRunning := func(voter batch.Voter) bool {
		p := w.peers.findPeer(voter.Name)
		return w.peers.isAvailable(p) && p.report.Incarnation == voter.Incarnation
	}
	return w.log.isColdStartPending() && isUnanimous(w.peers.getVoters(), isRunning) ||
		w.peers.hasAdmittedQuorum(func(report *Report) bool { return w.peers.isPresent(w.peers.findPeer(report.Name)) })
}

// GetEpoch returns the writer's epoch.
func (w *Writer) GetEpoch() uint64 { return w.state.Epoch }

// IsWriting reports whether the epoch-start batch is saved and applied. Only then
// does the store hold every earlier write. w may be nil.
func (w *Writer) IsWriting() bool {
	return w != nil && w.failure == nil && w.apply.index >= w.startIndex
}

// CanPropose reports whether the writer takes another batch now. w may be nil.
func (w *Writer) CanPropose() bool {
	return w.IsWriting() && w.handover.Successor == "" && w.log.getSize(w.getReleasableIndex(), w.log.getLastIndex()) < w.limits.WindowSize
}

// Propose appends b, which must follow the last batch. Its membership record is
// nil or from GetMembershipChange. CanPropose must have been true in this cycle.
func (w *Writer) Propose(b batch.Batch) {
	if !w.IsWriting() || b.GetEpoch() != w.state.Epoch {
		panic(fmt.Sprintf("cannot propose %v in epoch %d", b.GetPosition(), w.state.Epoch))
	}
	w.appendBatch(b)
	if len(w.log.records) > 2 {
		panic(fmt.Sprintf("%v changes the membership while an earlier change is unsaved", b.GetPosition()))
	}
	if findSlotIndex(w.peers.getVoters(), w.replacedName) < 0 {
		w.replacedName = ""
	}
}

func (w *Writer) appendBatch(b batch.Batch) {
	w.log.appendBatch(b)
	w.disk.authored = b.GetIndex()
	w.freshness.offerProof(w.state.Epoch, freshnessProof{index: b.GetIndex(), headTime: w.lastTick})
}

// getUnsyncedBatches returns the batches of this epoch that have not left the writer.
func (w *Writer) getUnsyncedBatches() []batch.Batch {
	return w.log.getBatches(max(w.disk.synced, w.startIndex-1), w.log.getLastIndex())
}
