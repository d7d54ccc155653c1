package tree

import (
	"cmp"
	"slices"
	"time"

	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

// The biases decide between voters that deliver at about the same time.
const (
	writerBias = 4 * time.Millisecond
	remoteBias = 8 * time.Millisecond
	// sharedBias applies to a voter that already feeds the region. Both relays still follow one that is clearly
	// the earliest, or the loss of one relay would leave the region with the later voter.
	sharedBias = 13 * time.Millisecond
	// pairBias divides the relays between two voters of a region: the second feeds that region, and the first the others.
	// It applies only between those two, or it would keep a relay with a later voter of another region.
	pairBias = 4 * time.Millisecond
	// highRateBias favors the current voter while the journal's rate is high. A voter is then late because of its
	// subscribers, so they would all move to the same idle one, and overload it while they catch up.
	// It does not keep a relay from its usualVoter, or from returning to its own region.
	highRateBias = 100 * time.Millisecond
	// highRateHoldTime is the mean time for which highRateBias may keep a relay from an earlier voter. It is random, so relays move one at a time.
	highRateHoldTime = 10 * time.Second
)

const (
	// sourceTimeout is how long a new relay waits for the first report of a better voter.
	sourceTimeout = 500 * time.Millisecond
	// pairingDelay is how long a new relay needs to get its own feed.
	pairingDelay = time.Second
	// minBacklogLength batches take half a second to write, unless they are full.
	minBacklogLength = 256
)

// relayState is reset at each promotion.
type relayState struct {
	// sinceIndex is peerpb.NodeStatus.RelaySinceIndex.
	sinceIndex uint64
	promotedAt time.Duration
	ranking    voterRanking
	// arbiter is the voter that admitted the relay, until the relay first moves. It is the primary one by default, not by merit.
	arbiter *link
	usual   usualVoter
	// holdEndsAt is 0 unless highRateBias is keeping the relay from an earlier voter.
	holdEndsAt time.Duration
	// secondFeed stands in for the other relay's feed, while there is no other relay.
	// standbyFeed comes from a second voter region, if neither of the region's first two feeds does.
	secondFeed, standbyFeed *link
	backlog                 relayBacklog
}

func (s *Selector) isRelay() bool {
	return slices.ContainsFunc(s.links, func(l *link) bool { return l.role == roleVoter && l.isEstablished() })
}

// reconcileRelay maintains the links of a relay. It is attached to every voter, so that each can refer joiners to it
// and can be ranked. It subscribes to the other relay too, which costs no traffic between regions.
func (s *Selector) reconcileRelay() {
	s.setLinks(roleVoter, s.voters)
	voters, partner := s.listLinks(roleVoter), s.findPartner()
	var earlierRelayVoter *peerpb.Peer
	if partner != nil && s.wasPromotedEarlier(partner) {
		earlierRelayVoter = partner.Path[0]
	}
	if s.setPrimary(s.selectPrimaryVoter(voters, earlierRelayVoter)); s.primary != s.relay.arbiter {
		s.relay.arbiter = nil
	}
	if s.primary == nil {
		return // The only voter that had answered is no longer a member.
	}
	s.relay.usual.observePrimary(s.primary.peer.Address, s.local.Now)
	s.updateBacklog()
	hasLocalBacklog := s.hasLocalBacklog() || s.relay.backlog.usesOtherRelay
	if !hasLocalBacklog && !s.isAwaitingBetterVoter() && !s.isAwaitingLongerJournal() {
		s.followPrimary()
	}
	s.selectRedundantFeeds(voters, partner)
	for _, voter := range voters {
		switch {
		case hasLocalBacklog:
			s.setMode(voter, modeNone)
		case voter == s.primary:
		case voter != s.relay.secondFeed && voter != s.relay.standbyFeed:
			s.setMode(voter, modeNone)
		case voter.peer.Region == s.self.Region || s.journalRate.isHigh:
			s.setMode(voter, ModeAnnounce)
		default:
			s.setMode(voter, ModePush) // A pull from another region would cost a round trip.
		}
	}
	s.setLinks(roleOtherRelay, peerpb.ExcludeAddress(listRelays(s.primary.NodeStatus, s.self.Region), s.self.Address))
	for _, relay := range s.listLinks(roleOtherRelay) {
		s.setMode(relay, ModePush)
	}
}

// hasLocalBacklog reports whether another replica of the region is far ahead of this one, and streams to it. Feeds from voters
// would bring the same backlog at the transport's full rate, and so delay the feeds that share a link with them (I11).
func (s *Selector) hasLocalBacklog() bool {
	return slices.ContainsFunc(s.links, func(l *link) bool {
		return s.isLocalStream(l) && l.GetHead().GetIndex() >= s.local.AppliedIndex+minBacklogLength && s.isLiveSource(l)
	})
}

// isLocalStream reports whether l leads to another replica, from which batches arrive.
func (s *Selector) isLocalStream(l *link) bool {
	return l.role != roleVoter && l.mode == ModePush && s.local.Now-l.receivedAt <= maxReportAge
}

// isAwaitingBetterVoter keeps a new relay from crossing regions or loading the writer needlessly.
// It applies to one that needs a snapshot, or that its former parent still feeds.
func (s *Selector) isAwaitingBetterVoter() bool {
	writerName, canWait := s.primary.WriterName, s.local.AppliedIndex == 0 || len(s.replaced) > 0 && s.local.IsLive
	return canWait && s.local.Now-s.relay.promotedAt < sourceTimeout && slices.ContainsFunc(s.links, func(l *link) bool {
		isNearer := l.peer.Region == s.self.Region && s.primary.peer.Region != s.self.Region
		return l.role == roleVoter && !l.isEstablished() && l.peer.Name != writerName && (isNearer || s.primary.peer.Name == writerName)
	})
}

// isAwaitingLongerJournal keeps a new relay from a snapshot while a voter that may have its batches has yet to report.
// A voter that has restarted has only the retention, and the others have minutes of deltas.
func (s *Selector) isAwaitingLongerJournal() bool {
	return s.local.AppliedIndex > 0 && NeedsSnapshot(s.local.AppliedIndex, s.primary.NodeStatus) && s.local.Now-s.relay.promotedAt < remoteHandshakeTimeout &&
		slices.ContainsFunc(s.links, func(l *link) bool { return l.role == roleVoter && !l.isEstablished() })
}

// selectRedundantFeeds gives the region a feed from a second voter, and one from a second voter region.
func (s *Selector) selectRedundantFeeds(voters []*link, partner *link) {
	r, first := &s.relay, s.primary.peer
	previousSecond, previousStandby := r.secondFeed, r.standbyFeed
	r.secondFeed, r.standbyFeed = nil, nil
	// A backlog crosses regions only once.
	if (!s.health.hasCaughtUp || r.backlog.exists) && !r.backlog.comparesFeeds || partner != nil && s.wasPromotedEarlier(partner) {
		return
	}
	var second *peerpb.Peer
	if partner != nil && s.local.Now-partner.openedAt > pairingDelay {
		second = partner.Path[0]
	} else {
		r.secondFeed = s.selectVoter(voters, previousSecond, first)
		second = r.secondFeed.peer
	}
	// Two voters beside the writer already hear from every other voter region.
	isBesideWriter := first.Address != second.Address && first.Region == s.self.Region &&
		(first.Name == s.primary.WriterName || second.Name == s.primary.WriterName)
	if first.Region == second.Region && !isBesideWriter {
		elsewhere := slices.DeleteFunc(slices.Clone(voters), func(voter *link) bool { return voter.peer.Region == first.Region })
		r.standbyFeed = s.selectVoter(elsewhere, previousStandby, nil)
	}
}

// selectPrimaryVoter is selectVoter for the primary upstream, with a time limit on highRateBias.
func (s *Selector) selectPrimaryVoter(voters []*link, shared *peerpb.Peer) *link {
	if s.isCarryingBacklog(s.primary) && slices.Contains(voters, s.primary) && canFeed(s.primary.NodeStatus) {
		return s.primary
	}
	selected, earliest := s.selectVoter(voters, s.primary, shared), s.selectVoterWithBias(voters, s.primary, shared, false)
	switch r := &s.relay; {
	case selected != s.primary || earliest == s.primary:
		r.holdEndsAt = 0
	case r.holdEndsAt == 0:
		r.holdEndsAt = s.getDeadline(highRateHoldTime)
	case s.local.Now >= r.holdEndsAt:
		r.holdEndsAt = 0
		return earliest
	}
	return selected
}

// selectVoter returns the best of voters, or nil if there is none. It prefers incumbent, and avoids shared. Both may be nil.
func (s *Selector) selectVoter(voters []*link, incumbent *link, shared *peerpb.Peer) *link {
	return s.selectVoterWithBias(voters, incumbent, shared, s.journalRate.isHigh)
}

func (s *Selector) selectVoterWithBias(voters []*link, incumbent *link, shared *peerpb.Peer, usesHighRateBias bool) *link {
	if !slices.Contains(voters, incumbent) {
		incumbent = nil
	}
	// Followers go stale while they deliver if the writer's network is saturated, and a subscriber would add to that.
	sparesWriter := incumbent != nil && !incumbent.IsLive() && incumbent.GetHead().GetIndex() > incumbent.previousHeadIndex
	best := incumbent
	for _, voter := range voters {
		if voter == incumbent || sparesWriter && voter.WriterName == voter.peer.Name {
			continue
		}
		if best == nil {
			best = voter
			continue
		}
		order := cmp.Compare(s.getVoterPenalty(voter, false), s.getVoterPenalty(best, best == incumbent))
		bias := s.getBias(voter, shared) - s.getBias(best, shared)
		if voter.peer.Region == best.peer.Region {
			bias += s.getPairBias(voter) - s.getPairBias(best)
		}
		isReturn := voter.peer.Address == s.relay.usual.address || voter.peer.Region == s.self.Region && best.peer.Region != s.self.Region
		if usesHighRateBias && best == incumbent && best != s.relay.arbiter && !isReturn {
			bias += highRateBias
		}
		if order < 0 || order == 0 && s.relay.ranking.isEarlier(voter.peer, best.peer, bias, best == incumbent && best != s.relay.arbiter) {
			best = voter
		}
	}
	return best
}

// getVoterPenalty ignores an incumbent's staleness at first. In a failover the voters turn stale and live
// one after another, and a relay that followed each change would get a copy of the journal from all of them.
func (s *Selector) getVoterPenalty(voter *link, isIncumbent bool) int {
	isStale := !voter.IsLive() && (!isIncumbent || s.local.Now-voter.liveAt > staleLinkTimeout)
	needsSnapshot := !s.isInstalling && NeedsSnapshot(s.local.AppliedIndex, voter.NodeStatus)
	return encodePenalties(
		!hasBatches(voter.NodeStatus),
		!canFeed(voter.NodeStatus) || s.local.Now-voter.reportedAt > maxReportAge,
		isStale,
		needsSnapshot,
		needsSnapshot && voter.IsExporting,
		needsSnapshot && voter.WriterName == voter.peer.Name,
		needsSnapshot && voter.peer.Region != s.self.Region,
		// Without a writer, the relay still collects every saved batch.
		isStale && voter.GetHead().GetIndex() <= s.local.AppliedIndex,
	)
}

func (s *Selector) getBias(voter *link, shared *peerpb.Peer) (bias time.Duration) {
	if voter.WriterName == voter.peer.Name {
		bias += writerBias
	}
	if voter.peer.Region != s.self.Region {
		bias += remoteBias
	}
	if voter.peer.Address == shared.GetAddress() {
		bias += sharedBias
	}
	return bias
}

func (s *Selector) getPairBias(voter *link) time.Duration {
	pair := peerpb.FilterByRegion(s.voters, voter.peer.Region)
	hasWriter := slices.ContainsFunc(pair, func(peer *peerpb.Peer) bool { return peer.Name == voter.WriterName })
	if len(pair) > 1 && !hasWriter && (voter.peer.Name == pair[0].Name) == (voter.peer.Region == s.self.Region) {
		return pairBias
	}
	return 0
}

// findPartner returns the link to another working relay of the region, or nil.
func (s *Selector) findPartner() *link {
	for _, l := range s.links {
		if l.role == roleOtherRelay && l.isEstablished() && IsRelay(l.NodeStatus) {
			return l
		}
	}
	return nil
}

// wasPromotedEarlier reports whether the other relay was promoted before this one. Both reach the same result.
func (s *Selector) wasPromotedEarlier(relay *link) bool {
	return cmp.Or(cmp.Compare(relay.RelaySinceIndex, s.relay.sinceIndex), cmp.Compare(relay.peer.Address, s.self.Address)) < 0
}

// isExcessRelay reports whether this relay should step down, because it does not deliver or the region has too many.
// That happens after an unusable one was replaced, or after a partition in which different voters admitted them.
func (s *Selector) isExcessRelay() bool {
	betterCount := 0
	for _, relay := range s.listLinks(roleOtherRelay) {
		if IsRelay(relay.NodeStatus) && relay.IsLive() && (s.wasPromotedEarlier(relay) || !s.local.HasInboundLink) {
			betterCount++
		}
	}
	return betterCount >= RelayCount || !s.isFit()
}
