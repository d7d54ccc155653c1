package forward

import (
	"math"
	"slices"
	"time"

	"github.com/dosmark/tidemark/internal/model/txn"
)

const (
	// initialWindowSize is what a class may send before anything is measured.
	initialWindowSize = 8 << 20
	// minWindowSize for each class of six nodes is 3 s of the writer's lowest rate.
	minWindowSize = 16 << 10
	// A class that saves referenceRate bytes per second tolerates a queue of referenceQueueDelay.
	referenceRate       = 50e6
	referenceQueueDelay = 150 * time.Millisecond
	// maxQueueDelay keeps the queue of a very slow path far below ResultTimeout.
	maxQueueDelay = 1500 * time.Millisecond
	// windowGain is the part of the way to its desired size that a window moves in one round trip.
	windowGain = 0.5
	// probeFraction of the bytes that the path holds without a queue stay in flight during a probe.
	probeFraction = 0.95
)

// sendWindow bounds the bytes in flight of one class to what the path saves in its base latency plus a tolerated
// queue. The rest waits on this node, where writes can pass each other and can still be refused.
// It measures only latency, so it follows any bottleneck: a link, a disk, a processor or the writer's pacer.
// See journal/flow-control.md.
type sendWindow struct {
	size float64
	// pipeSize is the part of the bytes in flight that is in no queue.
	pipeSize float64
	// pendingSize counts the class's requests without a result or a receipt, and inFlightSize those of them that are not in its send queue.
	pendingSize, inFlightSize int
	// hasStandingQueue is true if the latest queue was over half of the tolerated one.
	hasStandingQueue bool
	// A probe drains the queue, and then keeps it empty until probeEndTime.
	isDraining   bool
	probeEndTime time.Duration
	// resultTime is when the latest result arrived, and resultSendTime when its request was sent.
	resultTime, resultSendTime time.Duration
	// latency is that of the latest result.
	latency time.Duration
}

// flightRecord is the state of a sendWindow at the first send of a request. The zero value is no sample.
type flightRecord struct {
	sendTime     time.Duration
	inFlightSize int
	// isBacklogged is true if more was pending than the window allowed.
	isBacklogged, isProbe bool
}

// getToleratedDelay falls as rate rises. Nodes that share a queue therefore converge on equal rates.
func getToleratedDelay(rate float64) time.Duration {
	return time.Duration(float64(referenceQueueDelay) * math.Sqrt(referenceRate/rate))
}

func (w *sendWindow) isFull(now time.Duration) bool {
	limit := w.size
	if w.isProbing(now) {
		limit = min(limit, probeFraction*w.pipeSize)
	}
	return float64(w.inFlightSize) >= max(limit, minWindowSize)
}

// resetIfIdle forgets measurements that no longer describe the path.
func (w *sendWindow) resetIfIdle(size float64, now time.Duration) {
	if w.pendingSize == 0 && (w.resultTime == 0 || now-w.resultTime >= probePeriod) {
		*w = sendWindow{size: size}
	}
}

// startProbe lets a standing queue drain.
func (w *sendWindow) startProbe() {
	w.isDraining = w.hasStandingQueue
}

func (w *sendWindow) isProbing(now time.Duration) bool { return w.isDraining || now < w.probeEndTime }

// setInFlight records whether pending has been sent, and is neither answered nor queued again.
func (w *sendWindow) setInFlight(pending *pendingRequest, isInFlight bool) {
	if pending.isInFlight == isInFlight {
		return
	}
	pending.isInFlight = isInFlight
	if isInFlight {
		w.inFlightSize += pending.size
	} else {
		w.inFlightSize -= pending.size
	}
}

// recordSend keeps the record of an earlier send, because a result may answer any copy.
func (w *sendWindow) recordSend(pending *pendingRequest, now time.Duration) {
	if pending.mayBeDeferred && pending.class == liveClass {
		return // It waits at the writer and not on the path, so it must neither fill nor shrink the other clients' window (I12).
	}
	if w.isDraining {
		w.isDraining, w.probeEndTime = false, now+probeDuration
	}
	w.setInFlight(pending, true)
	if pending.flight.inFlightSize == 0 {
		pending.flight = flightRecord{now, w.inFlightSize, float64(w.pendingSize) >= w.size, w.isProbing(now)}
	}
}

// recordResult adapts the window to the latency of pending.
func (w *sendWindow) recordResult(pending *pendingRequest, path *pathState, now time.Duration) {
	flight := pending.flight
	w.resultTime, w.resultSendTime = now, pending.sendTime
	if flight.inFlightSize == 0 {
		return
	}
	latency := max(now-flight.sendTime, time.Microsecond)
	w.latency = latency
	baseLatency := path.recordLatency(latency)
	if flight.isProbe || flight.sendTime < path.stallEndTime {
		return
	}
	rate := float64(flight.inFlightSize) / latency.Seconds()
	queueDelay, toleratedDelay := latency-baseLatency, getToleratedDelay(rate)
	desiredSize := rate * (baseLatency + toleratedDelay).Seconds()
	switch inFlightSize := float64(flight.inFlightSize); {
	case queueDelay > maxQueueDelay:
		desiredSize = rate * (baseLatency + min(toleratedDelay, maxQueueDelay)).Seconds()
		w.size = min(w.size, inFlightSize) // Halving the unused part would take many such round trips.
	case !flight.isBacklogged && queueDelay < toleratedDelay/4:
		// A distant node keeps room for a step to referenceRate.
		desiredSize = max(2*inFlightSize, initialWindowSize, min(referenceRate*baseLatency.Seconds(), 2*initialWindowSize))
	case !flight.isBacklogged && queueDelay < toleratedDelay:
		desiredSize = 2 * inFlightSize // A load that the path carries keeps room for its bursts.
	case queueDelay < toleratedDelay/4 || desiredSize > 3*inFlightSize:
		desiredSize = 3 * inFlightSize // With windowGain, a full window doubles in each round trip.
	}
	if queueDelay > toleratedDelay/4 {
		w.size = min(w.size, max(2*float64(flight.inFlightSize), initialWindowSize))
	}
	weight := min(float64(pending.size)/float64(flight.inFlightSize), 1)
	w.size = max(w.size+windowGain*weight*(desiredSize-w.size), minWindowSize)
	w.pipeSize += weight * (rate*baseLatency.Seconds() - w.pipeSize)
	w.hasStandingQueue = queueDelay > toleratedDelay/2
}

// mayBeDeferred reports whether the writer may have to read ranges or values for transaction, which later writes then pass.
func mayBeDeferred(transaction *txn.Transaction) bool {
	return slices.ContainsFunc(transaction.GetConditions(), func(condition *txn.Condition) bool {
		return len(condition.End) > 0 || condition.Field == txn.Field_FIELD_VALUE
	}) || slices.ContainsFunc(transaction.GetThen(), needsRead) || slices.ContainsFunc(transaction.GetElse(), needsRead)
}

func needsRead(operation *txn.Operation) bool {
	return len(operation.End) > 0 || operation.KeepValue || operation.Kind == txn.Kind_KIND_INCREMENT || operation.Nested != nil && mayBeDeferred(operation.Nested)
}

// isOverdue reports whether pending may be lost. One that waits behind requests whose results still arrive is not.
func (w *sendWindow) isOverdue(pending *pendingRequest, now time.Duration) bool {
	waitStartTime := pending.sendTime
	if w.resultSendTime <= pending.sendTime {
		waitStartTime = max(waitStartTime, w.resultTime)
	}
	return now-waitStartTime >= resendIntervals[pending.class]
}
