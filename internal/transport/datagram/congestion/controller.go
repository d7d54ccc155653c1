package congestion

import "time"

const (
	// A sample ends after sampleDuration and minSamplePacketCount packets.
	sampleDuration       = 25 * time.Millisecond
	minSamplePacketCount = 16

	// A sample is lossy if its loss rate exceeds lossTolerance plus lossFactor times the path's usual one.
	lossTolerance  = 0.02
	lossFactor     = 1.5
	lossRateWeight = 1.0 / 32
	// maxLossRate is the most loss that is ever taken as random.
	maxLossRate = 0.25
	// Loss counts as congestion in lossySampleLimit consecutive samples. A burst or an outage spans fewer.
	lossySampleLimit = 3
	// The reserved budget's first reduction waits for this many round trips, in which a competing TCP flow reacts to the overflow that it has caused.
	reservedLossyRoundTripLimit = 3

	// backoffFactor is the fraction of the delivered rate that a reduction keeps.
	backoffFactor = 0.9
	// maxQueueSlope is the growth of the queue delay, as a fraction of the time, at which the rates stop growing.
	maxQueueSlope = 0.02
)

var (
	// delayTolerances holds the growth of the queue delay that reduces each budget. The
	// reserved budget tolerates the queue that a competing TCP flow builds, or it would starve.
	delayTolerances = [budgetCount]time.Duration{reserved: 100 * time.Millisecond, elastic: 8 * time.Millisecond}
	// maxDrainPauses keeps the journal's pause below the timeouts of its protocols.
	maxDrainPauses = [budgetCount]time.Duration{reserved: 250 * time.Millisecond, elastic: 500 * time.Millisecond}
)

// controller is the part of a Path that detects congestion.
type controller struct {
	previousSample, sample sample
	roundTrip              time.Duration
	sendRate               float64
	lossySampleCount       int

	outageMemoryEndTime, congestionMemoryEndTime time.Duration

	// standingDelays and lossRate are the queue delay and the loss that this path does not cause.
	standingDelays [budgetCount]time.Duration
	lossRate       float64

	// Packets that were sent before drainEndTime do not show the effect of the last reduction.
	drainEndTime time.Duration
	// isDrained is true from a budget's pause until the end of the next sample.
	isDrained [budgetCount]bool
}

// RecordFeedback adapts the path's rates.
func (p *Path) RecordFeedback(feedback Feedback, now time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.roundTrip = feedback.RoundTrip
	p.detectOutage(feedback, now)
	if feedback.SendTime < p.drainEndTime {
		p.previousSample, p.sample = sample{startTime: now, minQueueDelay: feedback.QueueDelay}, sample{startTime: now}
		return
	}
	p.sample.addFeedback(feedback)
	if now-p.sample.startTime >= sampleDuration && p.sample.packetCount >= minSamplePacketCount {
		p.evaluateSample(now)
		p.previousSample, p.sample = p.sample, sample{startTime: now}
	}
}

func (p *Path) evaluateSample(now time.Duration) {
	isLossy, isDelayed := p.detectLoss(), p.detectDelay()
	queueDelay := min(p.sample.minQueueDelay, p.previousSample.minQueueDelay)
	if p.isDrained[reserved] || queueDelay > congestedQueueDelay {
		p.recordCongestion(now)
	}
	p.isDrained = [budgetCount]bool{}
	r := measureRates(&p.previousSample, &p.sample, now)
	p.sendRate = r.sent[reserved] + r.sent[elastic]
	deliveryRate := r.delivered[reserved] + r.delivered[elastic]
	// An outage loses as much, but without a queue. A stall of the receiver loses as much, but in only one sample.
	isOverflowing := queueDelay > p.standingDelays[elastic]+delayTolerances[elastic] &&
		min(p.sample.getLossRate(), p.previousSample.getLossRate()) >= maxLossRate
	switch {
	case (isLossy[reserved] || isDelayed[reserved] || isOverflowing) && r.sent[reserved] > backoffFactor*deliveryRate:
		p.reduceBudget(reserved, r.sent[reserved], deliveryRate, now)
		if p.isDrained[reserved] {
			p.budgets[elastic].reduceRate(minRate, 0, now)
			p.isDrained[elastic] = true
		}
	case (isLossy[elastic] || isDelayed[elastic]) && r.sent[elastic] > 2*minRate:
		p.reduceBudget(elastic, r.sent[elastic], max(deliveryRate-r.sent[reserved], r.delivered[elastic]/2), now)
	case p.lossySampleCount == 0 && p.getQueueSlope(now) < maxQueueSlope:
		p.growBudgets(r.sent[elastic], now)
	}
}

