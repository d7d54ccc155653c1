package tree

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

// maxSearchProbes bounds the cost of one search beyond its hints. It allows a descent of ten full levels.
const maxSearchProbes = 10 * MaxChildren

// parentCriteria says which nodes a replica accepts as its parent.
type parentCriteria struct {
	self         *peerpb.Peer
	appliedIndex uint64
	// requiresLive and minIndex are set by a replica whose current upstream is no worse than a stale or late one.
	requiresLive bool
	minIndex     uint64
	// requiresJournal excludes parents from which the replica would need a snapshot.
	requiresJournal bool
	// prefersLeaf is set by a replica that cannot feed others and has no children, and so should not take a position near the root.
	prefersLeaf bool
	// excludedRoot, if set, is the address of a node whose subtree is of no use.
	excludedRoot string
	// maxDepth, unless it is 0, excludes parents whose path is longer. A relay's has length 1.
	maxDepth int
}

// search finds a parent in the region by a random descent from the relays,
// which keeps the tree balanced at a few probes for each level.
type search struct {
	parentCriteria
	random *rand.Rand
	// known holds every address that was ever in frontier.
	known         map[string]bool
	maxKnownCount int
	frontier      []*peerpb.Peer
	pendingCount  int
	// awaitedUntil is when the search stops waiting for the last probes, if it has other options.
	awaitedUntil time.Duration
	candidates   []*peerpb.NodeStatus
	// unexpanded is a stack of the nodes whose children have not been probed.
	unexpanded []*peerpb.NodeStatus
	// hasSeenCapacity is true if a rooted node has room for a child, so that a failed search is worth repeating.
	// hasSeenLiveCapacity adds that the node is live, so that the region needs no further relay.
	hasSeenCapacity, hasSeenLiveCapacity bool
}

func newSearch(criteria parentCriteria, hints []*peerpb.Peer, random *rand.Rand) *search {
	s := &search{
		parentCriteria: criteria, random: random,
		known: map[string]bool{criteria.self.Address: true, criteria.excludedRoot: true}, maxKnownCount: len(hints) + maxSearchProbes,
	}
	s.extendFrontier(hints)
	return s
}

// observeResult records the result of a probe. status is nil if it failed.
func (s *search) observeResult(status *peerpb.NodeStatus) {
	s.pendingCount--
	if status == nil || status.IsVoter || status.Peer.GetRegion() != s.self.Region {
		return
	}
	if isInSubtree(status, s.self.Address) || isInSubtree(status, s.excludedRoot) {
		return // Attaching to a descendant would close a cycle.
	}
	s.extendFrontier(status.Relays)
	// Orphans that adopted each other would never ask a voter for a relay position.
	// An empty replica has no children, and can load an isolated region's data.
	isRooted := IsRooted(status)
	if !canFeed(status) || !isRooted && s.appliedIndex > 0 {
		return
	}
	if s.maxDepth == 0 || len(status.Path) < s.maxDepth {
		s.unexpanded = append(s.unexpanded, status)
	}
	if !hasRoomFor(status, s.self.Address) {
		return
	}
	s.hasSeenCapacity = s.hasSeenCapacity || isRooted
	s.hasSeenLiveCapacity = s.hasSeenLiveCapacity || isRooted && status.IsLive()
	if s.isEligible(status) {
		s.candidates = append(s.candidates, status)
	}
}

// hasRoomFor reports whether the replica at address is within the limit on the node's children, or would be as its newest one.
func hasRoomFor(status *peerpb.NodeStatus, address string) bool {
	limit := MaxChildren
	if IsRelay(status) {
		limit = MaxRelayChildren
	}
	if status.ChildLimit > 0 {
		limit = min(limit, int(status.ChildLimit))
	}
	return len(status.Children) < limit || peerpb.ContainsAddress(status.Children[:limit], address)
}

// isPending reports whether a probe has yet to return. If not, a step without a result ends the search.
func (s *search) isPending() bool { return s.pendingCount > 0 }

// getNextStep returns nodes to probe, or a node to attach to, or neither.
func (s *search) getNextStep(now time.Duration) (probes []*peerpb.Peer, parent *peerpb.Peer) {
	if s.isPending() && now < s.awaitedUntil {
		return nil, nil
	}
	slices.SortStableFunc(s.candidates, s.compareCandidates)
	// Descend until there is a candidate without a penalty, or nothing left to probe.
	for len(s.frontier) == 0 && len(s.unexpanded) > 0 && (len(s.candidates) == 0 || s.getPenalty(s.candidates[0]) > 0) {
		last := len(s.unexpanded) - 1
		s.extendFrontier(s.unexpanded[last].Children)
		s.unexpanded = s.unexpanded[:last]
	}
	if probes, s.frontier = s.frontier, nil; len(probes) > 0 {
		s.random.Shuffle(len(probes), func(i, j int) { probes[i], probes[j] = probes[j], probes[i] })
		s.pendingCount, s.awaitedUntil = s.pendingCount+len(probes), now+probeGracePeriod
		return probes, nil
	}
	if len(s.candidates) > 0 {
		parent, s.candidates = s.candidates[0].Peer, s.candidates[1:]
	}
	return nil, parent
}

func (s *search) extendFrontier(peers []*peerpb.Peer) {
	for _, peer := range peers {
		if peer.Region == s.self.Region && !s.known[peer.Address] && len(s.known) < s.maxKnownCount {
			s.known[peer.Address] = true
			s.frontier = append(s.frontier, peer)
		}
	}
}

func (s *search) isEligible(status *peerpb.NodeStatus) bool {
	needsSnapshot := NeedsSnapshot(s.appliedIndex, status)
	switch {
	case !hasBatches(status), status.Head.Index < s.minIndex, s.requiresLive && !status.IsLive():
		return false
	case s.maxDepth > 0 && len(status.Path) > s.maxDepth, s.requiresJournal && needsSnapshot:
		return false
	}
	return !needsSnapshot || !status.IsExporting
}

// getPenalty is 0 for a parent that meets every preference.
func (s *search) getPenalty(status *peerpb.NodeStatus) int {
	return encodePenalties(!status.IsLive(), s.appliedIndex > 0 && NeedsSnapshot(s.appliedIndex, status), s.prefersLeaf && len(status.Children) > 0)
}

func (s *search) compareCandidates(a, b *peerpb.NodeStatus) int {
	return cmp.Or(
		cmp.Compare(s.getPenalty(a), s.getPenalty(b)),
		cmp.Compare(len(a.Path), len(b.Path)),
		cmp.Compare(min(a.MissingValueCount, 1), min(b.MissingValueCount, 1)),
		cmp.Compare(len(a.Children), len(b.Children)),
	)
}

// encodePenalties returns a number in which each of penalties outweighs all later ones.
func encodePenalties(penalties ...bool) (penalty int) {
	for _, isPresent := range penalties {
		if penalty *= 2; isPresent {
			penalty++
		}
	}
	return penalty
}
