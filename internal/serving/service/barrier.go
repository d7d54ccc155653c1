package service

import (
	"context"
	"fmt"
	"math"
	"sync/atomic"
	"time"

	"github.com/dosmark/tidemark/internal/platform/syncutil"
)

const barrierRetryDelay = 50 * time.Millisecond

// barrierHistory bounds the node's staleness without comparing the clocks of two
// machines: after a barrier, the store has every write that was saved before the barrier began.
type barrierHistory struct {
	// latestStart is the latest instant at which a passed barrier began, or nil before the first.
	latestStart      atomic.Pointer[instant]
	refreshRequested syncutil.Wakeup
}

// instant is a reading of both clocks. The monotonic one stops while the machine
// is suspended and the wall clock can step back, so an age is the greater of their differences.
type instant struct{ elapsed, wall time.Duration }

func (s *Service) getInstant() instant {
	return instant{s.options.Clock.GetElapsed(), time.Duration(s.options.Clock.GetWallTime().UnixNano())}
}

func (h *barrierHistory) recordPassed(start instant) {
	for {
		latest := h.latestStart.Load()
		if latest != nil && latest.elapsed > start.elapsed || h.latestStart.CompareAndSwap(latest, &start) {
			return
		}
	}
}

// isFresh reports whether the store has every write that was saved more than maxStaleness ago.
func (s *Service) isFresh(maxStaleness time.Duration) bool {
	start := s.barriers.latestStart.Load()
	if start == nil {
		return false
	}
	now := s.getInstant()
	age := max(now.elapsed-start.elapsed, now.wall-start.wall)
	if age > maxStaleness/2 {
		s.barriers.refreshRequested.Notify() // Steady readers then never wait.
	}
	return age <= maxStaleness
}

func (s *Service) passBarrier(ctx context.Context) error {
	start := s.getInstant()
	if _, err := s.options.Forwarder.PassBarrier(ctx); err != nil {
		return fmt.Errorf("%w: read barrier: %w", ErrUnavailable, err)
	}
	head := s.options.Store.GetHead()
	s.options.TTLClock.ObserveProof(start.elapsed, head) // So a node can serve a key with a TTL from its first read on.
	s.options.TTLClock.ObserveHead(s.options.Clock.GetElapsed(), head)
	s.barriers.recordPassed(start)
	s.serving.ObserveBarrier(start.elapsed)
	return nil
}

// runBarriers passes the barrier that lets the node serve (I17), then those that isFresh requests.
func (s *Service) runBarriers(ctx context.Context) {
	for {
		var retry <-chan time.Time
		isFirst := !s.serving.HasPassedBarrier()
		_ = s.passBarrier(ctx) // After a failed refresh, the next read passes its own barrier.
		if !s.serving.HasPassedBarrier() {
			retry = time.After(barrierRetryDelay)
		} else if isFirst {
			// The first barrier has waited for connections, and a probe's proof can precede the head
			// by a heartbeat interval. A second barrier tightens the TTL clock's upper bound (K1101).
			s.barriers.refreshRequested.Notify()
		}
		select {
		case <-retry:
		case <-s.barriers.refreshRequested:
		case <-ctx.Done():
			return
		}
	}
}

// GetSilenceDuration returns the time since the node last applied a batch. On slow disks a
// node is stale, but not silent: writes are saved, and their results reach it.
func (s *Service) GetSilenceDuration() time.Duration {
	if applyTime, isKnown := s.options.Liveness.GetHeadApplyTime(s.options.Store.GetHead().Index); isKnown {
		return s.options.Clock.GetElapsed() - applyTime
	}
	return math.MaxInt64
}
