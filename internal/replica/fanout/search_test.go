package fanout

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

const testRegion = "edge"

var testVoter = &peerpb.Peer{Address: "voter", Region: "home"}

// modelTree is one region's tree, in which every status is current.
type modelTree struct {
	random   *rand.Rand
	relays   []*peerpb.Peer
	statuses map[string]*peerpb.NodeStatus
}

func newModelTree() *modelTree {
	tree := &modelTree{random: rand.New(rand.NewPCG(1, 2)), statuses: map[string]*peerpb.NodeStatus{}}
	for range RelayCount {
		tree.relays = append(tree.relays, tree.addNode(tree.newPeer(), nil).Peer)
	}
	return tree
}

func (m *modelTree) newPeer() *peerpb.Peer {
	return &peerpb.Peer{Address: fmt.Sprint(len(m.statuses)), Region: testRegion}
}

// addNode makes peer a relay if parent is nil.
func (m *modelTree) addNode(peer *peerpb.Peer, parent *peerpb.NodeStatus) *peerpb.NodeStatus {
	status := &peerpb.NodeStatus{Peer: peer, Head: &peerpb.JournalPosition{Index: 100}, Path: []*peerpb.Peer{testVoter}, Voters: []*peerpb.Peer{testVoter}}
	if parent != nil {
		status.Path, parent.Children = append(slices.Clone(parent.Path), parent.Peer), append(parent.Children, peer)
	}
	m.statuses[peer.Address] = status
	return status
}

func (m *modelTree) findParent(seeker Seeker) (parent *peerpb.NodeStatus, probeCount int) {
	for search := NewSearch(seeker, m.relays, m.random); ; {
		step := search.GetNextStep()
		if len(step.Probes) == 0 {
			return step.Parent, probeCount
		}
		for _, peer := range step.Probes {
			search.ObserveStatus(m.statuses[peer.Address])
			probeCount++
		}
	}
}

func TestSearchBuildsShallowTreeWithFewProbes(t *testing.T) {
	tree := newModelTree()
	for len(tree.statuses) < 2000 {
		peer := tree.newPeer()
		parent, probeCount := tree.findParent(Seeker{Peer: peer, IsEmpty: true})
		require.Less(t, len(parent.Children), MaxChildren)
		depth := len(tree.addNode(peer, parent).Path)
		require.LessOrEqual(t, depth, 7, "a full tree of 2,000 nodes has 6 levels")
		require.LessOrEqual(t, probeCount, MaxChildren*depth)
	}
}

func TestSearchSkipsUnfitParents(t *testing.T) {
	self := &peerpb.Peer{Address: "self", Region: testRegion}
	cases := map[string]struct {
		seeker Seeker
		spoil  func(*peerpb.NodeStatus)
		// isLastResort is true if the node is still better than none.
		isLastResort bool
	}{
		"descendant": {spoil: func(status *peerpb.NodeStatus) { status.Path = append(status.Path, self) }},
		"orphan":     {spoil: func(status *peerpb.NodeStatus) { status.Path = nil }},
		"leaving":    {spoil: func(status *peerpb.NodeStatus) { status.IsLeaving = true }},
		"empty":      {spoil: func(status *peerpb.NodeStatus) { status.Head = nil }},
		"exporting":  {seeker: Seeker{IsEmpty: true}, spoil: func(status *peerpb.NodeStatus) { status.IsExporting = true }},
		"no better":  {seeker: Seeker{RequireLive: true}, spoil: func(status *peerpb.NodeStatus) { status.StaleReason = "stale" }},
		"too deep":   {seeker: Seeker{MaxParentDepth: 1}, spoil: func(status *peerpb.NodeStatus) { status.Path = append(status.Path, testVoter) }},
		"stale":      {isLastResort: true, spoil: func(status *peerpb.NodeStatus) { status.StaleReason = "stale" }},
		"trimmed":    {isLastResort: true, spoil: func(status *peerpb.NodeStatus) { status.TrimIndex = 50 }},
		"incomplete": {isLastResort: true, spoil: func(status *peerpb.NodeStatus) { status.MissingValueCount = 1 }},
	}
	for name, testCase := range cases {
		t.Run(name, func(t *testing.T) {
			testCase.seeker.Peer = self
			tree := newModelTree()
			testCase.spoil(tree.statuses["0"])
			for range 10 {
				parent, _ := tree.findParent(testCase.seeker)
				require.Same(t, tree.statuses["1"], parent)
			}
			testCase.spoil(tree.statuses["1"])
			parent, _ := tree.findParent(testCase.seeker)
			require.Equal(t, testCase.isLastResort, parent != nil)
		})
	}
}

func TestRegistryBoundsEachRegion(t *testing.T) {
	var registry Registry
	first, restarted := &peerpb.Peer{Address: "a", Region: testRegion}, &peerpb.Peer{Address: "a", Region: testRegion}
	require.NoError(t, registry.AddPeer(first, 1))
	require.ErrorIs(t, registry.AddPeer(&peerpb.Peer{Address: "b", Region: testRegion}, 1), ErrNoFreeSlot)
	require.NoError(t, registry.AddPeer(testVoter, 1))
	require.NoError(t, registry.AddPeer(restarted, 1))
	registry.RemovePeer(first)
	require.Equal(t, []*peerpb.Peer{testVoter, restarted}, registry.GetPeers())
}

func TestExactlyRelayCountRelaysRemain(t *testing.T) {
	relays := []*peerpb.Peer{{Address: "c"}, {Address: "a"}, {Address: "d"}, {Address: "b"}}
	remaining := slices.DeleteFunc(slices.Clone(relays), func(relay *peerpb.Peer) bool { return IsExcessRelay(relays, relay.Address) })
	require.Len(t, remaining, RelayCount)
}
