package mirror

import (
	"math"
	"time"

	"github.com/dosmark/tidemark/api"
)

const (
	// driftDivisor allows for a local clock whose rate differs from the writer's by 0.1%.
	driftDivisor = 1000
	// maxEarlyExpiryMilliseconds is how far the bounds may differ for the upper one to end a key.
	maxEarlyExpiryMilliseconds = 1000
)

// ttlClock bounds the cluster's TTL clock, in milliseconds: it was at most upper at sendTime, and at least lower at receiveTime.
type ttlClock struct {
	lower, upper          int64
	hasUpper              bool
	sendTime, receiveTime time.Duration
}

func newTTLClock(renewal *api.Renewal, now time.Duration) ttlClock {
	return ttlClock{
		lower: int64(renewal.MinTtlClockMs), upper: int64(renewal.GetMaxTtlClockMs()), hasUpper: renewal.MaxTtlClockMs != nil,
		sendTime: time.Duration(renewal.HeartbeatTime), receiveTime: now,
	}
}

func (c *ttlClock) readBounds(now time.Duration) (lower, upper int64) {
	minAge, maxAge := max(0, now-c.receiveTime), max(0, now-c.sendTime)
	lower = c.lower + (minAge - minAge/driftDivisor).Milliseconds()
	if !c.hasUpper {
		return lower, math.MaxInt64
	}
	return lower, c.upper + (maxAge + maxAge/driftDivisor + time.Millisecond - 1).Milliseconds()
}
