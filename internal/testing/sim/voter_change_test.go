package sim

import (
	"flag"
	"testing"

	"github.com/stretchr/testify/require"
)

const quickVoterChangeSeedCount = 80

var voterChangeSeedCount = flag.Uint64("voter-change-seeds", quickVoterChangeSeedCount, "number of seeds to simulate with changes of the voters")

func TestVoterChangeSeeds(t *testing.T) {
	total := runAll(t, *voterChangeSeedCount, func(index uint64) (Result, error) { return Run((*firstSeed+index)|VoterChangeSeedBit, nil) })
	if t.Failed() {
		t.Log(replayHint)
	} else if *voterChangeSeedCount >= quickVoterChangeSeedCount {
		for _, path := range []Path{pathVotersChanged, pathVoterChangeAbandoned, pathJointColdStart, pathJointHandover, pathJointFailover} {
			require.Positive(t, total.pathCounts[path], "no seed reached the path %q", path)
		}
	}
}
