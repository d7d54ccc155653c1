package opa

import "time"

// surplusShift is the position of the surplus in an encoded opaCount. Nodes store that number without interpreting it.
const surplusShift = 16

// opaCount is what a process saves for its successor, before it gives a bundle to an OPA that has no valid one.
type opaCount struct {
	// expected OPAs must run at once, without a time limit.
	expected int
	// holders is at least expected, and at least the number of OPAs that may have a valid bundle.
	// The successor acknowledges nothing until that many have returned, or their bundles have expired.
	holders int
}

// encodeCount returns expected if there is no surplus, which is the number that agents of 0.4.0 save.
func (c opaCount) encodeCount() int {
	return c.expected | min(c.holders-c.expected, maxConsumerCount)<<surplusShift
}

func decodeCount(encoded int) opaCount {
	expected := encoded & (1<<surplusShift - 1)
	return opaCount{expected, expected + encoded>>surplusShift}
}

// GetExpectedCount returns the number of OPAs that run at once, from the ConsumerCount of Server.TakeActivation.
func GetExpectedCount(consumerCount int) int { return decodeCount(consumerCount).expected }

func (c opaCount) mergeCount(other opaCount) opaCount {
	return opaCount{max(c.expected, other.expected), max(c.holders, other.holders)}
}

func (c opaCount) coversCount(other opaCount) bool { return c.mergeCount(other) == c }

// getRequiredCount returns what the successor would need if this process ended at now.
func (s *consumerSet) getRequiredCount(now time.Time) opaCount {
	holders := s.countMatching(func(c *consumer) bool {
		return !c.isAnonymous && (c.connectionID != 0 || !now.After(c.validUntil) && (!c.isEstablished || s.needsExpiry()))
	})
	if s.needsExpiry() && !now.After(s.inheritedValidUntil) {
		holders += s.absentCount
	}
	expected := s.countConsumers()
	return opaCount{expected, min(max(expected, holders), expected+maxConsumerCount)}
}

// getCountToSave adds the journal's OPAs to getRequiredCount. While their number is unknown, it makes the successor wait for the expiry.
func (m *machine) getCountToSave(now time.Time) opaCount {
	required := m.getRequiredCount(now)
	if !m.hasJournalCount && required.holders > 0 && m.needsExpiry() && !now.After(m.inheritedValidUntil) {
		required.holders = required.expected + maxConsumerCount
	}
	return required
}

// isInJournal reports whether the journal covers required, whether or not it has saved the latest report.
func (m *machine) isInJournal(required opaCount) bool {
	return m.registeredCount.coversCount(required) && m.reportedCount.coversCount(required)
}

// mayServeNewOPA reports whether the successor would wait for each OPA of this process.
func (m *machine) mayServeNewOPA(now time.Time) bool {
	required := m.getCountToSave(now)
	return m.isInJournal(required) || m.allowStale && (!m.hasLocalCount || m.localCount.coversCount(required))
}

func (o Options) isLocalCountLost() bool { return o.IsLocalCountLost != nil && o.IsLocalCountLost() }

// saveLocalCount keeps the required count on the local disk for as long as the journal lacks it.
func (m *machine) saveLocalCount(options Options, now time.Time) (isChanged bool) {
	required := m.getCountToSave(now)
	if m.isInJournal(required) || !m.allowStale && m.localCount == (opaCount{}) {
		required = opaCount{}
	}
	isLost := options.isLocalCountLost()
	if isLost {
		m.localCount = opaCount{}
	}
	// A lost count is replaced by 0 only once this process knows whether it must wait for the expiry.
	if !m.hasLocalCount || required == m.localCount && (!isLost || !m.hasJournalCount) {
		return false
	}
	if options.SaveLocalCount(required.encodeCount()) != nil { // The file has either count.
		m.localCount = opaCount{min(m.localCount.expected, required.expected), min(m.localCount.holders, required.holders)}
		return false
	}
	m.localCount = required
	return true
}

// updateReportedCount keeps at most one change in flight, so that the journal has either registeredCount or reportedCount.
func (m *machine) updateReportedCount(now time.Time) {
	if !m.hasJournalCount {
		expected := m.countConsumers() // A surplus in maxReportedCount would hide the counts of other processes.
		m.reportedCount = opaCount{expected, expected}
	} else if m.reportedCount == m.registeredCount {
		m.reportedCount = m.getRequiredCount(now)
	}
	m.maxReportedCount = m.maxReportedCount.mergeCount(m.reportedCount)
}
