package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// startTrimmingTree returns the last of six replicas, and makes all but its parent trim at once, as during an import.
func startTrimmingTree(seed uint64) (s *treeSimulation, child, parent *treeNode) {
	s = newTreeSimulation(seed, transferInterval)
	s.addMachines(CongestionOptions{ReplicaCount: 6, ReplicasPerMachine: 1})
	s.transferBatches()
	s.runFor(maxJoinTime)
	s.isCongested = true
	child = s.replicas[len(s.replicas)-1]
	parent = s.nodes[child.lastParentAddress]
	for _, n := range s.replicas {
		n.hasShortHistory = n != parent
	}
	return s, child, parent
}

// K751
func TestLateReplicaKeepsTheOnlyParentThatHasItsBacklog(t *testing.T) {
	for name, injectFault := range map[string]func(*treeNode){
		"slow link":      func(n *treeNode) { n.machine.capacity = 0.5 },
		"missed reports": func(n *treeNode) { n.pausedUntil = n.sim.now + 2*time.Second },
	} {
		t.Run(name, func(t *testing.T) {
			for seed := *firstSeed; seed < *firstSeed+5; seed++ {
				s, child, _ := startTrimmingTree(seed)
				installCount := child.installCount
				injectFault(child)
				s.runFor(10 * time.Second)
				child.machine.capacity = ampleCapacity
				s.runFor(5 * time.Second)
				require.Equal(t, installCount, child.installCount, "seed %d", seed)
				require.True(t, child.liveness.GetState().Live, "seed %d", seed)
			}
		})
	}
}

func TestLateReplicaInstallsAnIndexIfThatParentStops(t *testing.T) {
	s, child, parent := startTrimmingTree(*firstSeed)
	installCount := child.installCount
	child.machine.capacity = 0.5
	s.runFor(5 * time.Second)
	parent.pausedUntil, child.machine.capacity = forever, ampleCapacity
	s.runFor(maxStaleTime)
	require.Greater(t, child.installCount, installCount)
	require.True(t, child.liveness.GetState().Live)
}
