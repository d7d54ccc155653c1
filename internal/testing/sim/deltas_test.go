package sim

import (
	"flag"
	"testing"

	"github.com/stretchr/testify/require"
)

const quickDeltaSeedCount = 160

var deltaSeedCount = flag.Uint64("delta-seeds", quickDeltaSeedCount, "number of seeds to simulate with edits that travel as deltas")

func TestDeltaSeeds(t *testing.T) {
	total := runAll(t, *deltaSeedCount, func(index uint64) (Result, error) { return Run((*firstSeed+index)|DeltaSeedBit, nil) })
	if t.Failed() {
		t.Log(replayHint)
	} else if *deltaSeedCount >= quickDeltaSeedCount {
		for path := pathDeltaDecoded; path <= pathSubscriberLackedBase; path++ {
			require.Positive(t, total.pathCounts[path], "no seed reached the path %q", path)
		}
	}
}
