package forward

import "time"

const (
	// maxQueueDelay exceeds the commit latency from any region, and most failovers.
	maxQueueDelay = time.Second
	// minPendingLimit is most of a second of the peak load.
	minPendingLimit = MaxPendingCount / 8
)

// adaptPendingLimit returns the limit on pending requests for the next tick. Under lasting
// overload a full queue would add seconds to every write and barrier, and save no
// more of them; see journal/overload.md. The limit on their size stays, since an
// import over a slow link keeps a few large requests waiting for that long.
func adaptPendingLimit(limit int, oldestAge time.Duration) int {
	if oldestAge > maxQueueDelay {
		return max(limit-limit/5, minPendingLimit)
	}
	return min(limit+limit/32, MaxPendingCount)
}
