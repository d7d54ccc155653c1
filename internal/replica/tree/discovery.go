package tree

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

const (
	// lateParentTimeout is how long a parent may deliver nothing while the backup parent does.
	lateParentTimeout = 300 * time.Millisecond
	// rebalanceInterval separates searches for a shallower parent. Orphans attach
	// with their whole subtree, so without these the tree would only get deeper.
	rebalanceInterval = 20 * time.Second
	// A replica searches after deepRebalanceDelay if its parent's path grows past deepPathLength, which
	// suffices for 40,000 replicas in a region. Several failures in one interval would otherwise add up their depths.
	deepPathLength     = 8
	deepRebalanceDelay = 2 * time.Second
	promotionInterval  = time.Second
	// immediateAttemptCount covers the longest chain of referrals: a seed in another region, a voter, the region.
	immediateAttemptCount = 2
	// The delay between searches doubles from minSearchDelay. It grows further for a replica that has a parent,
	// because the whole fleet searches while the quorum is lost.
	minSearchDelay       = 100 * time.Millisecond
	maxOrphanSearchDelay = 400 * time.Millisecond
	maxSearchDelay       = 6400 * time.Millisecond
	// fullTreeTimeout is how long an orphan accepts that no reachable node has room for it, before it asks to be a relay.
	fullTreeTimeout = 5 * time.Second
	// parentReturnTimeout covers the longest reattachDelay, and the next search after it.
	parentReturnTimeout = 1500 * time.Millisecond
	seedCheckInterval   = 10 * time.Second
	warningInterval     = 5 * time.Second
)

var errNoFreeParent = errors.New("no replica of the region can take a child yet")

// moveReason says why a replica needs another parent.
type moveReason uint8

const (
	reasonNone moveReason = iota
	// reasonNoParent includes a parent that is leaving or impaired.
	reasonNoParent
	reasonSlowParent
	reasonExcessRelay
	// reasonExcessChild follows the parent's promotion to a relay, or concurrent searches.
	reasonExcessChild
	reasonRebalance
)

// discoveryState is the progress of a move. One attempt is a referral if the last attempt
// found no tree, then a search, then a request to be a relay if there is still no tree.
type discoveryState struct {
	// hints are the nodes from which a search starts.
	hints []*peerpb.Peer
	// candidate is the link that becomes the primary one with its first report.
	candidate *link

	reason        moveReason
	attemptCount  int
	nextAttemptAt time.Duration
	// capacitySeenAt is when a search last met a node with room for a child, or the move began.
	capacitySeenAt time.Duration
	search         *search
	// parentAwaitedUntil is in the future after the link to the parent has failed, which may be this node's own fault.
	parentAwaitedUntil time.Duration

	needsReferral, isAwaitingReferral, usesSeeds bool
	// referral is the answer that the current attempt has received, or nil.
	referral *peerpb.NodeStatus

	// arbiterIndex selects the voter that is asked for a relay position. It passes only voters
	// that do not answer, so replicas that ask at the same time ask the same one.
	arbiterIndex                                                     int
	nextPromotionAt, nextRebalanceAt, nextSeedCheckAt, nextWarningAt time.Duration
	// lastError is the latest obstacle. publishedError changes once in a move, because each change is sent to every watcher.
	lastError, publishedError error
}

func (s *Selector) getMoveReason() moveReason {
	now, parent := s.local.Now, s.primary
	switch {
	case s.isRelay():
		if s.isExcessRelay() {
			return reasonExcessRelay
		}
	case parent == nil || !canFeed(parent.NodeStatus):
		return reasonNoParent
	case s.isParentSlow():
		return reasonSlowParent
	case (s.local.IsLive || s.congestion.hasStagnantBacklog) && s.local.IsComplete && !hasRoomFor(parent.NodeStatus, s.self.Address):
		return reasonExcessChild
	case len(parent.Path) > 1 && now >= s.discovery.nextRebalanceAt && s.mayRebalance():
		return reasonRebalance
	}
	return reasonNone
}

