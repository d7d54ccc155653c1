package mirroring

import (
	"fmt"
	"slices"
	"time"

	"github.com/dosmark/tidemark/internal/model/servingstate"
)

const (
	// moveInterval spaces the handshakes and snapshots that a stopping node causes on the others.
	moveInterval = 500 * time.Microsecond
	// maxMoveDuration shortens moveInterval on a node with many mirrors.
	maxMoveDuration = 5 * time.Second
)

// drain asks the mirrors to move, one after another.
type drain struct {
	reason    string
	remaining []*Subscription
	interval  time.Duration
	// moveTime is when the first of remaining is due.
	moveTime time.Duration
}

func (d *drain) isStarted() bool { return d.reason != "" }

func (d *drain) getRefusal() error {
	if !d.isStarted() {
		return nil
	}
	return fmt.Errorf("%w: it takes no new mirror: %s", servingstate.ErrUnavailable, d.reason)
}

// BeginDrain refuses new mirrors for good, and asks the others to move within the duration that it returns. reason must not be empty.
func (h *Hub) BeginDrain(reason string) time.Duration {
	now := h.lock()
	defer h.unlock()
	count := time.Duration(len(h.subscriptions))
	h.drain = drain{reason: reason, remaining: slices.Clone(h.subscriptions), interval: min(moveInterval, maxMoveDuration/max(count, 1)), moveTime: now}
	h.options.Notify()
	return count * h.drain.interval
}

func (h *Hub) requestMoves(now time.Duration) {
	for d := &h.drain; len(d.remaining) > 0 && d.moveTime <= now; d.remaining, d.moveTime = d.remaining[1:], d.moveTime+d.interval {
		d.remaining[0].moveReason = d.reason
		d.remaining[0].wake()
	}
}

// RequestMove asks one mirror to start another stream.
func (s *Subscription) RequestMove(reason string) {
	s.hub.lock()
	defer s.hub.unlock()
	s.moveReason = reason
	s.wake()
}
