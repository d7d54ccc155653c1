package diagnosis

import (
	"sync/atomic"
	"time"
)

// summary describes some durations.
type summary struct {
	count    int64
	sum, max time.Duration
}

func (s summary) addSummary(other summary) summary {
	return summary{count: s.count + other.count, sum: s.sum + other.sum, max: max(s.max, other.max)}
}

func (s summary) getMean() time.Duration { return s.sum / time.Duration(max(s.count, 1)) }

// meter summarizes the durations of the last windowLength intervals. Any goroutine may record, but only one may advance.
type meter struct {
	count, sum, max atomic.Int64
	intervals       [windowLength]summary
}

func (m *meter) recordDuration(duration time.Duration) {
	m.count.Add(1)
	m.sum.Add(int64(duration))
	for previous := m.max.Load(); int64(duration) > previous && !m.max.CompareAndSwap(previous, int64(duration)); {
		previous = m.max.Load()
	}
}

// advanceWindow ends an interval, and returns the summary of the window.
func (m *meter) advanceWindow() (window summary) {
	copy(m.intervals[:], m.intervals[1:])
	m.intervals[windowLength-1] = summary{count: m.count.Swap(0), sum: time.Duration(m.sum.Swap(0)), max: time.Duration(m.max.Swap(0))}
	for _, s := range m.intervals {
		window = window.addSummary(s)
	}
	return window
}

// baselineLength is the number of intervals after which a baseline forgets, so that a lasting change of a route becomes normal.
const baselineLength = int(time.Hour / interval)

// baseline is the least duration of the last one to two baselineLength intervals.
type baseline struct {
	// current and previous are 0 without a duration.
	current, previous time.Duration
	intervalCount     int
}

// advanceBaseline ends an interval and returns the baseline. A duration or a result of 0 stands for none.
func (b *baseline) advanceBaseline(duration time.Duration) time.Duration {
	if b.intervalCount++; b.intervalCount%baselineLength == 0 {
		b.current, b.previous = 0, b.current
	}
	b.current = getPositiveMin(b.current, duration)
	return getPositiveMin(b.current, b.previous)
}

func getPositiveMin(a, b time.Duration) time.Duration {
	if a <= 0 || b <= 0 {
		return max(a, b, 0)
	}
	return min(a, b)
}
