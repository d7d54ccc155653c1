package voter

import (
	"math"
	"slices"
	"time"
)

const (
	// pacerInterval is the time between two changes of the rate, and the least duration of a pathMeasurement.
	pacerInterval = 100 * time.Millisecond
	// idleTimeout is the silence after which either class of writes counts as absent.
	idleTimeout = time.Second
	// targetQueueDelay is the standing queue that other clients' writes tolerate.
	targetQueueDelay = 6 * time.Millisecond
	// A longer queue lowers the rate so that it would drain in drainDuration, but by at most maxCut.
	drainDuration = 500 * time.Millisecond
	maxCut        = 0.5
	// A busy processor causes short queues too. Only one that lasts for persistenceCount intervals shows the capacity.
	persistenceCount = 3
	// A lasting queue of trustedQueueDelay moves the capacity by maxCapacityGain of its distance to the delivery rate.
	trustedQueueDelay = 40 * time.Millisecond
	maxCapacityGain   = 0.3
	// Without a queue the capacity grows by a fraction in each interval. That fraction restarts after a lasting queue.
	minGrowth, growthFactor, maxGrowth = 0.004, 1.2, 0.1
	// It grows to at most maxHeadroom times the highest recent delivery rate, of which each interval retains peakRetention.
	maxHeadroom, peakRetention = 1.2, 0.97
	// After a lasting queue, it grows by slowStartGrowth up to recoveryFraction of its value before that queue.
	recoveryFraction, slowStartGrowth = 0.85, 0.08
	// initialImportRate, in bytes per second, is the first limit of large writes.
	initialImportRate = 24e6
	// minPacedShare of the capacity goes to the paced writes, whatever the others take.
	minPacedShare = 1.0 / 16
)

// pacer finds the highest rate of the journal at which a path has no standing queue, wherever its bottleneck is,
// and gives the paced writes what the others leave of it. It sets no limit until it has seen a queue or an import. The zero value is ready.
type pacer struct {
	// capacity and rate are in bytes per second. They are 0 while there is no limit.
	capacity, rate   float64
	growth           float64
	peakDeliveryRate float64
	// Below slowStartThreshold the capacity grows by slowStartGrowth, as in TCP. It is infinite from startImport until the first queue.
	slowStartThreshold float64
	// queueDelays holds those of the latest intervals.
	queueDelays [persistenceCount]time.Duration
	// readyTime is when the next paced write may be ordered.
	readyTime, lastWriteTime time.Duration
}

// writeLoad describes the recent writes, in bytes per second.
type writeLoad struct {
	unpacedRate float64
	// minPacedRate is what the paced writes are entitled to.
	minPacedRate float64
}

func (p *pacer) recordPaced(size int, now time.Duration) {
	p.lastWriteTime = now
	if p.rate > 0 {
		// A write may make up for a short wait elsewhere.
		p.readyTime = max(p.readyTime, now-targetQueueDelay) + time.Duration(float64(size)/p.rate*float64(time.Second))
	}
}

// startImport sets a limit before any queue is seen. An import has its whole backlog at once, so it would fill the path for a second.
func (p *pacer) startImport(unpacedRate float64) {
	if p.capacity == 0 {
		p.capacity, p.rate, p.growth, p.slowStartThreshold = unpacedRate+initialImportRate, initialImportRate, minGrowth, math.Inf(1)
	}
}

// adaptRate ends an interval. path is nil if none needs protection.
func (p *pacer) adaptRate(path *pathMeasurement, load writeLoad, now time.Duration) {
	if path == nil || now >= max(p.lastWriteTime, p.readyTime)+idleTimeout {
		*p = pacer{}
		return
	}
	hadLastingQueue := slices.Min(p.queueDelays[:]) > targetQueueDelay
	copy(p.queueDelays[1:], p.queueDelays[:])
	p.queueDelays[0] = path.queueDelay
	p.peakDeliveryRate = max(path.deliveryRate, peakRetention*p.peakDeliveryRate)
	lastingDelay := slices.Min(p.queueDelays[:])
	if math.IsInf(p.slowStartThreshold, 1) && path.queueDelay > targetQueueDelay {
		// The capacity has kept growing while this measurement was on its way.
		p.slowStartThreshold = recoveryFraction * p.capacity
		p.capacity = min(p.capacity, max(path.deliveryRate, (1-maxCapacityGain)*p.capacity))
	}
	switch {
	case p.capacity == 0 && lastingDelay <= targetQueueDelay:
		return
	case p.capacity == 0:
		p.capacity, p.growth = max(path.deliveryRate, minThrottledRate), minGrowth
	case lastingDelay > targetQueueDelay:
		if !hadLastingQueue {
			p.slowStartThreshold = recoveryFraction * min(p.capacity, p.peakDeliveryRate)
		}
		trust := min(float64(lastingDelay)/float64(trustedQueueDelay), 1)
		p.capacity, p.growth = p.capacity+trust*maxCapacityGain*(path.deliveryRate-p.capacity), minGrowth
	case path.queueDelay > targetQueueDelay || p.readyTime <= now || !path.isFresh:
	case p.capacity < p.slowStartThreshold:
		p.capacity = max(p.capacity, load.unpacedRate+p.rate/2) + slowStartGrowth*p.rate
	case p.capacity < maxHeadroom*p.peakDeliveryRate:
		p.capacity = max(p.capacity, load.unpacedRate+p.rate/2) + p.growth*p.rate
		p.growth = min(p.growth*growthFactor, maxGrowth)
	}
	cut := 0.0
	if path.queueDelay > targetQueueDelay {
		cut = min(float64(path.queueDelay)/float64(drainDuration), maxCut)
	}
	previousRate := p.rate
	p.rate = max((1-cut)*p.capacity-load.unpacedRate, load.minPacedRate, minPacedShare*p.capacity, minThrottledRate)
	if p.readyTime > now {
		p.readyTime = now + time.Duration(float64(p.readyTime-now)*previousRate/p.rate)
	}
}
