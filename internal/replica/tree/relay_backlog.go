package tree

import (
	"slices"
	"time"
)

// A relay with a backlog takes it from one feed. Each further one would carry the same batches at the transport's
// full rate, and divide the region's bandwidth. Only a comparison shows whether the feed or the region's link is slow,
// so after each comparisonInterval in which the backlog has not shrunk, the usual feeds run for comparisonDuration.
const (
	comparisonInterval = 15 * time.Second
	// comparisonDuration covers a handshake, and the time after which a feed that trails another is dropped.
	comparisonDuration = remoteHandshakeTimeout + stalledFeedTimeout
)

// relayBacklog lasts from when a relay is stale and behind its voter, until it has reached that voter's head.
type relayBacklog struct {
	exists bool
	// startLength is the number of batches that the relay lacked at startedAt, when the current interval began.
	startLength uint64
	startedAt   time.Duration
	// comparesFeeds is true while the relay has its usual feeds.
	comparesFeeds bool
	// usesOtherRelay is true if the other relay's feed has proved the faster one. This relay then has none.
	usesOtherRelay bool
}

// updateBacklog needs a primary link.
func (s *Selector) updateBacklog() {
	b, now, primary := &s.relay.backlog, s.local.Now, s.primary
	length := primary.heads.recentIndex - min(s.local.AppliedIndex, primary.heads.recentIndex)
	if length == 0 || !b.exists && s.local.IsLive {
		*b = relayBacklog{}
		return
	}
	age := now - b.startedAt
	if !b.exists || age >= comparisonInterval+comparisonDuration || age >= comparisonInterval && !b.comparesFeeds && length < b.startLength {
		b.exists, b.startLength, b.startedAt, age = true, length, now, 0
	}
	b.comparesFeeds = age >= comparisonInterval || primary.mode == ModePush && now-primary.receivedAt > stalledFeedTimeout
	b.usesOtherRelay = b.usesOtherRelay && !b.comparesFeeds && slices.ContainsFunc(s.links, s.isLocalStream)
}

// isCarryingBacklog reports whether l is the voter from which the relay takes a backlog. That feed delays the
// voter's reports, so they must not count against it: each change of the voter would discard the batches in transit.
func (s *Selector) isCarryingBacklog(l *link) bool {
	return l != nil && l == s.primary && l.role == roleVoter && l.mode == ModePush && s.relay.backlog.exists
}

// handleTrailingFeed runs when the feed of the voter at l has been behind another stream for stalledFeedTimeout.
func (s *Selector) handleTrailingFeed(l *link) {
	r := &s.relay
	switch {
	case !r.backlog.exists || l == s.primary && (r.secondFeed != nil || r.standbyFeed != nil):
		s.failLink(l, errStalledFeed, stalledFeedDelay)
	case l == s.primary && slices.ContainsFunc(s.links, s.isLocalStream):
		r.backlog.usesOtherRelay = true
	}
}
