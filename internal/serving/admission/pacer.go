package admission

import (
	"slices"
	"time"
)

const (
	// PacerInterval is the time between two calls of Pacer.AdaptRate.
	PacerInterval = 100 * time.Millisecond
	// minBulkRate, in bytes per second, saves the most that one client can have pending before its writes time out.
	minBulkRate = 12e6
	// pacerBurstDuration lets bulk writes make up for a short wait elsewhere.
	pacerBurstDuration = 5 * time.Millisecond

	// The rate grows while the queue delay is below lowQueueDelay, and falls while it is above highQueueDelay.
	lowQueueDelay, highQueueDelay = 5 * time.Millisecond, 12 * time.Millisecond
	backoffFactor                 = 0.8
	// feedbackIntervalCount intervals pass before a lower rate shows in the delay of the farthest region.
	feedbackIntervalCount = 4
	// The rate grows by a fraction in each interval. After a reduction that fraction restarts at 0.
	growthStep, maxGrowth = 0.002, 0.05
)

// Pacer finds the highest rate of bulk writes at which other clients' writes meet no standing
// queue, wherever the bottleneck is. It has no I/O and no clock. The zero value sets no limit.
type Pacer struct {
	// rate is in bytes per second. It is 0 while no other client writes.
	rate   float64
	growth float64
	// readyTime is when the next bulk write may start.
	readyTime time.Duration
	// sentSize counts the bytes of the current interval.
	sentSize int
	// holdCount is the number of intervals for which the rate stays after a reduction.
	holdCount int
	// silentCount and idleCount are the consecutive intervals without other clients' writes, and without bulk writes.
	silentCount, idleCount int
}

// ReserveBytes returns how long a bulk write of size bytes must wait.
func (p *Pacer) ReserveBytes(size int, now time.Duration) time.Duration {
	if p.sentSize += size; p.rate == 0 {
		return 0
	}
	startTime := max(p.readyTime, now-pacerBurstDuration)
	p.readyTime = startTime + time.Duration(float64(size)/p.rate*float64(time.Second))
	return max(startTime-now, 0)
}

// AdaptRate ends an interval. queueDelays holds, for each node that forwarded
// other writes in it, the least time that the journal spent in queues on its way to that node.
func (p *Pacer) AdaptRate(queueDelays []time.Duration, now time.Duration) {
	const resetIntervalCount = int(time.Second / PacerInterval)
	if p.silentCount++; len(queueDelays) > 0 {
		p.silentCount = 0
	}
	if p.idleCount++; p.sentSize > 0 {
		p.idleCount = 0
	}
	sentRate := float64(p.sentSize) / PacerInterval.Seconds()
	p.sentSize, p.holdCount = 0, p.holdCount-1
	switch {
	case p.silentCount >= resetIntervalCount, p.silentCount > 0 && p.rate == 0:
		p.rate = 0
	case p.holdCount > 0:
	case p.rate == 0 || p.idleCount >= resetIntervalCount:
		p.rate, p.growth = max(sentRate, minBulkRate), maxGrowth
	case selectQueueDelay(queueDelays) > highQueueDelay:
		p.rate, p.growth, p.holdCount = max(backoffFactor*p.rate, minBulkRate), 0, feedbackIntervalCount
	case selectQueueDelay(queueDelays) < lowQueueDelay && p.readyTime > now:
		p.growth = min(p.growth+growthStep, maxGrowth)
		p.rate *= 1 + p.growth
	}
}

// selectQueueDelay returns the upper quartile, so that a few slow nodes slow nobody else (I10).
func selectQueueDelay(queueDelays []time.Duration) time.Duration {
	if len(queueDelays) == 0 {
		return 0
	}
	slices.Sort(queueDelays)
	return queueDelays[min(len(queueDelays)*3/4, max(len(queueDelays)-2, 0))]
}
