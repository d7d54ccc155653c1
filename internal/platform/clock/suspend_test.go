package clock

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSuspendCountsAndClockStepsDoNot(t *testing.T) {
	var suspended time.Duration
	measurementCount := 0
	meter := suspendMeter{measure: func() time.Duration {
		measurementCount++
		return suspended
	}}
	require.Zero(t, meter.getSuspendedTime(0))
	require.Zero(t, meter.getSuspendedTime(time.Microsecond))
	require.Equal(t, 1, measurementCount)

	require.Zero(t, meter.getSuspendedTime(5*time.Second))
	suspended = time.Minute
	require.Equal(t, time.Minute, meter.getSuspendedTime(-time.Hour), "the wall clock also stepped back")
}
