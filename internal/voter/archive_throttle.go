package voter

import (
	"math"
	"time"
)

// The unit of a backlog is the limit at which a store trims changes that are not archived. Rates are in bytes per second.
const (
	// Above minThrottledBacklog the rate is maxThrottledRate, halved for each backlogPerHalving.
	minThrottledBacklog = 1.0 / 8
	backlogPerHalving   = 1.0 / 32
	maxThrottledRate    = 1 << 30
	// minThrottledRate is below the throughput of any working archive, and lets barriers and administrators' commands pass.
	minThrottledRate = 64 << 10
)

// archiveThrottle slows the writer to the rate at which the voters archive changes.
// The rate falls smoothly as the backlog grows, so it settles where the backlog is constant.
type archiveThrottle struct {
	// rate is 0 while there is no limit.
	rate float64
	// debtSize is the bytes that were ordered ahead of rate, at updateTime.
	debtSize   float64
	updateTime time.Duration
}

func (t *archiveThrottle) observeBacklog(backlog float64, now time.Duration) {
	t.debtSize, t.updateTime = max(t.debtSize-t.rate*(now-t.updateTime).Seconds(), 0), now
	if backlog <= minThrottledBacklog {
		t.rate, t.debtSize = 0, 0
		return
	}
	t.rate = max(maxThrottledRate*math.Exp2((minThrottledBacklog-backlog)/backlogPerHalving), minThrottledRate)
}

func (t *archiveThrottle) recordOrdered(size int) { t.debtSize += float64(size) }

// getReadyTime returns when the writer may order the next request. One batch may be filled at once.
func (t *archiveThrottle) getReadyTime() time.Duration {
	if t.rate == 0 {
		return 0
	}
	return t.updateTime + time.Duration(t.debtSize/t.rate*float64(time.Second)) - batchInterval
}
