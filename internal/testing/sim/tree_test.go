package sim

import (
	"flag"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

var (
	treeReplicaCount = flag.Int("tree-replicas", 0, "simulate only a fleet of this size")
	treeSeedCount    = flag.Uint64("tree-seeds", 1, "number of seeds for -tree-replicas, and for limited bandwidth")
)

func TestTree(t *testing.T) {
	seedCounts := map[int]uint64{6: 10, 12: 10, 50: 5, 300: 1}
	if *treeReplicaCount > 0 {
		seedCounts = map[int]uint64{*treeReplicaCount: *treeSeedCount}
	}
	for replicaCount, seedCount := range seedCounts {
		for seed := *firstSeed; seed < *firstSeed+seedCount; seed++ {
			t.Run(fmt.Sprintf("%d replicas, seed %d", replicaCount, seed), func(t *testing.T) {
				t.Parallel()
				result, err := RunTree(seed, replicaCount)
				t.Logf("%+v", result)
				require.NoError(t, err)
			})
		}
	}
}

// K1173: in these seeds a relay of sa-east stayed with eu-west after a voter of us-west had resumed.
func TestRelayReturnsToTheSecondVoterOfAnEarlierRegion(t *testing.T) {
	for _, seed := range []uint64{1033, 1050} {
		_, err := RunTree(seed, 60)
		require.NoError(t, err)
	}
}

func TestTreeSeedReplaysExactly(t *testing.T) {
	first, _ := RunTree(1, 30)
	second, _ := RunTree(1, 30)
	require.Equal(t, first, second)
}
