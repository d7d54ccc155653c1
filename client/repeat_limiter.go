package client

import (
	"context"

	"github.com/dosmark/tidemark/internal/platform/clock"
)

// maxRepeatedWaitCount is a small part of the 10,000 waiting reads that a node allows a client.
const maxRepeatedWaitCount = 500

// repeatLimiter bounds the calls that hedgeRead adds to waits for the fleet, which are silent on a healthy node too.
type repeatLimiter struct {
	slots chan struct{}
	// handovers passes a slot from a repeat that has run for readSilenceTimeout, and may be on a paused node, to one that waits.
	handovers chan struct{}
}

func newRepeatLimiter() repeatLimiter {
	return repeatLimiter{make(chan struct{}, maxRepeatedWaitCount), make(chan struct{})}
}

// acquireSlot returns a context that holds a slot until it ends: with ctx, by release, or when another repeat takes the slot.
func (l repeatLimiter) acquireSlot(ctx context.Context) (_ context.Context, release context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	select {
	case l.slots <- struct{}{}:
	default: // A free slot is preferred to a handover.
		select {
		case l.slots <- struct{}{}:
		case <-l.handovers:
		case <-ctx.Done():
			return ctx, cancel
		}
	}
	go func() {
		clock.Sleep(ctx, readSilenceTimeout)
		select {
		case l.handovers <- struct{}{}:
			cancel()
		case <-ctx.Done():
			<-l.slots
		}
	}()
	return ctx, cancel
}
