package snapshot

import (
	"cmp"
	"iter"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/dosmark/tidemark/internal/store"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

const (
	// maxSourceCount bounds the peers that one joiner knows, whatever the size of its region.
	maxSourceCount = 64
	probesPerRound = 8
	// discoveryRounds bounds how long voters are not used, so that the region's replicas are found first.
	discoveryRounds = 3
	busyBackoff     = 50 * time.Millisecond
	lackBackoff     = time.Second
)

// MissingValues lists the values that a store lacks, by increasing version. *store.MissingValues implements it.
type MissingValues interface {
	GetLength() int
	GetVersion(index int) uint64
}

// Schedule decides which partition a joiner copies from which peer. Partitions are
// taken in random order, and from other joiners where possible, so that joiners
// soon hold different partitions and the region's capacity grows with their number.
// It is not safe for concurrent use.
type Schedule struct {
	self       *peerpb.Peer
	random     *rand.Rand
	partitions []*Partition
	doneCount  int
	sources    []*source
	probeRound int
}

// Assignment is a partition to copy from one peer.
type Assignment struct {
	Partition *Partition
	Peer      *peerpb.Peer

	source *source
}

// Outcome says how an assignment ended.
type Outcome int

// OutcomeSourceLacks means that the source answered without some values. It may
// be ahead, and have trimmed what this node still needs.
const (
	OutcomeCopied Outcome = iota
	OutcomeSourceLacks
	OutcomeSourceBusy
	OutcomeSourceFailed
)

// NewSchedule returns the schedule for one pass of self over missing, whose values total missingBytes.
func NewSchedule(self *peerpb.Peer, missing MissingValues, missingBytes int64, random *rand.Rand) *Schedule {
	return &Schedule{self: self, random: random, partitions: splitIntoPartitions(missing, missingBytes)}
}

// IsDone reports whether every partition has been copied.
func (s *Schedule) IsDone() bool { return s.doneCount == len(s.partitions) }

// GetMissingRanges returns the versions that this node cannot offer yet.
func (s *Schedule) GetMissingRanges() []*peerpb.VersionRange { return listMissingRanges(s.partitions) }

// StartProbeRound returns the peers to probe now. It first adds hints to the
// known peers; a hint is the only way to name a voter or another region.
func (s *Schedule) StartProbeRound(hints []*peerpb.Peer) []*peerpb.Peer {
	s.probeRound++
	for _, peer := range hints {
		s.addSource(peer, len(hints)+maxSourceCount)
	}
	// In discovery order, all joiners would probe, and then load, the same peers first.
	s.random.Shuffle(len(s.sources), func(i, j int) { s.sources[i], s.sources[j] = s.sources[j], s.sources[i] })
	slices.SortStableFunc(s.sources, func(a, b *source) int { return cmp.Compare(a.probeRound, b.probeRound) })
	var probes []*peerpb.Peer
	for _, source := range s.sources[:min(probesPerRound, len(s.sources))] {
		source.probeRound = s.probeRound
		probes = append(probes, source.peer)
	}
	return probes
}

// ObserveStatus records the answer to a probe of address, which is nil if the probe failed.
func (s *Schedule) ObserveStatus(address string, status *peerpb.NodeStatus) {
	if status == nil {
		s.sources = slices.DeleteFunc(s.sources, func(source *source) bool { return source.peer.Address == address })
		return
	}
	if source := s.findSource(address); source != nil {
		source.peer, source.status = status.Peer, status
		source.isJoiner = source.isJoiner || !status.IsComplete()
	}
	for _, peer := range peerpb.FilterByRegion(status.GetNeighbors(), s.self.Region) {
		if !peerpb.ContainsAddress(status.Voters, peer.Address) {
			s.addSource(peer, maxSourceCount)
		}
	}
}

// AssignPartition returns the next partition to copy, or false if no source offers one now.
func (s *Schedule) AssignPartition(now time.Duration) (Assignment, bool) {
	if len(s.partitions) == 0 {
		return Assignment{}, false
	}
	sources, preferredTier, hasCompleteSource := s.listUsableSources(now)
	otherRelay := s.findOtherRelay()
	for _, source := range sources {
		// Voters that each lack some values must still be able to complete each other.
		ignoresRanges := source.status.IsVoter && !hasCompleteSource
		isPreferred := source.getTier(s.self.Region) <= preferredTier
		isShared := source.status.IsVoter && otherRelay != nil
		for partition := range s.orderPartitions(isShared, otherRelay) {
			if now >= partition.retryAt {
				partition.lackedBy = nil
			}
			isNeeded := partition.state == partitionPending && (isPreferred || len(partition.lackedBy) > 0)
			if !isNeeded || isShared && otherRelay.mayHavePartition(partition) && otherRelay.offersPartition(partition) {
				continue
			}
			if source.mayHavePartition(partition) && (ignoresRanges || source.offersPartition(partition)) {
				partition.state = partitionRequesting
				source.activeCount++
				return Assignment{Partition: partition, Peer: source.peer, source: source}, true
			}
		}
	}
	return Assignment{}, false
}

// findOtherRelay returns nil unless exactly one source is a replica directly below a voter.
func (s *Schedule) findOtherRelay() (relay *source) {
	for _, source := range s.sources {
		if source.status.HasData() && !source.status.IsVoter && len(source.status.Path) == 1 {
			if relay != nil {
				return nil
			}
			relay = source
		}
	}
	return relay
}

// orderPartitions starts at a random partition. But if the region's two relays share a copy
// from the voters, they start at opposite ends, so that only the partitions where they meet cross twice.
func (s *Schedule) orderPartitions(isShared bool, otherRelay *source) iter.Seq[*Partition] {
	count := len(s.partitions)
	offset, step := s.random.IntN(count), 1
	switch {
	case isShared && s.self.Address < otherRelay.peer.Address:
		offset = 0
	case isShared:
		offset, step = 2*count-1, -1
	}
	return func(yield func(*Partition) bool) {
		for index := range count {
			if !yield(s.partitions[(offset+step*index)%count]) {
				return
			}
		}
	}
}

// LimitRequest returns the first of references, as many as the assignment's next request may hold.
// It avoids splitting a version: a transaction's values are in no useful order, so
// the source would read the whole transaction from its disk for each part.
func (s *Schedule) LimitRequest(assignment Assignment, references []store.ValueRef) []store.ValueRef {
	size := int64(0)
	for index, reference := range references {
		if size >= maxRequestSize || size >= assignment.source.window.getRequestSize() && reference.Version != references[index-1].Version {
			return references[:index]
		}
		size += int64(len(reference.Key)) + int64(reference.Size) + valueOverhead
	}
	return references
}

// ObserveResponse records that a request of the assignment took duration.
func (s *Schedule) ObserveResponse(assignment Assignment, response *peerpb.ReadValuesResponse, duration time.Duration) {
	assignment.source.window.observeDelay(duration - time.Duration(response.ReadNanos))
	if status := assignment.source.status; status != nil && len(response.MissingRanges) > 0 {
		status.MissingRanges = response.MissingRanges
	}
}

// ReleaseSource records that assignment sends no further request, although its values may not be stored yet.
func (s *Schedule) ReleaseSource(assignment Assignment) {
	if assignment.Partition.state == partitionRequesting {
		assignment.Partition.state = partitionStoring
		assignment.source.activeCount--
	}
}

// FinishPartition ends an assignment.
func (s *Schedule) FinishPartition(assignment Assignment, outcome Outcome, now time.Duration) {
	s.ReleaseSource(assignment)
	assignment.Partition.state = partitionPending
	switch outcome {
	case OutcomeCopied:
		assignment.Partition.state = partitionDone
		s.doneCount++
	case OutcomeSourceLacks:
		assignment.Partition.lackedBy = append(assignment.Partition.lackedBy, assignment.Peer.Address)
		assignment.Partition.retryAt = now + lackBackoff
	case OutcomeSourceBusy:
		assignment.source.busyUntil = now + busyBackoff
	case OutcomeSourceFailed:
		assignment.source.status = nil
	}
}

// listUsableSources returns the sources to try, best first. preferredTier is the
// cheapest tier with a complete source; costlier ones supply only what it lacks.
func (s *Schedule) listUsableSources(now time.Duration) (usable []*source, preferredTier sourceTier, hasCompleteSource bool) {
	preferredTier = tierWriter
	if s.probeRound <= discoveryRounds && slices.ContainsFunc(s.sources, func(source *source) bool { return source.status == nil }) {
		preferredTier = tierRegionalReplica
	}
	for _, source := range s.sources {
		// A source that is behind the last partition must not keep the costlier ones from supplying it.
		if source.status.IsComplete() && source.status.GetHead().GetCursor() >= s.partitions[len(s.partitions)-1].LastVersion {
			preferredTier, hasCompleteSource = min(preferredTier, source.getTier(s.self.Region)), true
		}
		if source.status.HasData() && now >= source.busyUntil && source.activeCount < source.window.getStreamCount() {
			usable = append(usable, source)
		}
	}
	s.random.Shuffle(len(usable), func(i, j int) { usable[i], usable[j] = usable[j], usable[i] })
	slices.SortStableFunc(usable, func(a, b *source) int {
		return cmp.Or(
			cmp.Compare(a.getTier(s.self.Region), b.getTier(s.self.Region)),
			cmp.Compare(a.activeCount, b.activeCount),
			cmp.Compare(a.getRank(), b.getRank()),
		)
	})
	return usable, preferredTier, hasCompleteSource
}

func (s *Schedule) addSource(peer *peerpb.Peer, limit int) {
	if peer.Address != s.self.Address && len(s.sources) < limit && s.findSource(peer.Address) == nil {
		s.sources = append(s.sources, &source{peer: peer, window: newWindow()})
	}
}

func (s *Schedule) findSource(address string) *source {
	for _, source := range s.sources {
		if source.peer.Address == address {
			return source
		}
	}
	return nil
}
