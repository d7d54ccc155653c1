package tree

import "time"

const (
	// A backlog is stagnant if it has not shrunk by 1/minProgressDivisor for stagnationTimeout.
	stagnationTimeout  = 500 * time.Millisecond
	minProgressDivisor = 20
)

// backlogMeter compares a push subscription with the heads that its source reports.
type backlogMeter struct {
	// length is the number of batches that the subscription lacked at the latest report.
	length uint64
	// peakLength is the greatest length since progressAt, when the backlog last shrank or was absent.
	peakLength uint64
	progressAt time.Duration
}

// observeTick takes whether the subscription lacks a head that was reported before the previous tick.
func (m *backlogMeter) observeTick(isLate bool, now time.Duration) {
	m.peakLength = max(m.peakLength, m.length)
	if !isLate || m.length < m.peakLength-m.peakLength/minProgressDivisor {
		m.peakLength, m.progressAt = m.length, now
	}
}

func (m *backlogMeter) isStagnant(now time.Duration) bool {
	return now-m.progressAt > stagnationTimeout
}
