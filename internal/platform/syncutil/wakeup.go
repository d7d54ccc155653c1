package syncutil

import "context"

// Wakeup tells one goroutine, which receives from it, that there is work.
// Notifications that arrive before the goroutine wakes up merge into one.
type Wakeup chan struct{}

// NewWakeup returns a Wakeup with no notification pending.
func NewWakeup() Wakeup { return make(Wakeup, 1) }

// Notify never blocks.
func (w Wakeup) Notify() {
	select {
	case w <- struct{}{}:
	default:
	}
}

// Wait returns true at the next notification, or false once ctx has ended.
func (w Wakeup) Wait(ctx context.Context) bool {
	select {
	case <-w:
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}
