package ttlclock

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/model/lease"
)

func TestSecondFailoverDoesNotCountTheFirstOutageAgain(t *testing.T) {
	const outage, trueTime = 700 * time.Millisecond, 6700
	var estimator Estimator
	estimator.ObserveProof(time.Second, newHead(5*time.Second, lease.Downtime{Epoch: 2}))
	now, head := 2*time.Second+outage, newHead(6*time.Second, lease.Downtime{Total: lease.RoundUp(outage), Epoch: 2})
	estimate := estimator.Estimate(now, head)

	echo := Sample{ProvenAt: now - 100*time.Millisecond, Uptime: head.Uptime}
	require.Equal(t, lease.TTLTimestamp{Time: trueTime + 100}, echo.TightenEstimate(estimate, now, head))
	lowerBound := lease.TTLTimestamp{Time: trueTime, IsLowerBound: true}
	require.Equal(t, lowerBound, echo.TightenEstimate(lowerBound, now, head))
	echo.ProvenAt = now - time.Minute
	require.Equal(t, estimate, echo.TightenEstimate(estimate, now, head), "the echo of an old report")
}
