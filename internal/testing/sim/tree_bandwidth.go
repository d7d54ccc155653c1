package sim

import (
	"slices"
	"time"

	"github.com/dosmark/tidemark/internal/replica/subscription"
	"github.com/dosmark/tidemark/internal/replica/tree"
)

const (
	// transferInterval is the step of the bandwidth model, and the interval between batches in it.
	transferInterval = 5 * time.Millisecond
	// peakBatchSize makes the journal 20 MB/s.
	peakBatchSize = 100_000
	// minTransferSize, in batches, ends the division of a step's capacity.
	minTransferSize = 0.01
)

// networkPort is one direction of a machine's network interface.
type networkPort struct {
	// remainingSize is the number of batches that may still pass in this step.
	remainingSize float64
	// streamCount is the number of streams that have data for the port.
	streamCount int
}

func (p *networkPort) getShare() float64 { return p.remainingSize / float64(p.streamCount) }

// treeMachine is the network interface that some replicas share.
type treeMachine struct {
	// capacity is the bandwidth in each direction, as a multiple of the journal's rate.
	capacity        float64
	egress, ingress networkPort
}

// streamTransfer is the progress of a subscription whose bandwidth is limited.
type streamTransfer struct {
	// sentIndex has the sent part of the next batch as its fraction.
	sentIndex float64
	// pulledAfterIndex is peerpb.PullRequest.AfterIndex while isPulling.
	isPulling        bool
	pulledAfterIndex uint64
	// announcedIndex is the head that the server had at announcedAt.
	announcedIndex uint64
	announcedAt    time.Duration
}

// isLimited reports whether transferBatches delivers the stream's batches. Voters have no bandwidth limit.
func (s *treeStream) isLimited() bool {
	return s.request == nil && s.server.machine != nil && s.client.machine != nil
}

// transferBatches divides one step's capacity of each port equally among the streams that have data, as TCP does.
// It repeats that while any stream advances, so a batch can pass several levels in one step.
func (s *treeSimulation) transferBatches() {
	s.events.pushEvent(s.now+transferInterval, s.transferBatches)
	var streams, active []*treeStream
	for _, n := range s.replicas {
		n.machine.egress.remainingSize, n.machine.ingress.remainingSize = n.machine.capacity, n.machine.capacity
		for _, stream := range n.streams {
			if stream.isLimited() && !stream.isCanceled && n.isRunning() && stream.client.isRunning() {
				streams = append(streams, stream)
			}
		}
	}
	for hasAdvanced := true; hasAdvanced; {
		active = slices.DeleteFunc(append(active[:0], streams...), func(stream *treeStream) bool { return !stream.canTransfer() })
		for _, stream := range active {
			stream.countOnPorts(1)
		}
		s.random.Shuffle(len(active), func(i, j int) { active[i], active[j] = active[j], active[i] })
		for _, stream := range active {
			stream.transferShare()
			stream.countOnPorts(-1)
		}
		hasAdvanced = len(active) > 0
	}
	for _, stream := range streams {
		if stream.mode == tree.ModeAnnounce {
			stream.updatePull()
		}
	}
}

func (n *treeNode) isRunning() bool { return !n.isDead && n.sim.now >= n.pausedUntil }

func (s *treeStream) isOnOneMachine() bool { return s.server.machine == s.client.machine }

func (s *treeStream) canTransfer() bool {
	hasData := s.sentIndex < float64(s.server.headIndex) && (s.mode == tree.ModePush || s.isPulling)
	return hasData && (s.isOnOneMachine() || min(s.server.machine.egress.remainingSize, s.client.machine.ingress.remainingSize) > minTransferSize)
}

func (s *treeStream) countOnPorts(change int) {
	if !s.isOnOneMachine() {
		s.server.machine.egress.streamCount += change
		s.client.machine.ingress.streamCount += change
	}
}

func (s *treeStream) transferShare() {
	endIndex := float64(s.server.headIndex)
	if egress, ingress := &s.server.machine.egress, &s.client.machine.ingress; !s.isOnOneMachine() {
		endIndex = min(endIndex, s.sentIndex+min(egress.getShare(), ingress.getShare()))
		egress.remainingSize -= endIndex - s.sentIndex
		ingress.remainingSize -= endIndex - s.sentIndex
	}
	s.server.sentBatchCount += endIndex - s.sentIndex
	previousIndex := uint64(s.sentIndex)
	if s.sentIndex = endIndex; uint64(endIndex) == previousIndex {
		return
	}
	s.receivedIndex = uint64(endIndex)
	if s.mode == tree.ModePush {
		s.client.pushedIndex = max(s.client.pushedIndex, s.receivedIndex)
	}
	s.client.applyBatches(s.receivedIndex)
}

// updatePull starts and ends a pull by the rules of subscription.Subscription.
func (s *treeStream) updatePull() {
	client, now := s.client, s.client.sim.now
	switch {
	case s.isPulling:
		s.isPulling = client.pushedIndex <= s.pulledAfterIndex || client.pushedIndex+1 < s.receivedIndex
	case now-s.announcedAt < subscription.MaxPullDelay:
	case client.headIndex < s.announcedIndex:
		s.isPulling, s.pulledAfterIndex, s.sentIndex = true, client.headIndex, max(s.sentIndex, float64(client.headIndex))
	default:
		s.announcedIndex, s.announcedAt = s.server.headIndex, now
	}
}
