package congestion

import "time"

const (
	// An outage loses at least minOutageLossCount packets, and half of those that one acknowledgement accounts for.
	minOutageLossCount = 3
	// outageMemory is how long after an outage another is expected.
	outageMemory = 30 * time.Second
)

func (f Feedback) showsOutage() bool {
	return f.LostCount >= minOutageLossCount && 2*f.LostCount >= f.PacketCount
}

// isFlapping excludes a path that is too busy for copies, whose bursts may be overflows.
func (p *Path) isFlapping(now time.Duration) bool {
	return now < p.outageMemoryEndTime && !p.isCongested() && p.sendRate < p.getRate()/2
}
