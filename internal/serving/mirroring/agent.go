package mirroring

import (
	"github.com/dosmark/tidemark/internal/store"
)

// GetStep returns the arguments of agenthost.Host.Advance. Only the goroutine that calls Advance may call it.
func (h *Hub) GetStep() (head *store.Head, requestIndex uint64) {
	return h.current.head, h.progress.awaited.index
}

// HasCommit reports whether the stream has sent a commit, and its caller may still read its prefixes.
func (s *Subscription) HasCommit() bool {
	s.hub.lock()
	defer s.hub.unlock()
	return s.committed != nil && s.isSending()
}

// ListPrefixes returns the stream's prefixes in order.
func (s *Subscription) ListPrefixes() (prefixes [][]byte) {
	for i := range s.interests {
		prefixes = append(prefixes, []byte(s.interests[i].topic.prefix))
	}
	return prefixes
}

// GetLastChangeIndex returns the index of the latest step that may have changed the stream's keys, or 0. Only the goroutine that calls Advance may call it.
func (s *Subscription) GetLastChangeIndex() uint64 { return s.lastChangeIndex }

// RequestResponse causes a response, with a commit at the current step unless the mirror lags.
func (s *Subscription) RequestResponse() {
	s.hub.lock()
	defer s.hub.unlock()
	s.heartbeat.owesResponse, s.heartbeat.owesRenewal = true, true
	s.wake()
}
