// Package clock abstracts the time of day, so that the fault layer can skew it
// and the simulator can control it. No clock affects order or safety (I5).
package clock

import "time"

// Clock tells the time.
type Clock interface {
	// GetWallTime returns the time of day, which may be skewed and may step. It is for display, and to notice a suspend.
	GetWallTime() time.Time
	// GetElapsed returns monotonic time since an arbitrary origin, without the time
	// for which the machine was suspended. Timeouts and retention use it.
	GetElapsed() time.Duration
}

// System is the operating system's clock.
type System struct{}

var origin = time.Now()

// GetWallTime implements Clock.
func (System) GetWallTime() time.Time { return time.Now() }

// GetElapsed implements Clock.
func (System) GetElapsed() time.Duration { return time.Since(origin) }
