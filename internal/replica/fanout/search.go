package fanout

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

// maxSearchProbes bounds the cost of one search. It allows a descent of eight full levels.
const maxSearchProbes = RelayCount + 8*MaxChildren

// Seeker describes a replica that looks for a parent.
type Seeker struct {
	Peer *peerpb.Peer
	// AppliedIndex is the replica's head. It is ignored if IsEmpty.
	AppliedIndex uint64
	IsEmpty      bool
	// RequireLive is set by a replica whose current parent is no worse than any stale one.
	RequireLive bool
	// MaxParentDepth, unless it is 0, excludes parents whose path is longer. A relay's has length 1.
	MaxParentDepth int
}

// NeedsSnapshot reports whether the seeker cannot resume from the journal of source.
func (s Seeker) NeedsSnapshot(source *peerpb.NodeStatus) bool {
	return s.IsEmpty || s.AppliedIndex < source.TrimIndex
}

// GetRelayLimit returns how many relays the region may have if the seeker becomes one.
// One empty replica copies the data across regions, for all the others.
func (s Seeker) GetRelayLimit() int {
	if s.IsEmpty {
		return 1
	}
	return RelayCount
}

// Search finds a parent in the seeker's region by a random descent from the
// relays, which keeps the tree balanced at a few probes for each level.
type Search struct {
	seeker Seeker
	random *rand.Rand
	// known holds every address that was ever in frontier.
	known      map[string]bool
	frontier   []*peerpb.Peer
	candidates []*peerpb.NodeStatus
	// unexpanded is a stack of the nodes whose children have not been probed.
	unexpanded []*peerpb.NodeStatus
	hasTree    bool
}

// Step is the next action of a search. Neither field is set when the search has failed.
type Step struct {
	// Probes lists nodes to probe. Pass each answer to ObserveStatus.
	Probes []*peerpb.Peer
	// Parent is a node to attach to. If that fails, call GetNextStep again.
	Parent *peerpb.NodeStatus
}

// NewSearch returns a search that starts from hints, which may include nodes of any region.
func NewSearch(seeker Seeker, hints []*peerpb.Peer, random *rand.Rand) *Search {
	search := &Search{seeker: seeker, random: random, known: map[string]bool{seeker.Peer.Address: true}}
	search.extendFrontier(hints)
	return search
}

// ObserveStatus records the answer to a probe.
func (s *Search) ObserveStatus(status *peerpb.NodeStatus) {
	if status.IsVoter || status.Peer.GetRegion() != s.seeker.Peer.Region || peerpb.ContainsAddress(status.Path, s.seeker.Peer.Address) {
		return // Attaching to a descendant would close a cycle.
	}
	s.hasTree = s.hasTree || IsRooted(status) && status.IsLive() && !status.IsLeaving
	s.extendFrontier(status.Relays)
	if s.seeker.MaxParentDepth == 0 || len(status.Path) < s.seeker.MaxParentDepth {
		s.unexpanded = append(s.unexpanded, status)
	}
	if s.isEligible(status) {
		s.candidates = append(s.candidates, status)
	}
}

// HasTree reports whether the search met a live replica. If so, the region
// needs no further relay, and a failed search is worth repeating.
func (s *Search) HasTree() bool { return s.hasTree }

// GetNextStep returns what to do next.
func (s *Search) GetNextStep() Step {
	slices.SortStableFunc(s.candidates, s.compareCandidates)
	// Descend until there is a candidate without a drawback, or nothing left to probe.
	for len(s.frontier) == 0 && len(s.unexpanded) > 0 && (len(s.candidates) == 0 || s.getPenalty(s.candidates[0]) > 0) {
		last := len(s.unexpanded) - 1
		s.extendFrontier(s.unexpanded[last].Children)
		s.unexpanded = s.unexpanded[:last]
	}
	if probes := s.frontier; len(probes) > 0 {
		s.frontier = nil
		s.random.Shuffle(len(probes), func(i, j int) { probes[i], probes[j] = probes[j], probes[i] })
		return Step{Probes: probes}
	}
	if len(s.candidates) == 0 {
		return Step{}
	}
	parent := s.candidates[0]
	s.candidates = s.candidates[1:]
	return Step{Parent: parent}
}

func (s *Search) extendFrontier(peers []*peerpb.Peer) {
	for _, peer := range peers {
		if peer.Region == s.seeker.Peer.Region && !s.known[peer.Address] && len(s.known) <= maxSearchProbes {
			s.known[peer.Address] = true
			s.frontier = append(s.frontier, peer)
		}
	}
}

func (s *Search) isEligible(status *peerpb.NodeStatus) bool {
	switch {
	case !status.HasData(), status.IsLeaving, status.Peer.Address == s.seeker.Peer.Address:
		return false
	case len(status.Children) >= MaxChildren && !peerpb.ContainsAddress(status.Children, s.seeker.Peer.Address):
		return false
	case s.seeker.RequireLive && !status.IsLive():
		return false
	case s.seeker.MaxParentDepth > 0 && (len(status.Path) > s.seeker.MaxParentDepth || s.seeker.NeedsSnapshot(status)):
		return false
	case s.seeker.NeedsSnapshot(status) && status.IsExporting:
		return false
	}
	// Orphans that adopted each other would never ask a voter for a relay slot.
	// An empty replica has no children, and can load an isolated region's data.
	return IsRooted(status) || s.seeker.IsEmpty
}

// getPenalty is 0 for a parent without a drawback.
func (s *Search) getPenalty(status *peerpb.NodeStatus) int {
	penalty := 0
	if !status.IsLive() {
		penalty += 2
	}
	if !s.seeker.IsEmpty && s.seeker.NeedsSnapshot(status) {
		penalty++
	}
	return penalty
}

func (s *Search) compareCandidates(a, b *peerpb.NodeStatus) int {
	return cmp.Or(
		cmp.Compare(s.getPenalty(a), s.getPenalty(b)),
		cmp.Compare(len(a.Path), len(b.Path)),
		cmp.Compare(min(a.MissingValueCount, 1), min(b.MissingValueCount, 1)),
		cmp.Compare(len(a.Children), len(b.Children)),
	)
}

// IsRooted reports whether the node is a voter or has a path from one.
func IsRooted(status *peerpb.NodeStatus) bool {
	return status.IsVoter || len(status.Path) > 0 && peerpb.ContainsAddress(status.Voters, status.Path[0].Address)
}
