package snapshot

import (
	"math"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/dosmark/tidemark/internal/store"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

const (
	minRequestSize = 128 << 10
	maxRequestSize = 4 << 20
	// maxRequestRate, in bytes per second, limits a request to what its round trip needs, and so saves memory.
	maxRequestRate = 64 << 20
	// queueingTarget is the delay that a copy may add to a link.
	// The live tail shares it, and would see the same delay.
	queueingTarget = 10 * time.Millisecond
)

// sourceTier orders sources by what a copy from them costs the cluster.
type sourceTier int

const (
	tierRegionalReplica sourceTier = iota
	tierRegionalVoter
	tierRemoteVoter
	tierWriter
)

// source is what a joiner knows about one peer that has values.
type source struct {
	peer *peerpb.Peer
	// status is nil until the peer answers a probe, and after it fails.
	status *peerpb.NodeStatus
	// isJoiner is true if any status showed the peer incomplete.
	isJoiner bool
	// probeRound is the last round in which the peer was probed, or 0.
	probeRound  int
	activeCount int
	busyUntil   time.Duration
	requestSize int64
	// window has room for copyWorkerCount requests of requestSize.
	window *semaphore.Weighted
	// minDuration, the duration of the fastest request, estimates the round trip without queueing.
	minDuration time.Duration
}

func (s *source) getTier(region string) sourceTier {
	switch {
	case !s.status.IsVoter:
		return tierRegionalReplica
	case s.status.WriterName == s.peer.Name:
		return tierWriter
	case s.peer.Region == region:
		return tierRegionalVoter
	}
	return tierRemoteVoter
}

// getRank orders the sources of one tier. The joiners that are furthest ahead come first, so
// slow machines send least and a crowd finishes together. Nodes that were already serving come last.
func (s *source) getRank() uint64 {
	if s.isJoiner {
		return s.status.MissingValueCount
	}
	return math.MaxUint64
}

// mayHavePartition is false if the source cannot have reached the partition, or recently lacked it.
func (s *source) mayHavePartition(partition *Partition) bool {
	return s.status.GetHead().GetCursor() >= partition.LastVersion && !slices.Contains(partition.lackedBy, s.peer.Address)
}

func (s *source) offersPartition(partition *Partition) bool {
	return !overlapsRanges(s.status.MissingRanges, partition.FirstVersion, partition.LastVersion)
}

// adaptRequestSize is a delay-based congestion control. A stream has one
// request in flight, so the request size is its window.
func (s *source) adaptRequestSize(duration time.Duration) {
	if s.minDuration == 0 || duration < s.minDuration {
		s.minDuration = duration
	}
	if duration > 2*s.minDuration+queueingTarget {
		s.requestSize = max(minRequestSize, s.requestSize*3/4)
	} else {
		s.requestSize = min(maxRequestSize, s.requestSize*5/4, int64(maxRequestRate*(s.minDuration+queueingTarget).Seconds()))
	}
}

// getRequestWeight returns the part of the window that a request takes. A request that ends with a
// whole transaction can be many times requestSize. Two always fit, so that the link does not idle.
func (s *source) getRequestWeight(references []store.ValueRef) int64 {
	var size int64
	for _, reference := range references {
		size += int64(reference.Size)
	}
	return min(max(size/s.requestSize, 1), copyWorkerCount/2)
}
