package voter

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestQueueDelayIsTheLoopTimeOverItsMinimum(t *testing.T) {
	for _, batchInterval := range []time.Duration{time.Millisecond, 100 * time.Millisecond} {
		shipped, delay, now := new(shipTimes), newLoopDelay(), time.Duration(0)
		measureDelay := func(loopTime time.Duration) time.Duration {
			for endTime := now + 10*time.Second; now < endTime; now += time.Millisecond {
				if shipped.recordThrough(uint64(now/batchInterval), now); now > loopTime {
					delay.addSample(shipped, uint64((now-loopTime)/batchInterval), now)
				}
			}
			queueDelay, hasSample := delay.takeQueueDelay()
			require.True(t, hasSample)
			return queueDelay
		}
		require.Zero(t, measureDelay(230*time.Millisecond), "sparse batches must not look like a queue")
		require.InDelta(t, max(50*time.Millisecond-batchInterval, 0), measureDelay(280*time.Millisecond), float64(2*time.Millisecond))
		_, hasSample := delay.takeQueueDelay()
		require.False(t, hasSample)
	}
}
