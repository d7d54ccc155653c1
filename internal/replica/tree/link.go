package tree

import (
	"errors"
	"slices"
	"time"

	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

const (
	// reportTimeout ends a link to a node that is paused or cut off.
	reportTimeout = time.Second
	// remoteHandshakeTimeout is added before the first report from another region.
	remoteHandshakeTimeout = time.Second
	reattachDelay          = 500 * time.Millisecond
	// stalledFeedTimeout ends a link to a voter whose reports arrive, but not its batches. It covers a handshake.
	stalledFeedTimeout = 2 * time.Second
	// stalledFeedDelay replaces reattachDelay after that, because the ranking would select the same voter again.
	stalledFeedDelay = 5 * time.Second
	// maxOverlap bounds the life of a replaced subscription.
	maxOverlap = 3 * time.Second
	// minFeedOverlap applies to a feed from a voter, whose successor may be one that the other relay has yet to open.
	minFeedOverlap = time.Second
)

var (
	errNoReport    = errors.New("no report arrived in time")
	errStalledFeed = errors.New("its batches arrive later than its reports")
	errCycle       = errors.New("its path contains this node")
)

type role uint8

const (
	roleParent role = iota
	roleBackup
	roleVoter
	roleOtherRelay
)

// link is an Attach stream to another node, with at most one subscription.
// The stream registers this replica there, and is its out-of-band probe.
type link struct {
	// Report is the latest. Its status is nil until the link is established.
	Report
	peer         *peerpb.Peer
	role         role
	cancelAttach func()
	isClosed     bool
	openedAt     time.Duration
	reportedAt   time.Duration
	// liveAt is the time of the latest report that showed the node live and not late, or openedAt.
	liveAt time.Duration
	// previousHeadIndex is the head in the report before the latest.
	previousHeadIndex uint64
	heads             tickHistory
	// isSuspended is true on a backup link that has no subscription because of congestion.
	isSuspended bool

	mode Mode
	// subscription is nil in modeNone.
	subscription Subscription
	// startIndex is the applied index at the start of the subscription.
	startIndex uint64
	// currentAt is the last time at which the subscription was not behind.
	currentAt time.Duration
	// receivedAt is when the subscription started, or was first seen at receivedIndex.
	receivedIndex uint64
	receivedAt    time.Duration
	backlog       backlogMeter
}

type replacedSubscription struct {
	Subscription
	replacedAt time.Duration
	isFeed     bool
}

func (l *link) isEstablished() bool { return l != nil && l.NodeStatus != nil && !l.isClosed }

// getPosition returns the index after which the push subscription continues, or 0 without one.
func (l *link) getPosition() uint64 {
	if l.mode != ModePush {
		return 0
	}
	return max(l.subscription.GetReceivedIndex(), l.startIndex)
}

// openLink starts to attach to peer. The caller stores the link.
func (s *Selector) openLink(peer *peerpb.Peer, role role, request *peerpb.AttachRequest) *link {
	now := s.local.Now
	l := &link{peer: peer, role: role, openedAt: now, reportedAt: now, liveAt: now, currentAt: now}
	request.Peer, request.IsBackup = s.self, role == roleBackup || role == roleOtherRelay
	l.cancelAttach = s.host.AttachToPeer(peer, request,
		func(report Report) { s.runStep(func() { s.observeReport(l, report) }) },
		func(err error) { s.runStep(func() { s.failLink(l, err, reattachDelay) }) })
	return l
}

func (s *Selector) observeReport(l *link, report Report) {
	if l.isClosed || s.isLeaving {
		return
	}
	if l.role == roleParent && isInSubtree(report.NodeStatus, s.self.Address) {
		// Two nodes that moved at once can close a cycle, in which paths would grow without end.
		s.failLink(l, errCycle, reattachDelay)
		return
	}
	isFirst := l.NodeStatus == nil
	if l == s.primary && len(l.Path) == 1 && len(report.Path) > 1 {
		s.discovery.nextRebalanceAt = s.local.Now // A relay steps down because it is late, so its children should not follow.
	}
	if l == s.primary && len(report.Path) > max(len(l.Path), deepPathLength) {
		s.discovery.nextRebalanceAt = min(s.discovery.nextRebalanceAt, s.getDeadline(deepRebalanceDelay))
	}
	l.previousHeadIndex, l.Report, l.reportedAt = l.GetHead().GetIndex(), report, s.local.Now
	l.backlog.length = l.GetHead().GetIndex() - min(l.getPosition(), l.GetHead().GetIndex())
	if s.observeStatus(l.peer, report.NodeStatus).isCurrent {
		l.liveAt = s.local.Now
	}
	switch l {
	case s.discovery.candidate:
		s.adoptCandidate()
	case s.primary:
		s.learnNeighbors(report.NodeStatus)
	}
	if l.role == roleVoter {
		s.relay.ranking.observeReports(s.listLinks(roleVoter), isFirst, s.local.Now)
	}
}

// listLinks returns the established links of role.
func (s *Selector) listLinks(role role) (links []*link) {
	for _, l := range s.links {
		if l.role == role && l.isEstablished() {
			links = append(links, l)
		}
	}
	return links
}

// setLinks opens and closes links of role, so that there is one to each of peers that has not just failed.
func (s *Selector) setLinks(role role, peers []*peerpb.Peer) {
	s.closeLinks(func(l *link) bool { return l.role == role && !peerpb.ContainsAddress(peers, l.peer.Address) })
	for _, peer := range peers {
		isOpen := slices.ContainsFunc(s.links, func(l *link) bool { return l.role == role && l.peer.Address == peer.Address })
		if !isOpen && s.local.Now >= s.getContact(peer).reattachAt {
			s.links = append(s.links, s.openLink(peer, role, &peerpb.AttachRequest{}))
		}
	}
}

// closeLinks detaches from the nodes that match. Their subscriptions continue as replaced ones.
func (s *Selector) closeLinks(matches func(*link) bool) {
	for index := len(s.links) - 1; index >= 0; index-- {
		if matches(s.links[index]) {
			s.closeLink(s.links[index])
		}
	}
}

func (s *Selector) closeLink(l *link) {
	s.setMode(l, modeNone)
	l.cancelAttach()
	l.isClosed = true
	s.links = slices.DeleteFunc(s.links, func(other *link) bool { return other == l })
	if l == s.primary {
		s.primary = nil
	}
}

// failLink closes l, and avoids its node for about delay.
func (s *Selector) failLink(l *link, err error, delay time.Duration) {
	if l.isClosed {
		return
	}
	if l != s.discovery.candidate || !errors.Is(err, ErrNoCapacity) {
		s.getContact(l.peer).reattachAt = s.getDeadline(delay)
	}
	switch l {
	case s.discovery.candidate:
		s.rejectCandidate(err)
	case s.primary:
		s.options.Logger.Warn("lost the upstream", "upstream", l.peer.Name, "error", err)
		if l.mode == ModePush {
			s.discovery.parentAwaitedUntil = s.local.Now + parentReturnTimeout
		}
	}
	s.closeLink(l)
}

// checkLinks judges each link by what has arrived on it.
func (s *Selector) checkLinks() {
	if candidate := s.discovery.candidate; candidate != nil {
		s.checkLink(candidate)
	}
	for index := len(s.links) - 1; index >= 0; index-- {
		s.checkLink(s.links[index])
	}
}

func (s *Selector) checkLink(l *link) {
	now, expectedIndex, timeout := s.local.Now, s.applied.recentIndex, reportTimeout
	if l.role == roleVoter {
		// A voter that is far away, or behind, is a matter for the ranking.
		expectedIndex = min(expectedIndex, l.previousHeadIndex)
	}
	if l.mode != ModePush || l.getPosition() >= expectedIndex {
		l.currentAt = now
	}
	if l.mode != modeNone && l.subscription.GetReceivedIndex() != l.receivedIndex {
		l.receivedIndex, l.receivedAt = l.subscription.GetReceivedIndex(), now
	}
	if !l.isEstablished() && l.peer.Region != s.self.Region {
		timeout += remoteHandshakeTimeout
	}
	switch isDelivering := s.isCarryingBacklog(l) && now-l.receivedAt <= stalledFeedTimeout; {
	case now-l.reportedAt > timeout && !isDelivering:
		s.failLink(l, errNoReport, reattachDelay)
	case l.role == roleVoter && now-l.currentAt > stalledFeedTimeout:
		s.handleTrailingFeed(l)
	}
}

// setMode changes the subscription of l. The previous one continues as a replaced one, so a change adds no delay.
func (s *Selector) setMode(l *link, mode Mode) {
	if mode == l.mode {
		return
	}
	if l.subscription != nil {
		s.replaced = append(s.replaced, replacedSubscription{l.subscription, s.local.Now, l.role == roleVoter})
	}
	l.mode, l.subscription = modeNone, nil
	if mode == modeNone || s.isInstalling || NeedsSnapshot(s.local.AppliedIndex, l.NodeStatus) {
		return
	}
	l.mode, l.startIndex, l.receivedIndex = mode, s.local.AppliedIndex, 0
	l.currentAt, l.receivedAt, l.backlog = s.local.Now, s.local.Now, backlogMeter{progressAt: s.local.Now}
	l.subscription = s.host.SubscribeToPeer(l.peer, mode, func(err error) { s.runStep(func() { s.failLink(l, err, reattachDelay) }) })
}

// cancelReplaced ends the replaced subscriptions once every stream delivers, and the primary one keeps up.
func (s *Selector) cancelReplaced() {
	if len(s.replaced) == 0 {
		return
	}
	isSettled := s.primary != nil && s.primary.mode == ModePush && s.primary.subscription.GetReceivedIndex() >= s.local.AppliedIndex &&
		!slices.ContainsFunc(s.links, func(l *link) bool { return l.mode == ModePush && l.subscription.GetReceivedIndex() == 0 })
	hasBacklog := s.hasLocalBacklog() || s.isRelay() && s.relay.backlog.exists
	s.replaced = slices.DeleteFunc(s.replaced, func(old replacedSubscription) bool {
		overlap := s.local.Now - old.replacedAt
		isObsolete := s.isInstalling || overlap >= maxOverlap || isSettled && (!old.isFeed || overlap >= minFeedOverlap)
		if isObsolete || old.isFeed && hasBacklog || !old.isFeed && s.arePullsSuspended() {
			old.Cancel()
			return true
		}
		return false
	})
}
