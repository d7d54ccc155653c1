package gcpacer

import (
	"runtime"
	"runtime/metrics"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPercentFollowsLiveHeap(t *testing.T) {
	waitForPercent := func(low, high uint64) {
		require.Eventually(t, func() bool {
			runtime.GC()
			samples := []metrics.Sample{{Name: "/gc/gogc:percent"}}
			metrics.Read(samples)
			return low <= samples[0].Value.Uint64() && samples[0].Value.Uint64() <= high
		}, time.Minute, time.Millisecond)
	}
	t.Setenv("GOGC", "")
	Start(32 << 20)
	live := make([]byte, 128<<20)
	waitForPercent(20, 30)
	runtime.KeepAlive(live)
	waitForPercent(maxPercent, maxPercent)
}

// A busy process can run a cleanup a whole cycle late. The percent of a small heap must not remain in effect for a large one until then.
func TestPercentFollowsLiveHeapWhileCleanupsAreBlocked(t *testing.T) {
	t.Setenv("GOGC", "")
	runtime.GC()
	Start(32 << 20)
	// The runtime has at most GOMAXPROCS cleanup goroutines, and each iteration blocks one.
	for range runtime.GOMAXPROCS(0) {
		runtime.AddCleanup(new(*byte), func(done <-chan struct{}) { <-done }, t.Context().Done())
		runtime.GC()
	}
	live := make([]byte, 256<<20)
	runtime.GC()
	require.Eventually(t, func() bool {
		samples := []metrics.Sample{{Name: "/gc/gogc:percent"}}
		metrics.Read(samples)
		return samples[0].Value.Uint64() <= 100
	}, 20*time.Second, time.Millisecond, "the GC percent allows more garbage than the largest headroom")
	runtime.KeepAlive(live)
}

func TestHeapOfPointersGetsMoreHeadroom(t *testing.T) {
	t.Setenv("GOGC", "")
	Start(32 << 20)
	live := make([]*byte, 4*baseScanBytes/8)
	require.Eventually(t, func() bool {
		runtime.GC()
		samples := []metrics.Sample{{Name: "/gc/gogc:percent"}}
		metrics.Read(samples)
		return samples[0].Value.Uint64() > 150
	}, 20*time.Second, time.Millisecond)
	runtime.KeepAlive(live)
}

func TestHeadroomGrowsWithTheAllocationRateUpToALimit(t *testing.T) {
	p := &pacer{headroomBytes: 48 << 20}
	require.EqualValues(t, 48<<20, p.computeHeadroom(10<<20))
	require.EqualValues(t, 200<<20, p.computeHeadroom(80<<20))
	require.EqualValues(t, 256<<20, p.computeHeadroom(1<<30))
}
