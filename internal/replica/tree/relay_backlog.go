package tree

import (
	"slices"
	"time"
)

// A relay with a backlog takes it from one feed. Each further one would carry the same batches at the transport's
// full rate, and divide the region's bandwidth. Only a comparison shows whether the feed or the region's link is slow,
// so the usual feeds run for comparisonDuration after each comparisonInterval in which the backlog has not shrunk by
// half of the batches that were saved, and whenever the feed's rate falls below 1/slowdownFactor of its peak.
const (
	comparisonInterval = 15 * time.Second
	// comparisonDuration covers a handshake, and the time after which a feed that trails another is dropped.
	comparisonDuration = remoteHandshakeTimeout + stalledFeedTimeout
	slowdownFactor     = 3
	// slowdownInterval is the time over which that rate is measured.
	slowdownInterval = 2 * time.Second
)

// relayBacklog lasts from when a relay is stale and behind its voter, until it has reached that voter's head.
type relayBacklog struct {
	exists bool
	// startLength is the number of batches that the relay lacked of startIndex at startedAt, when the current interval began.
	startLength, startIndex uint64
	startedAt               time.Duration
	slowdown                slowdownDetector
	// comparesFeeds is true while the relay has its usual feeds.
	comparesFeeds bool
	// usesOtherRelay is true if the other relay's feed has proved the faster one. This relay then has none.
	usesOtherRelay bool
}

// slowdownDetector compares the rate at which the relay applies its backlog with the highest since the last slowdown.
type slowdownDetector struct {
	startedAt  time.Duration
	startBytes uint64
	peakRate   float64
	// wasSlow describes the previous interval. A short pause of the voter slows only one.
	wasSlow bool
}

// detectSlowdown reports each fall of the rate once, unless the store is the cause.
func (d *slowdownDetector) detectSlowdown(local *LocalState) (hasSlowed bool) {
	if elapsed := local.Now - d.startedAt; elapsed >= slowdownInterval {
		rate := float64(local.AppliedBytes-d.startBytes) / elapsed.Seconds()
		isSlow := rate*slowdownFactor < d.peakRate && !local.IsBusy
		if hasSlowed = isSlow && d.wasSlow; hasSlowed {
			d.peakRate = 0
		}
		*d = slowdownDetector{startedAt: local.Now, startBytes: local.AppliedBytes, peakRate: max(d.peakRate, rate), wasSlow: isSlow}
	}
	return hasSlowed
}

// updateBacklog needs a primary link.
func (s *Selector) updateBacklog() {
	b, now, primary := &s.relay.backlog, s.local.Now, s.primary
	length := primary.heads.recentIndex - min(s.local.AppliedIndex, primary.heads.recentIndex)
	if length == 0 || !b.exists && s.local.IsLive {
		*b = relayBacklog{}
		return
	}
	if !b.exists {
		b.slowdown = slowdownDetector{startedAt: now, startBytes: s.local.AppliedBytes}
	}
	age, headIndex := now-b.startedAt, primary.heads.recentIndex
	hasShrunk := length+(headIndex-min(b.startIndex, headIndex))/2 < b.startLength
	// A feed that overtakes late still needs stalledFeedTimeout to prove it.
	isTrailing := b.comparesFeeds && primary.mode == ModePush && primary.currentAt < now && age < comparisonInterval+2*comparisonDuration
	if !b.exists || age >= comparisonInterval+comparisonDuration && !isTrailing || age >= comparisonInterval && !b.comparesFeeds && hasShrunk {
		b.exists, b.startLength, b.startIndex, b.startedAt, age = true, length, headIndex, now, 0
	}
	if b.slowdown.detectSlowdown(&s.local) && age < comparisonInterval {
		b.startedAt, age = now-comparisonInterval, comparisonInterval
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
