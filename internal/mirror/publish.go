package mirror

import (
	"cmp"
	"time"
)

// publishState completes the State from the streams, and hands a copy to the host.
func (m *Machine) publishState(now time.Duration) {
	state := &m.state
	state.leaseEnd = m.orphanedLeaseEnd
	for _, s := range m.streams {
		state.leaseEnd = max(state.leaseEnd, s.leaseEnd)
	}
	if m.options.AllowStale && state.Cursor != 0 {
		state.leaseEnd = noDeadline
	}
	missedReason := m.adoptNotices()
	state.boundsEnd = noDeadline
	for _, bound := range state.bounds {
		state.boundsEnd = min(state.boundsEnd, state.safeTime+bound.maxStaleness)
	}
	reason := state.GetStaleReason(now)
	if countedReason := cmp.Or(reason, missedReason); m.wasLive && countedReason != "" {
		state.StaleCount, state.LastStaleReason = state.StaleCount+1, countedReason
	}
	if reason != "" {
		m.noticeStream = nil // Subscribers have a notice, and a closed stream must not retain its records.
	}
	m.isChanged, m.publishTime, m.wasLive = false, now, reason == ""
	published := new(*state)
	if m.agent != nil && state.refusal == nil && state.Cursor != 0 {
		published.refusal = m.agent.refusal
	}
	m.options.Host.PublishState(published)
}

// countSilence publishes a stale period that time alone has begun, before an input can end it.
func (m *Machine) countSilence(now time.Duration) {
	if m.wasLive && now >= m.state.liveUntil {
		m.publishState(now)
	}
}

// getStateDeadline returns the next time at which the published State changes its answers. Publishing it again then wakes the watches.
func (m *Machine) getStateDeadline() time.Duration {
	next := noDeadline
	for _, deadline := range [...]time.Duration{m.state.liveUntil, m.state.leaseEnd, m.state.boundsEnd} {
		if deadline > m.publishTime {
			next = min(next, deadline)
		}
	}
	return next
}
