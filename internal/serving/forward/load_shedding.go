package forward

import (
	"fmt"
	"time"

	"github.com/dosmark/tidemark/internal/serving/admission"
)

const (
	// maxOverloadWait is how long a write waits on an overloaded node.
	maxOverloadWait = 500 * time.Millisecond
	// On any node, a write that is sent has at least minResultTime for its result.
	minResultTime = time.Second
	// A write that is older than maxRefusalDelay when an overload is detected is near the front, and keeps waiting.
	maxRefusalDelay = 800 * time.Millisecond
	// minOverloadCount exceeds the number of chunks that the command line's import has pending.
	minOverloadCount = 100
	// A backlog shows overload once it has grown by growthFactor in minGrowthCount ticks.
	growthFactor, minGrowthCount = 1.04, 3
	// overloadTimeout is the time without a refusal that ends an overload.
	overloadTimeout = 2 * time.Second
	// A backlog is an import's once it has stayed between steadyFraction of its peak and that peak for steadyDuration, without a refusal.
	steadyFraction, steadyDuration = 0.8, 500 * time.Millisecond
)

// ErrBacklog refuses a write that has waited too long for its turn.
var ErrBacklog = fmt.Errorf("%w: its clients offer more writes than the cluster saves, and this client's have waited the longest", admission.ErrOverloaded)

// overloadDetector tells clients that offer more than the path saves from a burst, or from a client with a fixed
// amount in flight. All of these build a backlog, but only the first keeps adding to it. The zero value is ready.
type overloadDetector struct {
	// peakSize is the pending size at the last of growthCount increases. It is 0 without a backlog.
	peakSize, growthCount int
	peakTime, endTime     time.Duration
	// isOpenLoop is as in peerpb.ForwardRequest.
	isOpenLoop bool
}

// observeBacklog takes the state at one tick, and reports whether the node is overloaded.
func (d *overloadDetector) observeBacklog(hasBacklog bool, pendingSize int, now time.Duration) bool {
	switch {
	case !hasBacklog:
		d.peakSize, d.growthCount = 0, 0
	case d.peakSize == 0:
		d.peakSize, d.peakTime = pendingSize, now
	case float64(pendingSize) > growthFactor*float64(d.peakSize):
		d.peakSize, d.peakTime, d.growthCount = pendingSize, now, d.growthCount+1
	}
	d.isOpenLoop = !hasBacklog || now < max(d.peakTime+steadyDuration, d.endTime) || float64(pendingSize) < steadyFraction*float64(d.peakSize)
	return hasBacklog && (d.growthCount >= minGrowthCount || now < d.endTime)
}

// isSheddable reports whether the request is a client's transaction that has never been sent.
func (p *pendingRequest) isSheddable() bool {
	return p.Transaction != nil && p.sendTime == 0 && !p.isSent
}

// ShedLoad refuses the writes that have waited too long for a window. The send queues
// serve clients equally, so those belong to the heaviest clients. It follows each Tick.
func (s *Session) ShedLoad(now time.Duration) {
	live, bulk := &s.windows[liveClass], &s.windows[bulkClass]
	var waitingCount int
	// While the path has no queue, longestMeasuredWait leaves out a class without a result, whose connection may still be opening (K760).
	var longestWait, longestMeasuredWait time.Duration
	s.visitRequests(func(pending *pendingRequest) {
		if pending.isSheddable() {
			waitingCount, longestWait = waitingCount+1, max(longestWait, now-pending.startTime)
			if s.windows[pending.class].resultTime != 0 || live.hasStandingQueue {
				longestMeasuredWait = max(longestMeasuredWait, now-pending.startTime)
			}
		}
	})
	// In a failover, or without a connection, writes wait for SendTimeout instead.
	hasBacklog := !s.path.isStalled(now) && longestMeasuredWait >= maxOverloadWait/4
	isOverloaded := s.overload.observeBacklog(hasBacklog, live.pendingSize+bulk.pendingSize, now) && waitingCount >= minOverloadCount
	if longestWait < maxOverloadWait {
		return
	}
	s.visitRequests(func(pending *pendingRequest) {
		switch wait := now - pending.startTime; {
		case !pending.isSheddable():
		case isOverloaded && s.windows[pending.class].inFlightSize > 0 && maxOverloadWait <= wait && wait < maxRefusalDelay:
			s.overload.endTime = now + overloadTimeout
			s.abandonRequest(pending, ErrBacklog)
		case wait >= ResultTimeout-max(minResultTime, 2*s.windows[pending.class].latency) && wait >= ResultTimeout/2:
			s.abandonRequest(pending, ErrBacklog)
		}
	})
}
