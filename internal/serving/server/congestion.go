package server

import (
	"fmt"
	"sync/atomic"
	"time"

	"github.com/dosmark/tidemark/internal/serving/service"
)

const (
	defaultMaxStartDelay = 100 * time.Millisecond
	congestionDuration   = time.Second
	// congestedCallCount replaces the limit on unary calls during congestion.
	congestedCallCount = 2000
)

var errCongested = fmt.Errorf("%w: its calls wait too long for a CPU", service.ErrOverloaded)

// congestion detects that a node admits calls faster than its CPUs run them. The
// limit on calls is sized for those that wait for a commit. As many that wait for
// a CPU delay the journal too, until every call times out; see journal/overload.md.
type congestion struct {
	maxStartDelay time.Duration
	endTime       atomic.Pointer[time.Time]
}

// recordStart is called when the handler of a call starts.
func (c *congestion) recordStart(admissionTime time.Time) {
	if delay := time.Since(admissionTime); delay > c.maxStartDelay {
		c.endTime.Store(new(admissionTime.Add(delay + congestionDuration)))
	}
}

// checkCongestion refuses a unary call during congestion, unless its connection has less than an equal share of the calls.
func (l *Limiter) checkCongestion(connection *meteredConnection) error {
	if endTime := l.congestion.endTime.Load(); endTime != nil && time.Until(*endTime) > 0 &&
		l.service.GetCallCount(service.UnaryCall) >= congestedCallCount &&
		connection.getCallCount()*l.slots.getHolderCount() >= congestedCallCount {
		return errCongested
	}
	return nil
}
