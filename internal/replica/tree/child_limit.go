package tree

import "time"

const (
	// minStagnantChildCount keeps one slow child from lowering the limit for the others (I11).
	minStagnantChildCount = 2
	// childLimitInterval lets the remaining children report the effect of a lower limit.
	childLimitInterval = time.Second
	// childLimitLifetime is the mean time after which a lowered limit rises by one. Each rise may delay the children again.
	childLimitLifetime = 4 * time.Minute
)

// childLimit is the number of children for which a replica has the bandwidth. The newest children beyond it move away.
type childLimit struct {
	// count is peerpb.NodeStatus.ChildLimit.
	count              int
	checkedAt, risesAt time.Duration
}

// updateChildLimit runs at each tick. A replica that is late itself sends a backlog, which says nothing about its bandwidth.
func (s *Selector) updateChildLimit() {
	limit, now := &s.childLimit, s.local.Now
	switch {
	case s.local.StagnantChildCount >= minStagnantChildCount && s.isFit() && now-limit.checkedAt > childLimitInterval:
		limit.checkedAt = now
		if isExcessGone := limit.count == 0 || s.local.ChildCount <= limit.count; isExcessGone {
			limit.count, limit.risesAt = s.local.ChildCount-1, s.getDeadline(childLimitLifetime)
		}
	case limit.count > 0 && now >= limit.risesAt:
		limit.count, limit.risesAt = limit.count+1, s.getDeadline(childLimitLifetime)
		if limit.count == MaxChildren {
			limit.count = 0
		}
	}
}
