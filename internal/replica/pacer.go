package replica

import (
	"time"

	"github.com/dosmark/tidemark/internal/platform/clock"
)

// pacer allows an action about once in each interval.
type pacer struct {
	clock    clock.Clock
	interval time.Duration
	nextAt   time.Duration
}

func (n *Node) newPacer(interval time.Duration) *pacer {
	return &pacer{clock: n.options.Clock, interval: interval}
}

// tryStartInterval reports whether the action is due, and if so starts the next interval.
func (p *pacer) tryStartInterval() bool {
	now := p.clock.GetElapsed()
	if now < p.nextAt {
		return false
	}
	p.nextAt = now + clock.AddJitter(p.interval)
	return true
}
