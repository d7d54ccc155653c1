package consensus

import (
	"errors"
	"slices"
	"testing"

	"github.com/dosmark/tidemark/internal/model/batch"
)

func TestRevertSearch(t *testing.T) {
	runSearches(t, map[string]searchBound{
		"AnyVoter": {nil, actionRevert, 2, 0},
		// The revert can fall between a voter's acknowledgement and its arrival.
		"Preempted": {nil, actionRevert, 2, 1},
		"Fork":      {[]string{"snapshot A, connect AB|CD", "revert, connect AC|BD" + atAnyTransition}, actionRevert | actionPartition, 1, 1},
	})
}

func TestLargeSearchWithReverts(t *testing.T) {
	if !*runsLargeSearch {
		t.Skip("needs -large-search")
	}
	runSearches(t, map[string]searchBound{
		"Preempted": {nil, actionRevert | actionPartition, 3, 1},
		"Reboots":   {[]string{"snapshot A, connect AB|CD"}, actionRevert | actionPartition | actionReboot, 4, 0},
	})
}

func newRevertSearchState(t testing.TB) *searchState {
	s := &searchState{testCluster: newQuietCluster(t, 4)}
	s.t = violationReporter{t}
	s.connectMachines()
	return s
}

// listRevertActions returns the snapshots of each voter, or after one its reverts. Each comes with every partition.
func (s *searchState) listRevertActions() (actions []action) {
	add := func(verb string, apply func(s *searchState)) {
		for sideMask := uint(0); sideMask < 1<<len(s.voters); sideMask += 2 {
			actions = append(actions, action{verb + ", " + s.describePartition(sideMask), func(s *searchState) bool {
				apply(s)
				s.sideMask = sideMask
				s.connectMachines()
				return true
			}})
		}
	}
	if s.snapshot.voter != nil {
		add("revert", func(s *searchState) { s.revertUnnoticed(s.snapshot) })
		return actions
	}
	for _, v := range s.voters {
		add("snapshot "+v.Name, func(s *searchState) { s.snapshot = s.takeSnapshot(v.Name) })
	}
	return actions
}

func (s *searchState) isHaltedByRevert(v *testVoter) bool {
	return errors.Is(v.halt, ErrReverted) && s.snapshot.voter != nil && s.snapshot.voter.Name == v.Name
}

// addSnapshotAndBranches replaces each hash of an unsaved batch by the order of its first occurrence.
func (k *keyBuilder) addSnapshotAndBranches() {
	saved := k.snapshot.voter
	if saved == nil {
		return
	}
	k.data = append(k.data, saved.Name...)
	k.addDisk(saved)
	if saved.machine != nil {
		k.addProcess(saved)
	}
	var hashes []batch.Hash
	for _, v := range k.voters {
		for _, b := range v.disk.Batches {
			if b.GetIndex() > uint64(len(v.disk.store)) {
				hashes = append(hashes, b.GetPosition().Hash)
				k.addNumbers(slices.Index(hashes, b.GetPosition().Hash))
				k.addFlags(k.isPublished(b))
			}
		}
	}
}
