package sim

import (
	"flag"
	"runtime"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

var mirrorSeedCount = flag.Uint64("mirror-seeds", 30, "number of seeds to simulate with mirrors")

// TestSeeds replays a failed seed.
func TestMirrorSeeds(t *testing.T) {
	var mutex sync.Mutex
	var total MirrorCoverage
	group, ctx := errgroup.WithContext(t.Context())
	group.SetLimit(runtime.GOMAXPROCS(0))
	for seed := *firstSeed; seed < *firstSeed+*mirrorSeedCount && ctx.Err() == nil; seed++ {
		group.Go(func() error {
			result, err := Run(seed|FleetSeedBit|MirrorSeedBit, nil)
			mutex.Lock()
			defer mutex.Unlock()
			total.StateCount += result.Mirrors.StateCount
			total.CatchUpCount += result.Mirrors.CatchUpCount
			total.SurrenderCount += result.Mirrors.SurrenderCount
			total.OutdatedRefusalCount += result.Mirrors.OutdatedRefusalCount
			total.SkippedMirrorCount += result.Mirrors.SkippedMirrorCount
			return err
		})
	}
	require.NoError(t, group.Wait())
	t.Logf("%+v", total)
	require.Positive(t, min(total.CatchUpCount, total.SurrenderCount, total.OutdatedRefusalCount))
	const rarePathSeedCount = 300
	if *mirrorSeedCount >= rarePathSeedCount {
		require.Positive(t, total.SkippedMirrorCount)
	}
}
