package consensus

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/dosmark/tidemark/internal/model/batch"
)

// ErrSuccessorNotReady reports a successor that is admitted but cannot take over yet. The caller may retry.
var ErrSuccessorNotReady = errors.New("has not acknowledged a batch of this epoch, or its disk has stalled")

// updateSuccessors tracks which followers could take over at once.
func (n *Node) updateSuccessors() {
	for _, voter := range n.getVoters() {
		p := n.findPeer(voter.Name)
		if p.report.Epoch == n.state.Epoch && p.report.Ack >= p.shipment.probeIndex {
			p.shipment.probeIndex, p.shipment.probeTime = n.disk.synced, n.now
		}
		if !n.isQualifiedSuccessor(voter) || n.isLagging(p) || p.shipment.unqualifiedTime == 0 {
			p.shipment.unqualifiedTime = n.now
		}
	}
}

func (n *Node) isLagging(p *peer) bool {
	return p.report.SlowDisk || n.now > p.shipment.probeTime+maxSuccessorLag
}

func (n *Node) isQualifiedSuccessor(voter batch.Voter) bool {
	p, report := n.findPeer(voter.Name), n.getCountedReport(voter)
	return p != n.self && report != nil && n.isPresent(p) && report.canWrite() && report.Epoch == n.state.Epoch && report.Ack != 0
}

// findSuccessor returns the best follower to hand over to: one that keeps up,
// then one in the preferred region, then the most advanced.
func (n *Node) findSuccessor() (best batch.Voter, found bool) {
	isBetter := func(a, b batch.Voter) bool {
		peerA, peerB := n.findPeer(a.Name), n.findPeer(b.Name)
		return cmp.Or(
			compareBools(n.isLagging(peerB), n.isLagging(peerA)),
			n.compareRegions(a, b),
			cmp.Compare(peerA.report.Ack, peerB.report.Ack),
		) > 0
	}
	for _, voter := range n.getVoters() {
		if n.isQualifiedSuccessor(voter) && (!found || isBetter(voter, best)) {
			best, found = voter, true
		}
	}
	return best, found
}

// startHandover stops proposals. A successor needs no pre-vote, and its log
// ends with the last batch that anyone receives, so it wins in one round trip.
func (n *Node) startHandover(handover Handover) {
	n.writing.handover, n.writing.handoverTime = handover, n.now
	n.following.handover = handover
}

func (n *Node) stepHandover() {
	if n.writing.handover.Successor != "" {
		if n.now < n.writing.handoverTime+handoverTimeout {
			return
		}
		if n.failure != nil {
			n.stepDown()
			return
		}
		n.writing.handover, n.following.handover = Handover{}, Handover{}
	}
	// After a handover that failed, writes get some time before the next attempt.
	mayRetry := n.writing.handoverTime == 0 || n.now >= n.writing.handoverTime+handoverTimeout+successorTrialDuration
	successor, found := n.findSuccessor()
	if !found || !n.isWriting() || !mayRetry {
		return
	}
	handover := Handover{Successor: successor.Name, Index: n.log.getLastIndex(), Planned: true}
	self := n.getVoters()[findSlot(n.getVoters(), n.self.name)]
	isStable := n.now >= n.findPeer(successor.Name).shipment.unqualifiedTime+successorTrialDuration
	switch {
	case n.isStopping:
		handover.Reason = fmt.Sprintf("writer %s is shutting down", self.Name)
	case n.self.report.Stalled && n.log.watermark.Index >= n.disk.synced:
		handover.Index, handover.Reason = n.disk.synced, fmt.Sprintf("the disk of writer %s has stalled", self.Name)
	case isStable && n.self.report.SlowDisk:
		handover.Reason = fmt.Sprintf("the disk of writer %s is slow", self.Name)
	case isStable && !n.writing.isPinned && n.compareRegions(successor, self) > 0:
		handover.Reason = fmt.Sprintf("the writer returns to the preferred region %s", successor.Region)
	default:
		return
	}
	n.startHandover(handover)
}

// handOverAfterFailure steps down if no voter can take over.
func (n *Node) handOverAfterFailure() {
	successor, found := n.findSuccessor()
	if !found {
		n.stepDown()
		return
	}
	n.startHandover(Handover{Successor: successor.Name, Index: n.disk.synced, Reason: n.failure.Error()})
}

// HandOver starts an operator's handover, and returns the successor and its
// epoch. If name is empty it picks one. A named successor stays the writer in any region.
func (n *Node) HandOver(name string) (successorName string, epoch uint64, err error) {
	if !n.isWriting() || n.writing.handover.Successor != "" {
		return "", 0, ErrNotWriter
	}
	voters := n.getVoters()
	successor, found := n.findSuccessor()
	switch slot := findSlot(voters, name); {
	case name == n.self.name:
		n.writing.isPinned = true
		return name, n.state.Epoch, nil
	case name == "" && !found:
		return "", 0, errors.New("no other voter is admitted and running")
	case name == "":
	case slot < 0:
		return "", 0, fmt.Errorf("%q is not a voter", name)
	case n.getVoterState(voters[slot]) != StateAdmitted:
		return "", 0, fmt.Errorf("voter %s is %s", name, n.getVoterState(voters[slot]))
	case !n.isQualifiedSuccessor(voters[slot]):
		return "", 0, fmt.Errorf("voter %s %w", name, ErrSuccessorNotReady)
	default:
		successor = voters[slot]
	}
	n.startHandover(Handover{
		Successor: successor.Name,
		Index:     n.log.getLastIndex(),
		Planned:   true,
		Reason:    fmt.Sprintf("an operator moved the writer from %s", n.self.name),
		Pinned:    name != "",
	})
	return successor.Name, n.state.Epoch + 1, nil
}

// Stop begins a graceful shutdown: this voter hands over if it is the writer, and never becomes one.
func (n *Node) Stop() { n.isStopping = true }

// IsHandoverPending reports whether a stopping voter should stay a little longer, to let a successor take over.
func (n *Node) IsHandoverPending() bool {
	if n.role == RoleWriter {
		_, found := n.findSuccessor()
		return found
	}
	// Its vote may be needed until the successor has won.
	return n.following.handover.Successor != "" && n.following.writerName == n.self.name
}

func (n *Node) acceptHandover(handover Handover) {
	last := n.log.getLast()
	if handover.Successor == n.self.name && last.Epoch == n.state.Epoch && last.Index >= handover.Index &&
		n.isCounted() && n.self.report.canWrite() {
		n.startElection(nil)
	}
}
