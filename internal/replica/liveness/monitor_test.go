package liveness

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The upstream saves one batch for each report. The replica applies none for 10 minutes, and then two for each report.
func TestLongLagIsMeasuredInBoundedMemory(t *testing.T) {
	const interval, stallLength = 200 * time.Millisecond, 3000
	const maxError = stallLength * interval / 20
	var monitor LagMonitor
	var lag Lag
	for headIndex := uint64(1); headIndex <= 2*stallLength; headIndex++ {
		now, appliedIndex := time.Duration(headIndex)*interval, 2*(max(headIndex, stallLength)-stallLength)
		monitor.ObserveReport(Report{CreatedAt: now, HeadIndex: headIndex})
		lag = monitor.MeasureLag(appliedIndex, now)
		require.InDelta(t, time.Duration(headIndex-appliedIndex)*interval, lag.BehindVoters, float64(maxError))
		require.LessOrEqual(t, len(monitor.pending), maxPendingHeads)
	}
	require.Empty(t, lag.StaleReason)
}
