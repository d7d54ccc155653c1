package consensus

import (
	"errors"
	"fmt"
	"time"

	"github.com/dosmark/tidemark/internal/config"
	"github.com/dosmark/tidemark/internal/model/batch"
)

// ErrNotWriter reports a request that only a working writer can carry out.
var ErrNotWriter = errors.New("this voter is not the writer")

// Writer is the voter that has won its current epoch.
type Writer struct {
	*baseState
	// startIndex is that of the epoch-start batch.
	startIndex uint64
	// quorumTime is when a quorum was last responsive.
	quorumTime time.Duration
	// healthyTime is when this voter was last not Slow.
	healthyTime time.Duration
	// followers holds the progress of each peer, by name.
	followers map[string]*followerProgress

	// isPinned suppresses the return to the preferred region.
	isPinned bool
	// requestedHandover is an operator's.
	requestedHandover Handover
	// isDraining stops proposals while a handover is due or announced.
	isDraining bool
	// handover was announced at handoverTime, unless it has no successor.
	handover     Handover
	handoverTime time.Duration

	// replacedName is the voter whose slot goes to replacement with the next membership record.
	replacedName string
	replacement  batch.Voter
	// requestedSlots, if not nil, are the new voters of the next membership record.
	requestedSlots []config.Slot
	// abandonedNames is the voters whose history the latest VoterChange gives up. A later writer waits for the history again, until the command is repeated.
	abandonedNames []string
	// jointIndex is that of the first batch which the writer sealed after a joint record became due.
	jointIndex uint64
	// jointTime is when this writer was elected or last had no joint record.
	jointTime time.Duration
}

func newWriter(winner *candidate) *Writer {
	epochStart := winner.buildEpochStart()
	w := &Writer{
		baseState: winner.baseState, startIndex: epochStart.GetIndex(), jointIndex: epochStart.GetIndex() + 1, quorumTime: winner.now,
		healthyTime: winner.now, jointTime: winner.now, followers: map[string]*followerProgress{}, isPinned: winner.isPinned,
	}
	w.appendBatch(epochStart)
	return w
}

// runStep returns false if the writer must step down.
func (w *Writer) runStep() bool {
	if w.hasResponsiveQuorum() {
		w.quorumTime = w.now
	}
	if w.now >= w.quorumTime+ElectionTimeout {
		if w.peers.hasAdmittedQuorum(w.peers.isConnected) {
			w.isolationEndTime = w.now + isolationDuration // No pre-vote would show the cause.
			w.isolationEpoch = w.state.Epoch
		}
		return false
	}
	// The voters that could continue without this disk may be out of the writer's reach.
	if w.disk.getOutstandingLatency(w.now) >= hungDiskTimeout {
		return false
	}
	if w.replacedName != "" && !w.hasQuorumWithout(w.replacedName, 0) {
		w.replacedName = "" // It would block other replacements, and could take effect long after its request has ended.
	}
	w.updateChangeIndexes()
	w.updateSuccessors()
	return w.stepHandover()
}

// hasResponsiveQuorum reports whether the writer can expect its batches to be saved.
func (w *Writer) hasResponsiveQuorum() bool {
	isNamedAndResponsive := func(voter batch.Voter) bool {
		p := w.peers.findPeer(voter.Name)
		// A cold start waits for a catch-up, since no other quorum could take over.
		isCatchingUp := p.report.CatchingUp && w.peers.isConnected(p)
		return w.peers.isAvailable(p) && p.report.Incarnation == voter.Incarnation && (isCatchingUp || w.isResponsive(p))
	}
	return w.log.isColdStartPending() && isUnanimous(w.peers.getVoters(), isNamedAndResponsive) || w.peers.hasAdmittedQuorum(w.isResponsive)
}

// isResponsive reports whether p receives the writer's reports and batches.
func (w *Writer) isResponsive(p *peer) bool {
	if p == w.self {
		return true
	}
	isReceiving := w.isReceiving(p, deliveryTimeout)
	return w.peers.isConnected(p) && isReceiving
}

// isReceiving reports whether the batches in flight to p have made progress within timeout.
func (w *Writer) isReceiving(p *peer, timeout time.Duration) bool {
	progress := w.getProgress(p)
	return w.now < progress.deliveryTime+progress.getTransferDuration(&w.log)+timeout
}

// HasRecentQuorum reports whether a quorum has echoed a report within maxSilence, and receives the
// writer's batches. A slow disk delays neither. w may be nil.
func (w *Writer) HasRecentQuorum(maxSilence time.Duration) bool {
	return w != nil && w.peers.hasAdmittedQuorum(func(p *peer) bool {
		return p == w.self || w.now <= p.echoSilence.messageTime+maxSilence && w.isReceiving(p, ElectionTimeout)
	})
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
	return w.IsWriting() && !w.isDraining && w.log.getSize(w.getReleasableIndex(), w.log.getLastIndex()) < w.limits.WindowSize
}

// Propose appends b, which must follow the last batch. Its membership record is
// nil or from GetMembershipChange. CanPropose must have been true in this cycle.
func (w *Writer) Propose(b batch.Batch) {
	if !w.IsWriting() || w.handover.Successor != "" || b.GetEpoch() != w.state.Epoch {
		panic(fmt.Sprintf("cannot propose %v in epoch %d", b.GetPosition(), w.state.Epoch))
	}
	changeCount := w.log.getLatestRecord().ChangeCount
	w.appendBatch(b)
	w.peers.updateMembers()
	if w.log.getLatestRecord().ChangeCount != changeCount {
		w.requestedSlots = nil
	}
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
	w.offerSealedBatch(b.GetPosition())
}

// getUnsyncedBatches returns the batches of this epoch that have not left the writer.
func (w *Writer) getUnsyncedBatches() []batch.Batch {
	return w.log.getBatches(max(w.disk.synced, w.startIndex-1), w.log.getLastIndex())
}
