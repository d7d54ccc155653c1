package liveness

import (
	"slices"
	"time"
)

// MaxLag is how far a live replica may be behind the voter at the root of its
// path. It includes the interval between two probes.
const MaxLag = 1300 * time.Millisecond

// maxProofAge is the bound of I9, less an allowance for the rates of clocks and for delivering the notice.
const maxProofAge = 1900 * time.Millisecond

// Failover is an unplanned change of the writer. Reports carry it, because its batch may wait behind a backlog.
type Failover struct {
	// Index is that of the new writer's first batch, or 0 if there was no failover.
	Index  uint64
	Reason string
}

// Report is an upstream's answer to a probe. Probes use a connection of their
// own: a status that queued behind batches would hide the lag that they cause.
type Report struct {
	// CreatedAt is a local elapsed time at or before the report's creation. Its
	// arrival time would not do: a pause or a partition can hold it for any time.
	CreatedAt time.Duration
	HeadIndex uint64
	// Lag is the upstream's own lag, so lag adds up along a path.
	Lag time.Duration
	// ProofAge is at least the time since HeadIndex was the head of the journal.
	// Lag leaves out the usual delay of each hop, and those can add up. This leaves out nothing.
	ProofAge time.Duration
	// StaleReason is empty if the upstream is live.
	StaleReason string
	Failover    Failover
}

// GetVoterLag returns the Lag that a voter reports, given its upper bound on
// how far it is behind the writer. A voter that is current, but in another
// region, already has a bound of voterLagAllowance. With MaxLag that stays under 2 s.
func GetVoterLag(bound time.Duration) time.Duration {
	const voterLagAllowance = 400 * time.Millisecond
	return max(0, bound-voterLagAllowance)
}

// LagMonitor measures how far a replica is behind its upstream, across changes
// of upstream. It compares only local times, and is not safe for concurrent
// use. The zero value is ready to use.
type LagMonitor struct {
	latest Report
	// pending lists the reports whose heads are not applied yet, oldest first.
	pending   []Report
	liveUntil time.Duration
	// provenUntil is maxProofAge after the latest proof.
	provenUntil time.Duration
}

// LagMonitor.pending holds the newest recentHeadCount reports, which cover many times MaxLag, and samples of the earlier ones.
const (
	recentHeadCount = 64
	maxPendingHeads = 2 * recentHeadCount
)

// maxReportAge is the probe interval plus the longest one-way delay: the age that a report reaches in good health.
const maxReportAge = 300 * time.Millisecond

// Lag is the result of a measurement.
type Lag struct {
	// BehindVoters is the age of the oldest reported head that is not applied, plus the upstream's own lag.
	BehindVoters time.Duration
	// The replica has every batch that was saved before the elapsed time ProvenAt.
	ProvenAt time.Duration
	// StaleReason is empty if the replica may call itself live, until the elapsed time LiveUntil.
	StaleReason string
	LiveUntil   time.Duration
	// IsUnanswered is true without a recent report. After a change of the upstream, that can precede LiveUntil.
	IsUnanswered bool
	// Failover is the latest one that the upstream has reported.
	Failover Failover
}

// ObserveReport records the newest report.
func (m *LagMonitor) ObserveReport(report Report) {
	m.latest = report
	if len(m.pending) == maxPendingHeads {
		m.removeSample()
	}
	m.pending = append(m.pending, report)
}

// removeSample keeps the oldest report, which gives the lag, and keeps the samples after it about evenly spaced.
func (m *LagMonitor) removeSample() {
	getGap := func(index int) time.Duration { return m.pending[index+1].CreatedAt - m.pending[index-1].CreatedAt }
	removedIndex := 1
	for index := 2; index < len(m.pending)-recentHeadCount; index++ {
		if getGap(index) < getGap(removedIndex) {
			removedIndex = index
		}
	}
	m.pending = slices.Delete(m.pending, removedIndex, removedIndex+1)
}

// MeasureLag returns the lag of a replica that has applied the batches through appliedIndex.
func (m *LagMonitor) MeasureLag(appliedIndex uint64, now time.Duration) Lag {
	for ; len(m.pending) > 0 && m.pending[0].HeadIndex <= appliedIndex; m.pending = m.pending[1:] {
		// Reaching the head of a stale upstream proves nothing.
		if reached := m.pending[0]; reached.StaleReason == "" {
			m.liveUntil = max(m.liveUntil, reached.CreatedAt-reached.Lag+MaxLag)
			m.provenUntil = max(m.provenUntil, reached.CreatedAt-reached.ProofAge+maxProofAge)
		}
	}
	lag := Lag{ProvenAt: m.provenUntil - maxProofAge, LiveUntil: min(m.liveUntil, m.provenUntil), Failover: m.latest.Failover}
	if m.latest != (Report{}) {
		// Without reports, the upstream's head may have moved on unseen.
		behindUpstream := max(0, now-m.latest.CreatedAt-maxReportAge)
		if len(m.pending) > 0 {
			behindUpstream = max(behindUpstream, now-m.pending[0].CreatedAt)
		}
		lag.BehindVoters = behindUpstream + m.latest.Lag
	}
	switch {
	case m.latest == Report{} || now >= m.latest.CreatedAt+MaxLag:
		lag.StaleReason, lag.IsUnanswered = "no upstream answers", true
	case m.latest.StaleReason != "":
		lag.StaleReason = m.latest.StaleReason
	case now >= lag.LiveUntil:
		lag.StaleReason = behindReason
	}
	return lag
}
