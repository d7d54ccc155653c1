package consensus

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/dosmark/tidemark/internal/model/batch"
)

// ErrSuccessorNotReady reports a successor that is admitted but cannot take over yet. The caller may retry.
var ErrSuccessorNotReady = errors.New("has not acknowledged a batch of this epoch, or its disk has stalled")

// writerBackoff keeps the writer's role from a voter that fails again and again.
// Every voter keeps one for each peer, since any may be the next writer.
type writerBackoff struct {
	trialDuration time.Duration
	failureTime   time.Duration
}

func (b *writerBackoff) recordFailure(now time.Duration) {
	if now >= b.failureTime+backoffResetDuration {
		b.trialDuration = 0
	}
	b.trialDuration, b.failureTime = min(max(4*b.trialDuration, successorTrialDuration), maxTrialDuration), now
}

// updateSuccessors tracks which followers could take over at once.
func (w *Writer) updateSuccessors() {
	for _, voter := range w.peers.getVoters() {
		p := w.peers.findPeer(voter.Name)
		progress := w.getProgress(p)
		if p.report.Epoch == w.state.Epoch && p.report.Ack >= progress.probeIndex {
			progress.probeIndex, progress.probeTime = w.disk.synced, w.now
		}
		if !w.isQualifiedSuccessor(voter) || w.isLagging(p) {
			progress.unqualifiedTime = w.now
		}
	}
}

func (w *Writer) isLagging(p *peer) bool {
	return p.report.Slow || w.now > w.getProgress(p).probeTime+maxSuccessorLag
}

func (w *Writer) isQualifiedSuccessor(voter batch.Voter) bool {
	p, report := w.peers.findPeer(voter.Name), w.peers.getCountedReport(voter)
	return p != w.self && report != nil && w.peers.isPresent(p) && report.canWrite() && report.Epoch == w.state.Epoch && report.Ack != 0
}

// hasKeptUp reports whether voter has qualified as successor throughout the last successorTrialDuration.
func (w *Writer) hasKeptUp(voter batch.Voter) bool {
	return w.now >= w.getProgress(w.peers.findPeer(voter.Name)).unqualifiedTime+successorTrialDuration
}

// isPreferredSuccessor reports whether voter has a better region than the writer, and has outlasted its backoff.
func (w *Writer) isPreferredSuccessor(voter batch.Voter) bool {
	p := w.peers.findPeer(voter.Name)
	return voter.Region == w.preferredRegion && w.hasKeptUp(voter) && w.now >= w.getProgress(p).unqualifiedTime+p.backoff.trialDuration
}

// findSuccessor returns the name of the best follower that satisfies isEligible, or "":
// one that keeps up, then one in the preferred region, then the most advanced.
func (w *Writer) findSuccessor(isEligible func(batch.Voter) bool) string {
	isBetter := func(a, b batch.Voter) bool {
		peerA, peerB := w.peers.findPeer(a.Name), w.peers.findPeer(b.Name)
		return cmp.Or(
			compareBools(w.isLagging(peerB), w.isLagging(peerA)),
			w.compareRegions(a, b),
			cmp.Compare(peerA.report.Ack, peerB.report.Ack),
		) > 0
	}
	var best batch.Voter
	for _, voter := range w.peers.getVoters() {
		if isEligible(voter) && (best.Name == "" || isBetter(voter, best)) {
			best = voter
		}
	}
	return best.Name
}

// startHandover stops proposals, unless handover has no successor. A successor needs no
// pre-vote, and its log ends with the last batch that anyone receives, so it wins in one round trip.
func (w *Writer) startHandover(handover Handover) (isStarted bool) {
	if handover.Successor == "" {
		return false
	}
	w.handover, w.handoverTime = handover, w.now
	return true
}

