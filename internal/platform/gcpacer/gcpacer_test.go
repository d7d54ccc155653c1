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
