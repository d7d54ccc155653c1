package client

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/platform/syncutil"
)

// minRetryInterval is the mean time between two retries of all reads that keep failing.
const minRetryInterval = 500 * time.Microsecond

// waiterCheckInterval is how often a waiting read shortens its delay to the number of reads that still wait.
const waiterCheckInterval = 500 * time.Millisecond

// retryLimiter keeps the reads that a node refuses for a whole outage from overloading the connection that other reads use.
type retryLimiter struct {
	waiterCount atomic.Int64
	// recovered is broadcast when a repeated read succeeds, so that the others need not wait for their turn.
	recovered syncutil.Signal
}

// waitForRetry sleeps for retryDelay, and beyond that in proportion to the number of
// waiting reads, unless one of them succeeds or s ends. It returns ctx's error if ctx ends.
func (l *retryLimiter) waitForRetry(ctx context.Context, s *session) error {
	startTime, interval, waiterCount := time.Now(), clock.AddJitter(minRetryInterval), l.waiterCount.Add(1)
	defer l.waiterCount.Add(-1)
	recovered := l.recovered.GetChannel()
	if err := sleepWithJitter(ctx, retryDelay); err != nil {
		return err
	}
	for {
		waiterCount = min(waiterCount, l.waiterCount.Load())
		remaining := time.Duration(waiterCount)*interval - time.Since(startTime)
		if remaining <= 0 {
			return nil
		}
		select {
		case <-time.After(min(remaining, waiterCheckInterval)):
			continue
		case <-recovered:
		case <-s.ctx.Done():
		case <-ctx.Done():
		}
		return context.Cause(ctx)
	}
}
