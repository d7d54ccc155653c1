package consensus

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/dosmark/tidemark/internal/model/batch"
)

// ErrSuccessorNotReady reports a successor that is admitted but cannot take over yet. The caller may retry.
var ErrSuccessorNotReady = errors.New("has not acknowledged a batch of this epoch, cannot reach a quorum, or has a stalled disk")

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
	return p != w.self && voter.Transition != batch.TransitionLearner && report != nil && w.peers.isConnected(p) &&
		report.canWrite() && !report.Isolated && report.Epoch == w.state.Epoch && report.Ack != 0
}

// hasKeptUp reports whether voter has qualified as successor throughout the last successorTrialDuration.
func (w *Writer) hasKeptUp(voter batch.Voter) bool {
	return w.now >= w.getProgress(w.peers.findPeer(voter.Name)).unqualifiedTime+successorTrialDuration
}

// isPreferredSuccessor reports whether voter has a better region than the writer, and has outlasted its backoff.
// One that prefers another region, as during a rolling change of that setting, would hand the role back.
func (w *Writer) isPreferredSuccessor(voter batch.Voter) bool {
	p := w.peers.findPeer(voter.Name)
	return voter.Region == w.preferredRegion && !voter.Transition.IsRemoval() && !p.report.PrefersOtherRegion &&
		w.hasKeptUp(voter) && w.now >= w.getProgress(p).unqualifiedTime+p.backoff.trialDuration
}

func (s *baseState) prefersOtherRegion() bool {
	return s.preferredRegion != "" && s.peers.getRegion(s.self.name) != s.preferredRegion
}

