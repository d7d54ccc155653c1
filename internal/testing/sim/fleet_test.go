package sim

import (
	"flag"
	"runtime"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

var fleetSeedCount = flag.Uint64("fleet-seeds", 200, "number of seeds to simulate with the roster")

// TestSeeds replays a failed seed.
func TestFleetSeeds(t *testing.T) {
	var mutex sync.Mutex
	var total FleetCoverage
	group, ctx := errgroup.WithContext(t.Context())
	group.SetLimit(runtime.GOMAXPROCS(0))
	for seed := *firstSeed; seed < *firstSeed+*fleetSeedCount && ctx.Err() == nil; seed++ {
		group.Go(func() error {
			result, err := Run(seed|FleetSeedBit, nil)
			mutex.Lock()
			defer mutex.Unlock()
			total.ConfirmationCount += result.Fleet.ConfirmationCount
			total.FencedConfirmationCount += result.Fleet.FencedConfirmationCount
			total.ExpiredConfirmationCount += result.Fleet.ExpiredConfirmationCount
			total.ExpiredReadCount += min(result.Fleet.ExpiredReadCount, 1)
			total.OutdatedStartCount += min(result.Fleet.OutdatedStartCount, 1)
			return err
		})
	}
	require.NoError(t, group.Wait())
	t.Logf("%+v", total)
	require.Positive(t, min(total.FencedConfirmationCount, total.ExpiredConfirmationCount, total.OutdatedStartCount, total.ExpiredReadCount))
}
