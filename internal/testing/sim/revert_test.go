package sim

import (
	"flag"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/testing/knownbug"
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

// Confirmations succeed again after a revert, but the reverted voter can answer from before an earlier one.
func TestRevertSeedsWithTheRoster(t *testing.T) {
	const seedsPerRound, maxSeed = 15, 150
	var err error
	for first := uint64(1); first < maxSeed && err == nil && !t.Failed(); first += seedsPerRound {
		total := runAll(t, seedsPerRound, func(index uint64) (Result, error) { return Run((first+index)|FleetSeedBit|RevertSeedBit, nil) })
		if count := total.pathCounts[pathRevertedRead]; count > 0 {
			err = fmt.Errorf("a reverted voter answered from before a confirmation in %d checks", count)
		}
	}
	knownbug.ExpectFailure(t, "K472", err, "from before a confirmation")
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
