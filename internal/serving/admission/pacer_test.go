package admission

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// simulateImport paces writes of 256 KiB for a minute into a bottleneck of capacity bytes per second,
// whose queue delay the pacer learns 200 ms late. Of six nodes, one is a second behind throughout.
func simulateImport(capacity float64) (utilization float64, maxQueueDelay time.Duration) {
	const writeSize, duration, feedbackStepCount = 256 << 10, time.Minute, 300
	var pacer Pacer
	var sendTime, drainTime time.Duration
	var sentSize float64
	delays := make([]time.Duration, feedbackStepCount)
	for now := time.Duration(0); now < duration; now += time.Millisecond {
		if now%PacerInterval == 0 {
			delay := slices.Min(delays[len(delays)-feedbackStepCount:][:PacerInterval/time.Millisecond])
			pacer.AdaptRate([]time.Duration{0, 0, 0, delay, delay, time.Second}, now)
		}
		for ; sendTime <= now; sendTime = now + pacer.ReserveBytes(writeSize, now) {
			drainTime, sentSize = max(drainTime, now)+time.Duration(writeSize/capacity*float64(time.Second)), sentSize+writeSize
		}
		delays = append(delays, max(drainTime-now, 0))
		maxQueueDelay = max(maxQueueDelay, drainTime-now)
	}
	return sentSize / capacity / duration.Seconds(), maxQueueDelay
}

func TestPacerUsesMostOfABottleneckWithAShortQueue(t *testing.T) {
	for _, capacity := range []float64{20e6, 60e6, 125e6, 500e6} {
		utilization, maxQueueDelay := simulateImport(capacity)
		require.Greater(t, utilization, 0.75, "capacity %v", capacity)
		require.Less(t, maxQueueDelay, 150*time.Millisecond, "capacity %v", capacity)
	}
}

func TestPacerSetsNoLimitWhileNoOtherClientWrites(t *testing.T) {
	var pacer Pacer
	pacer.AdaptRate([]time.Duration{0}, 0)
	require.Zero(t, pacer.ReserveBytes(minBulkRate, 0))
	require.Equal(t, time.Second, pacer.ReserveBytes(minBulkRate, 0))
	for range time.Second / PacerInterval {
		pacer.AdaptRate(nil, 0)
	}
	require.Zero(t, pacer.ReserveBytes(minBulkRate, 0))
}
