package tree

import (
	"math/bits"
	"time"
)

// Where bandwidth is short, a pull or a move takes more of it and makes other replicas late. So the cheapest reaction
// comes first: a replica with a backlog keeps only one stream, then its parent lowers its childLimit, and only then
// does the replica move by itself. None of this applies to a parent that has stopped. See journal/tree-congestion.md.
const (
	// basePullDelay is how long a replica must be without a backlog before it pulls again.
	basePullDelay = 500 * time.Millisecond
	// baseMoveDelay is the mean time for which a replica tolerates a parent that delivers late.
	baseMoveDelay = 2 * time.Second
	// Each suspension of pulls and each move from a late parent adds a backoff level, which doubles both delays.
	maxBackoffLevel = 4
	maxMoveDelay    = 8 * time.Second
	// backoffLifetime is the time without either after which the level falls by one.
	backoffLifetime = 30 * time.Second
	// minBusyTickCount of the last eight ticks identify the replica's own store as the cause of a backlog.
	minBusyTickCount = 6
)

// congestionState is the reaction of a replica that is not a relay to a lack of bandwidth.
type congestionState struct {
	// pullsResumeAt is in the future while the replica subscribes only to its parent.
	pullsResumeAt time.Duration
	// moveAt is 0 unless the parent delivers late.
	moveAt time.Duration
	// hasStagnantBacklog is peerpb.AttachRequest.HasStagnantBacklog.
	hasStagnantBacklog bool
	// busyTicks has a bit for each tick, which is LocalState.IsBusy.
	busyTicks        uint8
	backoffLevel     int
	backoffChangedAt time.Duration
}

func (c *congestionState) changeBackoffLevel(change int, now time.Duration) {
	c.backoffLevel, c.backoffChangedAt = min(max(c.backoffLevel+change, 0), maxBackoffLevel), now
}

// isParentDelivering reports whether the replica has a parent in its region from which batches arrive.
func (s *Selector) isParentDelivering() bool {
	l := s.primary
	return l != nil && l.role == roleParent && l.mode == ModePush && s.local.Now-l.receivedAt <= lateParentTimeout
}

// sampleCongestion runs at each tick.
func (s *Selector) sampleCongestion() {
	c, now, parent := &s.congestion, s.local.Now, s.primary
	if now-c.backoffChangedAt > backoffLifetime {
		c.changeBackoffLevel(-1, now)
	}
	c.busyTicks <<= 1
	if s.local.IsBusy {
		c.busyTicks |= 1
	}
	var neighborIndex uint64
	isPulling := false
	for _, l := range s.links {
		l.heads.addSample(l.GetHead().GetIndex())
		neighborIndex = max(neighborIndex, l.heads.recentIndex)
		isPulling = isPulling || l.role == roleBackup && l.receivedIndex > 0 && now-l.receivedAt <= TickInterval
	}
	if !s.isParentDelivering() {
		c.hasStagnantBacklog, c.moveAt = false, 0
		return
	}
	if s.local.AppliedIndex < neighborIndex {
		s.suspendPulls()
	}
	parent.backlog.observeTick(parent.getPosition() < parent.heads.recentIndex, now)
	c.hasStagnantBacklog = parent.backlog.isStagnant(now) && bits.OnesCount8(c.busyTicks) < minBusyTickCount
	isBehindBackup := isPulling || parent.getPosition() < s.applied.recentIndex
	if !isBehindBackup && !c.hasStagnantBacklog && parent.IsLive() {
		c.moveAt = 0
	} else if c.moveAt == 0 {
		c.moveAt = s.getDeadline(min(baseMoveDelay<<c.backoffLevel, maxMoveDelay))
	}
}

// suspendPulls follows a backlog that the pulls have not prevented. A second stream only halves the share of the first then.
func (s *Selector) suspendPulls() {
	c, now := &s.congestion, s.local.Now
	if now >= c.pullsResumeAt && s.health.hasCaughtUp {
		c.changeBackoffLevel(1, now)
	}
	c.pullsResumeAt = now + basePullDelay<<c.backoffLevel
}

func (s *Selector) arePullsSuspended() bool {
	return s.local.Now < s.congestion.pullsResumeAt && s.isParentDelivering()
}

// isParentSlow reports whether the replica should leave its parent for a live one.
func (s *Selector) isParentSlow() bool {
	now, parent := s.local.Now, s.primary
	if s.isParentDelivering() {
		return s.congestion.moveAt != 0 && now >= s.congestion.moveAt
	}
	return now-parent.currentAt > lateParentTimeout || !parent.IsLive() && now-parent.liveAt > staleLinkTimeout
}

// mayRebalance reports whether the replica may search for a shallower parent, once that is due.
// During a backoff only a deep replica does, because a free position may be one that a late replica has left.
func (s *Selector) mayRebalance() bool {
	return s.isFit() && (s.congestion.backoffLevel == 0 || len(s.primary.Path) > deepPathLength)
}

// recordMove runs when the replica has a new upstream.
func (s *Selector) recordMove(reason moveReason) {
	c := &s.congestion
	if reason == reasonSlowParent && c.moveAt != 0 {
		c.changeBackoffLevel(1, s.local.Now)
	}
	c.hasStagnantBacklog, c.moveAt = false, 0
}
