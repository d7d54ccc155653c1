package syncutil

import (
	"context"
	"time"
)

// Wait returns when channel is ready, timeout has passed or ctx has ended.
func Wait(ctx context.Context, channel <-chan struct{}, timeout time.Duration) {
	timer := time.NewTimer(timeout)
	defer timer.Stop()
	select {
	case <-ctx.Done():
	case <-channel:
	case <-timer.C:
	}
}
