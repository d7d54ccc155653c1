package congestion

import "time"

const (
	// The number of repairs for each segment is minParityRatio plus parityPerLoss times the loss rate.
	minParityRatio = 1.0 / 32
	parityPerLoss  = 10
	maxParityRatio = 0.5
	// These bound the time for which a loss delays a stream that is too slow to earn repairs by the ratio.
	// Below rareLossRate the delay reaches under 1% of the writes, and the repairs would be a third of such a stream.
	repairInterval                       = 2 * time.Millisecond
	rareLossRepairInterval, rareLossRate = 4 * time.Millisecond, 0.003
	congestedRepairInterval              = 20 * time.Millisecond

	// An outage loses at least minOutageLossCount packets, and half of those that one acknowledgement accounts for.
	// Unlike an overflow, it also stops the acknowledgements.
	minOutageLossCount = 3
	// outageMemory is how long after an outage another is expected.
	outageMemory = 30 * time.Second
	// congestionMemory is how long after a sign of congestion the path sends no more than it must.
	congestionMemory = 2 * time.Second
	// congestedQueueDelay exceeds the queue that a bulk transfer builds when it probes.
	congestedQueueDelay = 30 * time.Millisecond
)

// GetParity returns the number of repairs for each segment, and the time between further ones. Parity never feeds congestion.
func (p *Path) GetParity(class Class, now time.Duration) (ratio float64, interval time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if class == Bulk || p.isCongested(now) {
		return minParityRatio, congestedRepairInterval
	}
	lossRate := p.journal.loss.getRandomRate()
	ratio = min(minParityRatio+parityPerLoss*lossRate, maxParityRatio)
	if lossRate < rareLossRate {
		return ratio, rareLossRepairInterval
	}
	return ratio, repairInterval
}

func (p *Path) detectOutage(f Feedback, now time.Duration) {
	isBurst := f.LostCount >= minOutageLossCount && 2*f.LostCount >= f.PacketCount
	if isBurst && now >= p.feedbackTime+minRoundTrip && !p.isCongested(now) {
		p.outageMemoryEndTime = now + outageMemory
	}
}

// detectCongestion turns off all redundancy that the path can do without, if the link is full. Random loss needs more parity instead.
func (p *Path) detectCongestion(f Feedback, now time.Duration) {
	queueDelay := p.journal.queue.getDelay(f)
	isOverflowing := p.journal.loss.score == maxLossScore && (queueDelay > minOverflowDelay || f.LostCount*overloadFactor > f.PacketCount)
	if isOverflowing || queueDelay > congestedQueueDelay {
		p.congestionMemoryEndTime, p.outageMemoryEndTime = now+congestionMemory, 0
	}
}

func (p *Path) isCongested(now time.Duration) bool {
	return now < p.congestionMemoryEndTime || p.journal.isReduced()
}

// isFlapping excludes a path that is too busy to send everything twice, whose bursts may be overflows.
func (p *Path) isFlapping(now time.Duration) bool {
	return now < p.outageMemoryEndTime && !p.isCongested(now) && p.journal.delivery.getRate() < p.journal.rate/2
}