// findSuccessor returns the name of the best follower that satisfies isEligible, or "":
// one that keeps up, then one that stays a voter, then one in the preferred region, then the most advanced.
func (w *Writer) findSuccessor(isEligible func(batch.Voter) bool) string {
	isBetter := func(a, b batch.Voter) bool {
		peerA, peerB := w.peers.findPeer(a.Name), w.peers.findPeer(b.Name)
		return cmp.Or(
			compareBools(w.isLagging(peerB), w.isLagging(peerA)),
			compareBools(b.Transition.IsRemoval(), a.Transition.IsRemoval()),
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

// stepHandover returns false if the writer has waited in vain for its successor.
func (w *Writer) stepHandover() bool {
	if !w.self.report.Slow && !w.isDraining {
		w.healthyTime = w.now
	}
	if w.handover.Successor != "" {
		return w.now < w.handoverTime+handoverTimeout
	}
	if !w.IsWriting() {
		// If the faster voters keep failing to take over, they may not reach each other, and then need this disk.
		isNeeded := w.state.Epoch > w.log.watermark.Epoch+maxUnsavedEpochCount && !w.apply.isStalled(w.now) && w.disk.getOutstandingLatency(w.now) < hungDiskTimeout
		if isNeeded {
			return true
		}
		return !w.isStalled() // No follower qualifies before it holds the epoch-start batch.
	}
	due := w.planHandover()
	w.isDraining = due.Successor != ""
	if w.isDraining && (w.disk.synced == w.log.getLastIndex() || w.isStalled()) {
		w.announceHandover(due)
	}
	return true
}

// announceHandover ends this writer's proposals for good, since any voter may act on the announcement at any later time.
// A successor needs no pre-vote, and its log ends with the last batch that anyone receives, so it wins in one round trip.
func (w *Writer) announceHandover(handover Handover) {
	handover.Index = w.disk.synced
	handover.Planned = w.failure == nil && w.disk.synced == w.log.getLastIndex()
	w.handover, w.handoverTime, w.isDraining = handover, w.now, true
}

// getHandoverVoteTimeout returns the time that the fastest quorum needs for durable votes, at most hungDiskTimeout.
// It is 0 unless the epoch follows a handover. If the successor's election timed out, a slow voter could win the next and hand over again.
func (f *follower) getHandoverVoteTimeout() (timeout time.Duration) {
	if f.writerReport.Handover.Successor == "" || f.writerReport.Epoch+1 != f.state.Epoch {
		return 0
	}
	for _, p := range f.peers.all {
		latency := p.report.DiskLatency
		isWithinLatency := func(other *peer) bool { return f.peers.isConnected(other) && other.report.DiskLatency <= latency }
		voteDuration := voteNetworkDelay + voteSyncCount*latency
		if (timeout == 0 || voteDuration < timeout) && f.peers.hasAdmittedQuorum(isWithinLatency) {
			timeout = voteDuration
		}
	}
	return min(timeout, hungDiskTimeout)
}

// planHandover returns the handover that is due. It has no successor if none is.
func (w *Writer) planHandover() Handover {
	name := w.self.name
	switch {
	case w.isStalled():
		isEligible := func(voter batch.Voter) bool {
			return w.isQualifiedSuccessor(voter) && w.canRelieveStall(voter)
		}
		return Handover{Successor: w.findSuccessor(isEligible), Reason: "the disk of writer " + name + " has stalled"}
	case w.requestedHandover.Successor != "":
		return w.requestedHandover
	case w.isStopping:
		return Handover{Successor: w.findSuccessor(w.isQualifiedSuccessor), Reason: "writer " + name + " is shutting down"}
	case w.isOutgoing():
		isEligible := func(voter batch.Voter) bool { return w.isQualifiedSuccessor(voter) && !voter.Transition.IsRemoval() }
		return Handover{Successor: w.findSuccessor(isEligible), Reason: "writer " + name + " is being removed from the voters"}
	case w.apply.lacksRequests: // Only a follower can copy them.
		return Handover{Successor: w.findSuccessor(w.isQualifiedSuccessor), Reason: "the store of writer " + name + " lacks the request IDs"}
	case w.now >= w.healthyTime+slowHandoverDelay || w.starvation.isStarved():
		// A slow task that has not ended may last for longer than the successor's election.
		canVoteInTime := w.self.report.DiskLatency < diskStallTimeout && (w.disk.slowDuration > 0 || w.starvation.isStarved())
		isEligible := func(voter batch.Voter) bool {
			return w.hasKeptUp(voter) && (canVoteInTime || !w.peers.findPeer(voter.Name).report.NeedsWriter)
		}
		return Handover{Successor: w.findSuccessor(isEligible), Reason: "the disk or CPU of writer " + name + " is slow"}
	case !w.isPinned && w.prefersOtherRegion():
		return Handover{Successor: w.findSuccessor(w.isPreferredSuccessor), Reason: "the writer returns to the preferred region " + w.preferredRegion}
	default:
		return Handover{}
	}
}

// isStalled reports whether the writer's disk or store has stalled, and a quorum could do without it.
// Otherwise the writer waits, since a handover during a sync refuses writes.
func (w *Writer) isStalled() bool {
	return w.self.report.Stalled && w.peers.hasAdmittedQuorum(w.hasFasterDisk) && slices.ContainsFunc(w.peers.getVotingSlots(), w.canRelieveStall)
}

// canRelieveStall reports whether voter could save batches without the writer's stalled disk or store.
func (w *Writer) canRelieveStall(voter batch.Voter) bool {
	p := w.peers.findPeer(voter.Name)
	return w.hasFasterDisk(p) && (!p.report.NeedsWriter || w.hasFasterDisk(w.self))
}

// hasFasterDisk reports whether the disk tasks of p are much shorter than the writer's stall.
func (w *Writer) hasFasterDisk(p *peer) bool {
	stallDuration := w.disk.getOutstandingLatency(w.now)
	if w.apply.isStalled(w.now) {
		stallDuration = storeStallTimeout
	}
	return w.peers.isConnected(p) && stallFactor*p.report.DiskLatency < stallDuration
}

// handOverAfterFailure returns false if no voter can take over.
func (w *Writer) handOverAfterFailure() bool {
	successor := w.findSuccessor(w.isQualifiedSuccessor)
	if successor != "" {
		w.announceHandover(Handover{Successor: successor, Reason: w.failure.Error()})
	}
	return successor != ""
}

// handOverTo implements StateMachine.HandOver.
func (w *Writer) handOverTo(name string) (successorName string, epoch uint64, err error) {
	voter, isMember := findVoter(w.peers.getVoters(), name)
	switch {
	case w.isDraining:
		return "", 0, ErrNotWriter
	case name == w.self.name:
		w.isPinned = true
		return name, w.state.Epoch, nil
	case name == "":
	case !isMember:
		return "", 0, fmt.Errorf("%q is not a voter", name)
	case voter.Transition == batch.TransitionLearner:
		return "", 0, fmt.Errorf("voter %s is a learner until the change of the voters is complete", name)
	case w.peers.getVoterState(voter) != StateAdmitted:
		return "", 0, fmt.Errorf("voter %s is %s", name, w.peers.getVoterState(voter))
	case !w.isQualifiedSuccessor(voter):
		return "", 0, fmt.Errorf("voter %s %w", name, ErrSuccessorNotReady)
	}
	successorName = cmp.Or(name, w.findSuccessor(w.isQualifiedSuccessor))
	if successorName == "" {
		return "", 0, errors.New("no other voter is admitted and running")
	}
	w.requestedHandover = Handover{Successor: successorName, Reason: "an operator moved the writer from " + w.self.name, Pinned: name != ""}
	w.isDraining = true
	return successorName, w.state.Epoch + 1, nil
}
