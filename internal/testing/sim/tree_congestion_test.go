package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Before K750 was fixed, the median replica of each case was 1 to 20 s behind, and its lag kept growing.
func TestTreeSettlesWithLittleSpareBandwidth(t *testing.T) {
	const replicaCount = 102
	for name, options := range map[string]CongestionOptions{
		"shared machines":     {ReplicaCount: replicaCount, ReplicasPerMachine: 4, Capacity: 6.2},
		"slowdowns":           {ReplicaCount: replicaCount, ReplicasPerMachine: 1, Capacity: 5, SlowdownInterval: time.Second},
		"under four children": {ReplicaCount: replicaCount, ReplicasPerMachine: 1, Capacity: 3.5},
	} {
		for seed := *firstSeed; seed < *firstSeed+*treeSeedCount; seed++ {
			t.Run(fmt.Sprintf("%s, seed %d", name, seed), func(t *testing.T) {
				t.Parallel()
				result, err := RunCongestedTree(seed, options)
				t.Logf("%+v", result)
				require.NoError(t, err)
				require.LessOrEqual(t, result.SettledMedianLag, 50*time.Millisecond)
				require.LessOrEqual(t, result.MaxLag, 5*time.Second)
				require.LessOrEqual(t, result.ParentChangeCount, 2*replicaCount)
				require.LessOrEqual(t, result.MaxSentCopies, 5.0)
			})
		}
	}
}
