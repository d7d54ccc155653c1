package sim

import (
	"flag"
	"testing"

	"github.com/stretchr/testify/require"
)

const quickRevertSeedCount = 60

var revertSeedCount = flag.Uint64("revert-seeds", quickRevertSeedCount, "number of seeds to simulate with a reverted voter")

// Every third seed also changes the voters.
func TestRevertSeeds(t *testing.T) {
	total := runAll(t, *revertSeedCount, func(index uint64) (Result, error) {
		seed := *firstSeed + index
		if seed%3 == 0 {
			seed |= VoterChangeSeedBit
		}
		return Run(seed|RevertSeedBit, nil)
	})
	if t.Failed() {
		t.Log(replayHint)
	} else if *revertSeedCount >= quickRevertSeedCount {
		for _, path := range []Path{pathReverted, pathRevertDetected, pathEpochForked} {
			require.Positive(t, total.pathCounts[path], "no seed reached the path %q", path)
		}
	}
}

func TestRevertSeedReplaysExactly(t *testing.T) {
	for seed := range uint64(3) {
		first, _ := Run(seed|RevertSeedBit, nil)
		second, _ := Run(seed|RevertSeedBit, nil)
		require.Equal(t, first, second)
	}
}

// In this seed a writer is restored three times to a snapshot that holds the scan of a range delete (K672).
func TestRevertRestoresARunningScan(t *testing.T) {
	_, err := Run(780_319_090|RevertSeedBit, nil)
	require.NoError(t, err)
}
