package voter

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/voter/consensus"
)

func TestCascadesFollowTheRate(t *testing.T) {
	var s cascadeSwitch
	sendAtRate := func(rate float64, duration time.Duration) (isCascading bool) {
		for range duration / consensus.ReportInterval {
			isCascading = s.shouldCascade(s.totalSize+int64(rate*consensus.ReportInterval.Seconds()), s.updateTime+consensus.ReportInterval)
		}
		return isCascading
	}
	require.False(t, sendAtRate(0.9*cascadeRate, time.Minute))
	require.True(t, sendAtRate(2*cascadeRate, consensus.ReportInterval))
	require.True(t, sendAtRate(2*cascadeRate, time.Minute))
	require.True(t, sendAtRate(0, cascadeHoldDuration/2))
	require.False(t, sendAtRate(0, cascadeHoldDuration))
}
