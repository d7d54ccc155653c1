package snapshot

import (
	"math"
	"slices"
	"time"

	"github.com/dosmark/tidemark/internal/transport/peerpb"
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
	window      window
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
	return max(s.status.GetHead().GetCursor(), s.status.StagedCursor) >= partition.LastVersion && !slices.Contains(partition.lackedBy, s.peer.Address)
}

func (s *source) offersPartition(partition *Partition) bool {
	return !peerpb.OverlapsRanges(s.status.MissingRanges, partition.FirstVersion, partition.LastVersion)
}