func (s *Selector) advanceDiscovery() {
	d := &s.discovery
	if reason := s.getMoveReason(); reason != d.reason {
		d.reason, d.attemptCount, d.nextAttemptAt, d.capacitySeenAt = reason, 0, 0, s.local.Now
		d.search, d.needsReferral, d.lastError, d.publishedError = nil, false, errNoFreeParent, nil
	}
	for d.reason != reasonNone && d.candidate == nil && !s.isInstalling && !d.isAwaitingReferral && s.local.Now >= d.nextAttemptAt {
		if d.needsReferral {
			s.requestReferral()
			return
		}
		if d.search == nil {
			d.search = newSearch(s.getCriteria(), d.hints, s.options.Random)
		}
		search := d.search
		probes, parent := search.getNextStep(s.local.Now)
		for _, peer := range probes {
			s.probePeer(peer, func(status *peerpb.NodeStatus, _ error) { search.observeResult(status) })
		}
		switch {
		case parent == nil && search.isPending():
			return
		case parent == nil:
			s.finishAttempt()
		case s.local.Now >= s.getContact(parent).reattachAt:
			d.candidate = s.openLink(parent, roleParent, &peerpb.AttachRequest{})
		}
	}
}

func (s *Selector) getCriteria() parentCriteria {
	criteria := parentCriteria{self: s.self, appliedIndex: s.local.AppliedIndex, prefersLeaf: !s.isFit() && s.local.ChildCount == 0}
	// During an import only the parent retains this replica's backlog, and a new index would be as late by the time it is installed.
	isParentUsable := s.discovery.reason != reasonNoParent && s.isParentDelivering() || s.discovery.reason == reasonRebalance
	criteria.requiresJournal = s.local.AppliedIndex > 0 && (isParentUsable || s.local.Now < s.discovery.parentAwaitedUntil)
	if s.discovery.reason != reasonNoParent {
		criteria.requiresLive, criteria.minIndex = true, s.applied.recentIndex
	}
	switch reason := s.discovery.reason; {
	case reason == reasonExcessChild && s.primary.ChildLimit > 0:
		criteria.requiresLive = false // Its siblings are as late as this replica, and catch up once it has left.
	case reason == reasonSlowParent, reason == reasonExcessChild:
		criteria.excludedRoot = s.primary.peer.Address
	case reason == reasonRebalance:
		criteria.maxDepth = len(s.primary.Path) - 1
	}
	return criteria
}

// finishAttempt follows a search that found no parent.
func (s *Selector) finishAttempt() {
	d, now := &s.discovery, s.local.Now
	if d.search.hasSeenCapacity {
		d.capacitySeenAt = now
	}
	d.needsReferral = !d.search.hasSeenLiveCapacity && s.mayNeedVoter()
	if d.needsReferral && d.referral.GetIsVoter() {
		// One empty replica copies the data across regions, for all the others.
		limit := RelayCount
		if s.local.AppliedIndex == 0 || s.health.impairment != "" {
			limit = 1
		}
		isTreeFull := d.reason == reasonNoParent && now-d.capacitySeenAt > fullTreeTimeout
		s.requestPromotion(listRelays(d.referral, s.self.Region), limit, func(relay *peerpb.Peer) bool { return isTreeFull || s.getContact(relay).isUnusable() })
	}
	d.search, d.referral, d.nextRebalanceAt = nil, nil, s.getDeadline(rebalanceInterval)
	if d.attemptCount++; d.attemptCount <= immediateAttemptCount && d.needsReferral {
		return
	}
	delay := min(minSearchDelay<<min(max(0, d.attemptCount-immediateAttemptCount-1), 16), maxSearchDelay)
	if d.reason == reasonNoParent {
		delay = min(delay, maxOrphanSearchDelay)
	}
	d.nextAttemptAt = s.getDeadline(delay)
	if s.primary == nil && d.attemptCount > immediateAttemptCount && (d.publishedError == nil || now >= d.nextWarningAt) {
		d.publishedError, d.nextWarningAt = cmp.Or(d.publishedError, d.lastError), now+warningInterval
		s.options.Logger.Warn("still looking for an upstream", "error", d.lastError)
	}
}

// mayNeedVoter reports whether a voter might help where the region has no live parent to offer.
func (s *Selector) mayNeedVoter() bool {
	switch parent, reason := s.primary, s.discovery.reason; {
	case parent == nil:
		return true
	case s.isOverloaded() || reason != reasonNoParent && reason != reasonSlowParent:
		return false
	default:
		// A rooted parent whose head stands still suggests a lost quorum. It suffices that the relays' children ask.
		return len(parent.Path) <= 1 || !IsRooted(parent.NodeStatus) || s.local.AppliedIndex > s.applied.recentIndex
	}
}

