package mirroring

import (
	"bytes"
	"slices"
	"time"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/internal/model/clusterstate"
	"github.com/dosmark/tidemark/internal/model/lease"
	"github.com/dosmark/tidemark/internal/model/servingstate"
	"github.com/dosmark/tidemark/internal/replica/roster"
	"github.com/dosmark/tidemark/internal/store"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

// step is a head of the store, with what the node knew about it. Every commit is at a step. It is immutable once it is current.
type step struct {
	serving *servingstate.State
	// head has every batch that was saved before safeTime.
	safeTime time.Duration
	head     *store.Head
	// ttlClock bounds the TTL clock of head at readTime.
	readTime time.Duration
	ttlClock lease.TTLTimestamp
	downtime lease.Downtime
	// bounds is the same pointer in consecutive steps while the staleness bounds are unchanged.
	bounds *roster.Settings
	// round is roster.LessorState.Round.
	round uint64
	// version changes with anything that a mirror must learn before its next heartbeat.
	version uint64
}

// readStep reads the head after the liveness and the safe time, which must not describe a later one.
func (h *Hub) readStep() *step {
	previous := h.current
	next := &step{serving: h.options.GetServingState(), safeTime: h.options.GetSafeTime(), bounds: previous.bounds, downtime: previous.downtime}
	next.head = h.options.Store.GetHead()
	next.readTime = h.options.Clock.GetElapsed()

	h.options.TTLClock.ObserveProof(next.safeTime, next.head)
	h.options.TTLClock.ObserveHead(next.readTime, next.head)
	next.ttlClock = h.options.TTLClock.GetInterval(next.readTime, next.head)
	if next.head.State.GetRows(clusterstate.Settings) != previous.head.State.GetRows(clusterstate.Settings) {
		next.downtime = lease.GetDowntime(next.head.State)
		settings := roster.GetSettings(next.head.State)
		if !haveEqualBounds(&settings, previous.bounds) {
			next.bounds = &settings
		}
	}
	return next
}

func haveEqualBounds(a, b *roster.Settings) bool {
	return a.MaxStaleness == b.MaxStaleness && slices.EqualFunc(a.PrefixBounds, b.PrefixBounds, func(a, b *peerpb.PrefixBound) bool {
		return bytes.Equal(a.Prefix, b.Prefix) && a.MaxStalenessNanos == b.MaxStalenessNanos
	})
}

// inheritVersion sets the version, and reports whether it has changed.
func (s *step) inheritVersion(previous *step) (hasNews bool) {
	s.version = previous.version
	hasNews = s.serving.StaleReason != previous.serving.StaleReason || s.getStaleCount() != previous.getStaleCount() ||
		s.bounds != previous.bounds || s.downtime != previous.downtime || (s.round == 0) != (previous.round == 0)
	if hasNews {
		s.version++
	}
	return hasNews
}

func (s *step) getStaleCount() uint64 {
	if s.serving.Liveness == nil {
		return 0
	}
	return s.serving.Liveness.StaleCount
}

// position is api.MirrorPosition as a value.
type position struct{ index, cursor uint64 }

func (s *step) getPosition() position { return position{s.head.Index, s.head.Cursor} }

func (p position) encode() *api.MirrorPosition {
	return &api.MirrorPosition{Index: p.index, Cursor: p.cursor}
}