// stepHandover returns false if a failed writer has waited in vain for its successor.
func (w *Writer) stepHandover() bool {
	if !w.self.report.Slow {
		w.healthyTime = w.now
	}
	if w.handover.Planned && w.handover.Index > w.disk.synced && w.isStalled() {
		w.startHandover(w.planStallHandover()) // The successor waits for a sync that may never end.
	}
	if w.handover.Successor != "" {
		if w.now < w.handoverTime+handoverTimeout {
			return true
		}
		if w.failure != nil {
			return false
		}
		w.handover = Handover{}
	}
	// After a handover that failed, writes get some time before the next attempt.
	if w.IsWriting() && (w.handoverTime == 0 || w.now >= w.handoverTime+handoverTimeout+successorTrialDuration) {
		w.startHandover(w.planHandover())
	}
	return true
}

// planHandover returns the handover that is due, if any. A planned one waits for the sync of
// every batch: the forwarders resend what its epoch omits, so none of that may fail storage (P2).
func (w *Writer) planHandover() Handover {
	handover, name := Handover{Index: w.log.getLastIndex(), Planned: true}, w.self.name
	switch {
	case w.isStalled():
		return w.planStallHandover()
	case w.isStopping:
		handover.Successor, handover.Reason = w.findSuccessor(w.isQualifiedSuccessor), "writer "+name+" is shutting down"
	case w.now >= w.healthyTime+slowHandoverDelay:
		handover.Successor, handover.Reason = w.findSuccessor(w.hasKeptUp), "the disk or CPU of writer "+name+" is slow"
	case !w.isPinned && w.preferredRegion != "" && w.peers.getRegion(name) != w.preferredRegion:
		handover.Successor, handover.Reason = w.findSuccessor(w.isPreferredSuccessor), "the writer returns to the preferred region "+w.preferredRegion
	}
	return handover
}

// isStalled reports whether only the writer's own disk or store prevents progress.
func (w *Writer) isStalled() bool {
	return w.self.report.Stalled && w.log.watermark.Index >= w.disk.synced
}

// planStallHandover does not wait for the disk. It is unplanned if it omits a batch, whose sync may still fail.
func (w *Writer) planStallHandover() Handover {
	return Handover{
		Successor: w.findSuccessor(w.isQualifiedSuccessor),
		Index:     w.disk.synced,
		Planned:   w.disk.synced == w.log.getLastIndex(),
		Reason:    "the disk of writer " + w.self.name + " has stalled",
	}
}

// handOverAfterFailure returns false if no voter can take over.
func (w *Writer) handOverAfterFailure() bool {
	return w.startHandover(Handover{Successor: w.findSuccessor(w.isQualifiedSuccessor), Index: w.disk.synced, Reason: w.failure.Error()})
}

// handOverTo implements StateMachine.HandOver.
func (w *Writer) handOverTo(name string) (successorName string, epoch uint64, err error) {
	switch voter, isMember := findVoter(w.peers.getVoters(), name); {
	case w.handover.Successor != "":
		return "", 0, ErrNotWriter
	case name == w.self.name:
		w.isPinned = true
		return name, w.state.Epoch, nil
	case name == "":
	case !isMember:
		return "", 0, fmt.Errorf("%q is not a voter", name)
	case w.peers.getVoterState(voter) != StateAdmitted:
		return "", 0, fmt.Errorf("voter %s is %s", name, w.peers.getVoterState(voter))
	case !w.isQualifiedSuccessor(voter):
		return "", 0, fmt.Errorf("voter %s %w", name, ErrSuccessorNotReady)
	}
	if !w.startHandover(Handover{
		Successor: cmp.Or(name, w.findSuccessor(w.isQualifiedSuccessor)),
		Index:     w.log.getLastIndex(),
		Planned:   true,
		Reason:    fmt.Sprintf("an operator moved the writer from %s", w.self.name),
		Pinned:    name != "",
	}) {
		return "", 0, errors.New("no other voter is admitted and running")
	}
	return w.handover.Successor, w.state.Epoch + 1, nil
}
