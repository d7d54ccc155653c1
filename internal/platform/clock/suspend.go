package clock

import (
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// suspendMeter tells how long the machine has been suspended, which Go's monotonic
// clock leaves out. Asking the kernel costs system calls, and every read of a key
// tells the time. A suspend moves the wall clock against the monotonic one, so the
// meter asks only after such a move.
type suspendMeter struct {
	measure func() time.Duration
	latest  atomic.Pointer[suspendMeasurement]
}

type suspendMeasurement struct{ wallOffset, suspended time.Duration }

// getSuspendedTime takes the wall time minus the monotonic time. Its result never decreases.
func (m *suspendMeter) getSuspendedTime(wallOffset time.Duration) time.Duration {
	for {
		latest := m.latest.Load()
		if latest != nil && (wallOffset-latest.wallOffset).Abs() < time.Millisecond {
			return latest.suspended
		}
		next := &suspendMeasurement{wallOffset, m.measure()}
		if latest != nil {
			next.suspended = max(next.suspended, latest.suspended)
		}
		m.latest.CompareAndSwap(latest, next)
	}
}

// measureSuspendedTime errs low if it is interrupted.
func measureSuspendedTime() time.Duration {
	var sinceBoot, monotonic unix.Timespec
	// Linux has both clocks.
	_ = unix.ClockGettime(unix.CLOCK_BOOTTIME, &sinceBoot)
	_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &monotonic)
	return max(0, time.Duration(sinceBoot.Nano()-monotonic.Nano()).Truncate(time.Millisecond))
}
