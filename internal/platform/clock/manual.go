package clock

import (
	"sync/atomic"
	"time"
)

// Manual is a clock that moves only when Advance is called. The zero value is ready to use.
type Manual struct {
	elapsed atomic.Int64
}

// Advance moves the clock forward by duration.
func (m *Manual) Advance(duration time.Duration) { m.elapsed.Add(int64(duration)) }

// GetWallTime implements Clock.
func (m *Manual) GetWallTime() time.Time { return time.Unix(0, m.elapsed.Load()) }

// GetElapsed implements Clock.
func (m *Manual) GetElapsed() time.Duration { return time.Duration(m.elapsed.Load()) }
