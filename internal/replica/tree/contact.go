package tree

import (
	"maps"
	"time"

	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

const (
	// maxStatusAge is how long the result of a probe stands.
	maxStatusAge = time.Second
	// probeGracePeriod is how long a decision waits for a probe in the region, if it can do without the answer.
	probeGracePeriod = 50 * time.Millisecond
	// unreachableDelay is how long probes must fail. One timeout may be this node's own fault.
	unreachableDelay = time.Second
	contactLifetime  = 30 * time.Second
)

// contact is what a replica remembers about another node, with or without a link to it.
type contact struct {
	// status is nil until the node answers, and after a probe fails.
	status *peerpb.NodeStatus
	// isCurrent is true if status showed the node live, and not behind this one.
	isCurrent bool
	// answeredAt is the time of the last answer, or of the contact's creation.
	answeredAt time.Duration
	// failedAt is the time of the last failed probe.
	failedAt time.Duration
	// refreshAt is when status becomes too old.
	refreshAt time.Duration
	// awaitedUntil is in the future while a probe is within probeGracePeriod.
	awaitedUntil time.Duration
	// reattachAt is in the future after a link has failed.
	reattachAt time.Duration
	usedAt     time.Duration
}

// isUnusable reports whether the node is known to be unreachable, leaving or impaired.
func (c *contact) isUnusable() bool {
	return c.failedAt-c.answeredAt >= unreachableDelay || c.status != nil && !canFeed(c.status)
}

func (s *Selector) getContact(peer *peerpb.Peer) *contact {
	c := s.contacts[peer.Address]
	if c == nil {
		c = &contact{answeredAt: s.local.Now}
		s.contacts[peer.Address] = c
	}
	c.usedAt = s.local.Now
	return c
}

// refreshContact is getContact, and starts a probe if the status is too old.
func (s *Selector) refreshContact(peer *peerpb.Peer) *contact {
	c := s.getContact(peer)
	if s.local.Now >= c.refreshAt {
		c.refreshAt, c.awaitedUntil = s.local.Now+maxStatusAge, s.local.Now+probeGracePeriod
		s.probePeer(peer, func(*peerpb.NodeStatus, error) {})
	}
	return c
}

// probePeer runs onResult as an input of its own.
func (s *Selector) probePeer(peer *peerpb.Peer, onResult func(*peerpb.NodeStatus, error)) {
	s.getContact(peer)
	s.host.ProbePeer(peer, func(status *peerpb.NodeStatus, err error) {
		s.runStep(func() {
			s.observeStatus(peer, status)
			onResult(status, err)
		})
	})
}

// observeStatus records an answer of peer, or a failed probe if status is nil.
func (s *Selector) observeStatus(peer *peerpb.Peer, status *peerpb.NodeStatus) *contact {
	c := s.getContact(peer)
	c.isCurrent = status != nil && status.IsLive() && status.GetHead().GetIndex() >= s.applied.recentIndex
	c.status, c.refreshAt, c.awaitedUntil = status, s.local.Now+maxStatusAge, 0
	if status == nil {
		c.failedAt = s.local.Now
	} else {
		c.answeredAt = s.local.Now
	}
	return c
}

func (s *Selector) expireContacts() {
	maps.DeleteFunc(s.contacts, func(_ string, c *contact) bool { return s.local.Now-c.usedAt > contactLifetime })
}
