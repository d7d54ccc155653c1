package voter

import "time"

// expiryLimit is the value of the lease clock through which a writer may end granted leases (I15).
//
// A writer notices the loss of its quorum late, and the batches that it seals meanwhile are saved afterwards.
// Only a saved batch therefore proves that a quorum existed after a deadline. If that save ends an
// outage, it counts only after maxSaveInterval, in which the owners of the leases can renew them.
type expiryLimit struct {
	// savedClock is that of the last saved batch, without what it counts of an outage. Until resumeTime, clockBeforeOutage applies.
	savedClock, clockBeforeOutage, resumeTime time.Duration
}

func (l *expiryLimit) recordSave(leaseClock, now time.Duration, endsOutage bool) {
	if endsOutage {
		l.clockBeforeOutage, l.resumeTime = l.savedClock, now+maxSaveInterval
	}
	l.savedClock = max(l.savedClock, leaseClock)
}

func (l *expiryLimit) getLeaseClock(now time.Duration) time.Duration {
	if now < l.resumeTime {
		return l.clockBeforeOutage
	}
	return l.savedClock
}