// detectLoss reports whether the path persistently loses more than its usual share of packets.
func (p *Path) detectLoss() (isLossy [budgetCount]bool) {
	lossRate := p.sample.getLossRate()
	switch {
	case p.isDrained[elastic] && lossRate < maxLossRate:
		p.lossRate, p.lossySampleCount = (p.lossRate+lossRate)/2, 0
	case p.sample.lostCount > 1 && lossRate > min(lossTolerance+lossFactor*p.lossRate, maxLossRate):
		p.lossySampleCount++
	case p.sample.minQueueDelay > p.standingDelays[elastic]+delayTolerances[elastic]/2:
		p.lossySampleCount = 0 // Loss behind a queue may not be random.
	default:
		p.lossRate, p.lossySampleCount = p.lossRate+(lossRate-p.lossRate)*lossRateWeight, 0
	}
	isLossy[elastic] = p.lossySampleCount >= lossySampleLimit
	isLasting := time.Duration(p.lossySampleCount)*sampleDuration >= reservedLossyRoundTripLimit*p.roundTrip
	isLossy[reserved] = isLossy[elastic] && (p.isJournalLimited() || lossRate >= maxLossRate || isLasting)
	return isLossy
}

// detectDelay reports whether the queue delay has exceeded each budget's
// tolerance throughout two samples. A pause of either process spans only one.
func (p *Path) detectDelay() (isDelayed [budgetCount]bool) {
	queueDelay := p.sample.minQueueDelay
	for budget, tolerance := range delayTolerances {
		if p.isDrained[budget] || queueDelay < p.standingDelays[budget] {
			p.standingDelays[budget] = queueDelay
		}
		if !p.sample.hasBulk { // The journal would only wait in the pacer instead.
			tolerance = delayTolerances[reserved]
		}
		isDelayed[budget] = min(queueDelay, p.previousSample.minQueueDelay) > p.standingDelays[budget]+tolerance
	}
	return isDelayed
}

func (p *Path) getQueueSlope(now time.Duration) float64 {
	return float64(p.sample.minQueueDelay-p.previousSample.minQueueDelay) / float64(now-p.sample.startTime)
}

// reduceBudget slows a budget to below availableRate, after a pause that drains the queue.
func (p *Path) reduceBudget(budget Budget, sendRate, availableRate float64, now time.Duration) {
	bucket := &p.budgets[budget]
	// The delivery rate of a budget that is mostly unused does not show the link's capacity.
	if sendRate <= bucket.rate/2 && p.sample.getLossRate() < maxLossRate {
		bucket.rate, p.drainEndTime = max(bucket.rate/2, minRate), now
		return
	}
	// The queue has kept growing during the round trip by which the sample is old.
	growth := time.Duration(max(p.getQueueSlope(now), 0) * sendRate / max(availableRate, minRate) * float64(p.roundTrip))
	pause := min(p.sample.minQueueDelay+growth, maxDrainPauses[budget])
	bucket.reduceRate(backoffFactor*min(sendRate, max(availableRate, sendRate/3)), pause, now)
	p.isDrained[budget], p.drainEndTime = true, now+pause
}

func (p *Path) growBudgets(elasticSendRate float64, now time.Duration) {
	roundTripCount := float64(now-p.sample.startTime) / float64(max(p.roundTrip, sampleDuration))
	switch bucket := &p.budgets[elastic]; {
	case p.isJournalLimited():
		p.budgets[reserved].growRate(roundTripCount, maxReservedRate)
	case elasticSendRate > bucket.rate*3/4:
		bucket.growRate(roundTripCount, maxElasticRate)
	default:
		bucket.growRate(roundTripCount, initialElasticRate)
	}
}
