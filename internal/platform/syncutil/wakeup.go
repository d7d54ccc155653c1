package syncutil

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
