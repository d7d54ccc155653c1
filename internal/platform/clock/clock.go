// Package clock abstracts the time of day, so that the fault layer can skew it
// and the simulator can control it. No clock affects order or safety (I5).
package clock

import "time"

// Clock tells the time.
type Clock interface {
	// GetWallTime returns the time of day, which may be skewed and may step. It is for display.
	GetWallTime() time.Time
	// GetElapsed returns monotonic time since an arbitrary origin, including the time for
	// which the machine was suspended. Timeouts, retention and staleness bounds use it.
	GetElapsed() time.Duration
}

// System is the operating system's clock.
type System struct{}

var (
	origin  = time.Now()
	suspend = suspendMeter{measure: measureSuspendedTime}
)

// GetWallTime implements Clock.
func (System) GetWallTime() time.Time { return time.Now() }

// GetElapsed implements Clock.
func (System) GetElapsed() time.Duration {
	now := time.Now()
	running := now.Sub(origin)
	return running + suspend.getSuspendedTime(time.Duration(now.UnixNano())-running)
}
