package tree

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

func (m *modelTree) findParent(criteria parentCriteria) (parent *peerpb.NodeStatus, probeCount int) {
	for search := newSearch(criteria, m.relays, m.random); ; {
		probes, selected := search.getNextStep(0)
		if len(probes) == 0 {
			return m.statuses[selected.GetAddress()], probeCount
		}
		for _, peer := range probes {
			search.observeResult(m.statuses[peer.Address])
			probeCount++
		}
	}
}

func TestSearchBuildsShallowTreeWithFewProbes(t *testing.T) {
	tree := newModelTree()
	for len(tree.statuses) < 2000 {
		peer := tree.newPeer()
		parent, probeCount := tree.findParent(parentCriteria{self: peer})
		require.Less(t, len(parent.Children), MaxChildren)
		depth := len(tree.addNode(peer, parent).Path)
		require.LessOrEqual(t, depth, 7, "a full tree of 2,000 nodes has 6 levels")
		require.LessOrEqual(t, probeCount, MaxChildren*depth)
	}
}

func TestSearchSkipsUnfitParents(t *testing.T) {
	self := &peerpb.Peer{Address: "self", Region: testRegion}
	cases := map[string]struct {
		criteria    parentCriteria
		isEmpty     bool
		injectFault func(*peerpb.NodeStatus)
		// isLastResort is true if the node is still better than none.
		isLastResort bool
	}{
		"descendant": {injectFault: func(status *peerpb.NodeStatus) { status.Path = append(status.Path, self) }},
		"orphan":     {injectFault: func(status *peerpb.NodeStatus) { status.Path = nil }},
		"leaving":    {injectFault: func(status *peerpb.NodeStatus) { status.IsLeaving = true }},
		"empty":      {injectFault: func(status *peerpb.NodeStatus) { status.Head = nil }},
		"exporting":  {isEmpty: true, injectFault: func(status *peerpb.NodeStatus) { status.IsExporting = true }},
		"no better":  {criteria: parentCriteria{requiresLive: true}, injectFault: func(status *peerpb.NodeStatus) { status.StaleReason = "stale" }},
		"impaired":   {injectFault: func(status *peerpb.NodeStatus) { status.Impairment = "full disk" }},
		"late":       {criteria: parentCriteria{minIndex: 90}, injectFault: func(status *peerpb.NodeStatus) { status.Head.Index = 80 }},
		"too deep":   {criteria: parentCriteria{maxDepth: 1}, injectFault: func(status *peerpb.NodeStatus) { status.Path = append(status.Path, testVoter) }},
		"stale":      {isLastResort: true, injectFault: func(status *peerpb.NodeStatus) { status.StaleReason = "stale" }},
		"trimmed":    {isLastResort: true, injectFault: func(status *peerpb.NodeStatus) { status.TrimIndex = 50 }},
		"incomplete": {isLastResort: true, injectFault: func(status *peerpb.NodeStatus) { status.MissingValueCount = 1 }},
	}
	for name, testCase := range cases {
		t.Run(name, func(t *testing.T) {
			if testCase.criteria.self = self; !testCase.isEmpty {
				testCase.criteria.appliedIndex = 10
			}
			tree := newModelTree()
			testCase.injectFault(tree.statuses["0"])
			for range 10 {
				parent, _ := tree.findParent(testCase.criteria)
				require.Same(t, tree.statuses["1"], parent)
			}
			testCase.injectFault(tree.statuses["1"])
			parent, _ := tree.findParent(testCase.criteria)
			require.Equal(t, testCase.isLastResort, parent != nil)
		})
	}
}
