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
	// minThrottledRate is below the throughput of any working archive.
	minThrottledRate = 64 << 10
)

// archiveThrottle slows the writer to the rate at which the voters archive changes.
// The rate falls smoothly as the backlog grows, so it settles where the backlog is constant.
type archiveThrottle struct {
	// rate is 0 while there is no limit.
	rate float64
	// debtSizes is the bytes of each lane that were ordered ahead of rate, at updateTime.
	debtSizes  [laneCount]float64
	updateTime time.Duration
}

// throttleLane is a share of the rate. A lane has at least half, so that the debt of one large write does not stop the small ones.
type throttleLane int

const (
	liveLane throttleLane = iota
	bulkLane
	laneCount
)

func (t *archiveThrottle) observeBacklog(backlog float64, now time.Duration) {
	budget, debts := t.rate*(now-t.updateTime).Seconds(), t.debtSizes
	for lane := range laneCount {
		t.debtSizes[lane] = max(debts[lane]-budget+min(debts[1-lane], budget/2), 0)
	}
	t.updateTime = now
	if backlog <= minThrottledBacklog {
		t.rate, t.debtSizes = 0, [laneCount]float64{}
		return
	}
	t.rate = max(maxThrottledRate*math.Exp2((minThrottledBacklog-backlog)/backlogPerHalving), minThrottledRate)
}

func (t *archiveThrottle) recordOrdered(lane throttleLane, size int) {
	t.debtSizes[lane] += float64(size)
}

// getReadyTime returns when the writer may order the next request of lane. One batch may be filled at once.
func (t *archiveThrottle) getReadyTime(lane throttleLane) time.Duration {
	if t.rate == 0 {
		return 0
	}
	size := t.debtSizes[lane] + min(t.debtSizes[lane], t.debtSizes[1-lane])
	return t.updateTime + time.Duration(size/t.rate*float64(time.Second)) - batchInterval
}
