package consensus

import (
	"cmp"
	"flag"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

var runsLargeSearch = flag.Bool("large-search", false, "run TestLargeSearch, which takes about 18 minutes of CPU time")

// searchBound says which schedules a search covers: all that begin with the actions of start, in
// a healthy cluster of three voters, and continue with up to actionCount actions of kinds.
type searchBound struct {
	start       []string
	kinds       actionKind
	actionCount int
	// preemptionCount of the actions may follow any transition. The others wait until the cluster has settled.
	preemptionCount int
}

const (
	// atAnyTransition marks an action of searchBound.start that may be a preemption.
	atAnyTransition = " at any transition"

	forcedQuorumActions = actionPower | actionFullDisk | actionWipe | actionForceQuorum
	witnessActions      = actionFullDisk | actionPartition
)

func TestSearch(t *testing.T) {
	runSearches(t, map[string]searchBound{
		"Healthy":      {nil, allActions, 2, 0},
		"ForcedQuorum": {[]string{"power off C", "reboot B", "force A", "fill A", "power on C"}, forcedQuorumActions, 4, 0},
		"Witness":      {[]string{"fill C", "clone A", "connect A|BCa", "repair C" + atAnyTransition}, actionPartition, 1, 2},
	})
}

func TestSearchOfVoterChanges(t *testing.T) {
	runSearch(t, searchBound{[]string{"set voters ABD"}, actionPartition | actionReboot | actionSetVoters, 1, 1})
}

func TestLargeSearch(t *testing.T) {
	if !*runsLargeSearch {
		t.Skip("needs -large-search")
	}
	forcedStart, witnessStart := []string{"power off C", "reboot B", "force A"}, []string{"fill C", "clone A"}
	runSearches(t, map[string]searchBound{
		"Healthy":                {nil, allActions, 4, 0},
		"HealthyPreempted":       {nil, allActions, 3, 1},
		"ForcedQuorum":           {forcedStart, forcedQuorumActions, 7, 0},
		"ForcedQuorumAllActions": {forcedStart, allActions, 3, 1},
		"Witness":                {witnessStart, witnessActions, 3, 2},
		"WitnessAllActions":      {witnessStart, allActions, 3, 1},

		"OneWayLinks":          {nil, allActions | actionOneWayLink, 3, 0},
		"OneWayLinksPreempted": {nil, actionOneWayLink | actionRestart | actionHandover, 3, 1},
		"OneWayLinksWitness":   {witnessStart, actionOneWayLink | actionFullDisk, 3, 1},

		"VoterAdded":               {[]string{"set voters ABCD"}, allActions | actionSetVoters, 2, 2},
		"VoterExchanged":           {[]string{"set voters ABD"}, allActions | actionSetVoters, 2, 2},
		"VoterExchangedWriter":     {[]string{"set voters BCD"}, allActions | actionSetVoters, 2, 2},
		"VoterExchangedAndForced":  {[]string{"set voters BCD"}, forcedQuorumActions | actionReboot, 4, 1},
		"VoterExchangedAfterForce": {slices.Concat(forcedStart, []string{"set voters ABD"}), forcedQuorumActions | actionReboot, 4, 1},
	})
}

func TestSearchStateSharesNothingWithItsCopy(t *testing.T) {
	original, expected := newSearchState(t), newSearchState(t)
	for _, a := range original.listActions(allActions) {
		copied := original.copyState()
		copied.applyAction(a)
		copied.runUntilSettled()
		require.Equal(t, expected.voters, original.voters, a.name)
	}
}

// searchNode is a state at which the search may act.
type searchNode struct {
	// state is nil if the bound allows no further action there.
	state           *searchState
	key             stateKey
	preemptionCount int
	// schedule leads to the state, without its last transitionCount transitions.
	schedule        *schedule
	transitionCount int
}

// schedule is a list of actions, linked from the last.
type schedule struct {
	previous *schedule
	action   string
	// transitionCount is the number of transitions between the previous action and this one, or -1 if the cluster had settled.
	transitionCount int
}

func (s *schedule) String() string {
	switch {
	case s == nil:
		return ""
	case s.transitionCount < 0:
		return fmt.Sprintf("%v\n\t%s", s.previous, s.action)
	default:
		return fmt.Sprintf("%v\n\t%s, after %d transitions", s.previous, s.action, s.transitionCount)
	}
}

// search visits states in the order of their number of actions.
type search struct {
	searchBound
	// visited holds the fewest preemptions with which each state was reached.
	visited map[stateKey]int8
}

func runSearches(t *testing.T, bounds map[string]searchBound) {
	for name, bound := range bounds {
		t.Run(name, func(t *testing.T) { runSearch(t, bound) })
	}
}

// runSearch fails the test with the shortest schedule that breaks a check of testCluster or searchState.
func runSearch(t *testing.T, bound searchBound) {
	root := searchNode{state: newSearchState(t)}
	if bound.kinds&actionRevert != 0 {
		root.state = newRevertSearchState(t)
	}
	root.state.runUntilSettled()
	s, frontier := search{searchBound: bound}, []searchNode{root}
	for depth := range len(bound.start) + bound.actionCount {
		if depth <= len(bound.start) {
			// The actions of start lead to states that later actions must be able to reach and leave in other ways.
			s.visited = map[stateKey]int8{}
		}
		require.NotEmpty(t, frontier, "no state follows %d actions", depth)
		var next []searchNode
		// The fixed size of a group makes the result independent of the number of cores.
		for group := range slices.Chunk(frontier, 64) {
			successors, err := s.expandGroup(group, depth)
			require.NoError(t, err, "after %d states", len(s.visited))
			next = append(next, s.visitNodes(successors)...)
			clear(group)
		}
		frontier = next
	}
	t.Logf("%d states", len(s.visited))
}

func (s *search) expandGroup(group []searchNode, depth int) ([]searchNode, error) {
	successors, violations := make([][]searchNode, len(group)), make([]error, len(group))
	var workers sync.WaitGroup
	for index, node := range group {
		workers.Go(func() { successors[index], violations[index] = s.expandNode(node, depth) })
	}
	workers.Wait()
	return slices.Concat(successors...), cmp.Or(violations...)
}

// listActions returns the actions that the bound allows after depth others.
func (s *search) listActions(state *searchState, depth int) []action {
	if depth >= len(s.start) {
		return state.listActions(s.kinds)
	}
	name := strings.TrimSuffix(s.start[depth], atAnyTransition)
	return slices.DeleteFunc(state.listActions(allActions|actionOneWayLink|actionSetVoters|actionRevert), func(a action) bool { return a.name != name })
}

// allowsAction reports whether the bound allows an action in state, after depth others with preemptionCount preemptions.
func (s *search) allowsAction(state *searchState, depth, preemptionCount int) bool {
	canPreempt := preemptionCount < s.preemptionCount && (depth >= len(s.start) || strings.HasSuffix(s.start[depth], atAnyTransition))
	return depth < len(s.start)+s.actionCount && (state.isSettled || canPreempt)
}

func (s *search) isVisited(node searchNode) bool {
	preemptionCount, found := s.visited[node.key]
	return found && int(preemptionCount) <= node.preemptionCount
}

// visitNodes records the nodes, and returns the new ones at which to act.
func (s *search) visitNodes(nodes []searchNode) (frontier []searchNode) {
	for _, node := range nodes {
		if s.isVisited(node) {
			continue
		}
		s.visited[node.key] = int8(node.preemptionCount)
		if node.state != nil {
			frontier = append(frontier, node)
		}
	}
	return frontier
}

// expandNode tries each action, and returns the states that follow it until the cluster settles or repeats a state.
func (s *search) expandNode(node searchNode, depth int) (successors []searchNode, err error) {
	next := searchNode{preemptionCount: node.preemptionCount}
	transitionCount := -1
	if !node.state.isSettled {
		next.preemptionCount, transitionCount = node.preemptionCount+1, node.transitionCount
	}
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("%v\nschedule:%v", cause, next.schedule)
		}
	}()
	records, reached := recordCache{}, map[stateKey]bool{}
	for _, a := range s.listActions(node.state, depth) {
		state := node.state.copyState()
		next.schedule, next.transitionCount = &schedule{node.schedule, a.name, transitionCount}, 0
		if !state.applyAction(a) {
			continue
		}
		for !state.isSettled {
			state.runUntilTransition(records)
			next.state, next.key = nil, state.getKey(records)
			next.transitionCount++
			if reached[next.key] || s.isVisited(next) {
				break
			}
			if s.allowsAction(state, depth+1, next.preemptionCount) {
				next.state = state.copyState()
			}
			reached[next.key], successors = true, append(successors, next)
		}
	}
	return successors, nil
}
