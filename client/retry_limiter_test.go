package client

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRetryDelayEndsOnceTheOtherWaitersHaveLeft(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const otherCount, burstDuration = 60_000, 2 * time.Second
		var limiter retryLimiter
		limiter.waiterCount.Add(otherCount)
		time.AfterFunc(burstDuration, func() { limiter.waiterCount.Add(-otherCount) })
		startTime := time.Now()
		require.NoError(t, limiter.waitForRetry(t.Context(), &session{ctx: t.Context()}))
		require.WithinRange(t, time.Now(), startTime.Add(burstDuration), startTime.Add(burstDuration+time.Second))
	})
}