// requestReferral asks the seeds or the voters, and learns from the first answer.
func (s *Selector) requestReferral() {
	d, peers := &s.discovery, s.voters
	if d.usesSeeds || len(peers) == 0 {
		peers = nil
		for _, address := range s.options.Seeds {
			peers = append(peers, &peerpb.Peer{Address: address})
		}
	}
	d.needsReferral, d.isAwaitingReferral = false, true
	pendingCount := len(peers)
	for _, peer := range peers {
		s.probePeer(peer, func(status *peerpb.NodeStatus, err error) {
			if err == nil && len(status.Voters) == 0 {
				err = fmt.Errorf("%s has not received the membership yet", status.Peer.GetName())
			}
			switch pendingCount--; {
			case pendingCount < 0: // Another node has answered.
			case err == nil:
				pendingCount, d.isAwaitingReferral = 0, false
				s.adoptReferral(status)
			case pendingCount == 0:
				d.isAwaitingReferral, d.usesSeeds = false, !d.usesSeeds // Seeds and voters take turns while neither answers.
				d.lastError = fmt.Errorf("none of %d known nodes answers; the last error is: %w", len(peers), err)
			}
		})
	}
}

func (s *Selector) adoptReferral(status *peerpb.NodeStatus) {
	s.discovery.referral, s.discovery.usesSeeds = status, false
	s.learnNeighbors(status)
}

// learnNeighbors replaces the hints with the replicas that status names in this region.
func (s *Selector) learnNeighbors(status *peerpb.NodeStatus) {
	s.learnVoters(status)
	// If the parent fails, its own parent has room for a child.
	s.discovery.hints = slices.DeleteFunc(append(listRelays(status, s.self.Region), buildPath(status)...), func(peer *peerpb.Peer) bool {
		return peer.Region != s.self.Region || peerpb.ContainsAddress(s.voters, peer.Address)
	})
}

// learnVoters adopts the membership of status, unless that node is stale and behind the one that named the current membership.
func (s *Selector) learnVoters(status *peerpb.NodeStatus) {
	if index := status.GetHead().GetIndex(); len(status.GetVoters()) > 0 && (index >= s.votersIndex || status.IsLive()) {
		s.voters, s.votersIndex = status.Voters, index
	}
}

// refreshVoters asks the seeds while a relay or an orphan stays stale. Every voter that it knows may have been replaced, and still answer.
func (s *Selector) refreshVoters() {
	if s.local.IsLive || s.isInstalling || s.primary != nil && s.primary.role != roleVoter || s.discovery.nextSeedCheckAt == 0 {
		s.discovery.nextSeedCheckAt = s.local.Now + seedCheckInterval
	}
	if s.local.Now < s.discovery.nextSeedCheckAt {
		return
	}
	s.discovery.nextSeedCheckAt = s.local.Now + seedCheckInterval
	for _, address := range s.options.Seeds {
		s.probePeer(&peerpb.Peer{Address: address}, func(status *peerpb.NodeStatus, _ error) { s.learnVoters(status) })
	}
}

// requestPromotion asks a voter to admit this replica as a relay, if fewer than limit of relays are usable.
func (s *Selector) requestPromotion(relays []*peerpb.Peer, limit int, isUnusable func(*peerpb.Peer) bool) {
	d, request := &s.discovery, &peerpb.AttachRequest{RelayLimit: uint32(limit)}
	for _, relay := range relays {
		if relay.Address == s.self.Address || isUnusable(relay) {
			request.UnusableRelays = append(request.UnusableRelays, relay.Address)
		}
	}
	if len(relays)-len(request.UnusableRelays) < limit && d.candidate == nil && len(s.voters) > 0 {
		d.nextPromotionAt = s.getDeadline(promotionInterval)
		d.candidate = s.openLink(s.voters[d.arbiterIndex%len(s.voters)], roleVoter, request)
	}
}

// adoptCandidate completes a move.
func (s *Selector) adoptCandidate() {
	d, adopted := &s.discovery, s.discovery.candidate
	s.closeLinks(func(l *link) bool { return l.role != roleBackup || adopted.role == roleVoter })
	s.links = append(s.links, adopted)
	s.recordMove(d.reason)
	d.candidate, d.reason, d.referral, d.usesSeeds, d.publishedError = nil, reasonNone, nil, false, nil
	d.arbiterIndex, d.nextRebalanceAt = 0, s.getDeadline(rebalanceInterval)
	if adopted.role == roleVoter {
		s.relay = relayState{sinceIndex: adopted.GetHead().GetIndex(), promotedAt: s.local.Now, arbiter: adopted}
	}
	s.setPrimary(adopted)
}

func (s *Selector) rejectCandidate(err error) {
	d := &s.discovery
	if d.candidate.role == roleVoter {
		if d.arbiterIndex++; errors.Is(err, ErrNoCapacity) {
			d.arbiterIndex = 0
		}
	}
	d.candidate, d.lastError = nil, fmt.Errorf("%s: %w", d.candidate.peer.Name, err)
}
