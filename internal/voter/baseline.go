package voter

import "time"

const (
	// baseDelayDrift lets a base delay follow a slightly longer route. A sample that meets no queue undoes it.
	baseDelayDrift = 100 * time.Microsecond
	// drainTimeout is the time in which the pacer shortens any queue that bulk writes have caused.
	drainTimeout = time.Second
)

// delayBaseline separates the queue on a path from its base delay. A delay that the pacer cannot
// shorten is no queue of bulk writes, but a longer route or a slow node, and so becomes the base.
type delayBaseline struct {
	baseDelay time.Duration
	// queueStartTime is when the current queue was first seen, or 0.
	queueStartTime time.Duration
	// referenceDelay is the queue that the pacer's first paced batches met, at referenceTime. It is 0 until then.
	referenceDelay, referenceTime time.Duration
}

// getQueueDelay takes the delay of a batch that was sealed at sealTime. The pacer acts on a result over tolerance.
func (b *delayBaseline) getQueueDelay(delay, tolerance, sealTime, now time.Duration) time.Duration {
	queueDelay := max(delay-b.baseDelay, 0)
	switch {
	case queueDelay <= tolerance:
		b.queueStartTime, b.referenceDelay = 0, 0
	case b.queueStartTime == 0:
		b.queueStartTime = now
	case sealTime < b.queueStartTime+2*pacerInterval:
	case b.referenceDelay == 0 || queueDelay < b.referenceDelay-min(b.referenceDelay/8, pacerInterval):
		b.referenceDelay, b.referenceTime = queueDelay, now
	case now >= b.referenceTime+drainTimeout:
		*b = delayBaseline{baseDelay: delay}
		return 0
	}
	return queueDelay
}
