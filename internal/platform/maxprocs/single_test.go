package maxprocs

import (
	"context"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSingleCountChangesOnlyOutsideItsBounds(t *testing.T) {
	for _, count := range []int{0, 1} {
		require.Equal(t, 1, selectSingleCount(count, 0.1))
		require.Equal(t, count, selectSingleCount(count, 0.4))
		require.Equal(t, 0, selectSingleCount(count, 0.9))
	}
}

func TestRunSingleGivesAnIdleProcessOneProcessor(t *testing.T) {
	t.Setenv("GOMAXPROCS", "")
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	runtime.SetDefaultGOMAXPROCS()
	defaultCount := runtime.GOMAXPROCS(0)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var controller sync.WaitGroup
	controller.Go(func() { RunSingle(ctx) })
	require.Eventually(t, func() bool { return runtime.GOMAXPROCS(0) == 1 }, time.Minute, 50*time.Millisecond)
	require.Equal(t, defaultCount, GetLimit())
	cancel()
	controller.Wait()
	require.Equal(t, defaultCount, runtime.GOMAXPROCS(0))
}
