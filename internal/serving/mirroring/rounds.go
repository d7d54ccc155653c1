package mirroring

import (
	"slices"
	"time"

	"github.com/dosmark/tidemark/internal/replica/roster"
)

// A process that is restored with its memory may have renewed the lease of any mirror that is in a round, for any time.
// So the hub counts a mirror from before its round is written, until a whole lease after it has left. See roster.Lessor.
const (
	// roundTimeout takes a mirror out of its round if it has needed no renewal, as when it is paused. It is twice maxRenewalInterval.
	roundTimeout = 2 * maxRenewalInterval
	// maxCountedDuration is the longest lease on the node's clock.
	maxCountedDuration = roster.MaxLeaseDuration + roster.MaxLeaseDuration/leaseDriftDivisor
)

// roundTracker numbers the rounds of leases, from 1.
type roundTracker struct {
	// requestedRound is the latest that was passed to the Lessor. isDue is true if a mirror has joined the next one.
	requestedRound uint64
	isDue          bool
	// waiting holds the subscriptions that have joined a round which no step has had yet.
	waiting []*Subscription
}

// takeRequestedRound closes the next round if a mirror has joined it.
func (t *roundTracker) takeRequestedRound() uint64 {
	if t.isDue {
		t.requestedRound, t.isDue = t.requestedRound+1, false
	}
	return t.requestedRound
}

// wakeSubscriptions gives a renewal to the mirrors whose round is at most savedRound.
func (t *roundTracker) wakeSubscriptions(savedRound uint64) {
	t.waiting = slices.DeleteFunc(t.waiting, func(s *Subscription) bool {
		if s.round != 0 && s.round <= savedRound {
			s.heartbeat.owesRenewal = true
			s.wake()
		}
		return s.round <= savedRound
	})
}

// hasLease reports whether the mirror may have a lease, also one that the process has forgotten.
func (s *Subscription) hasLease(now time.Duration) bool { return s.round != 0 || now < s.leaseEndTime }

// joinRound requires a commit at the current step.
func (s *Subscription) joinRound(now time.Duration) {
	current, rounds := s.hub.current, &s.hub.rounds
	if !s.hasLease(now) {
		s.recordApplied(current.getPosition()) // No read under a later lease precedes this commit.
	}
	s.round, rounds.isDue = rounds.requestedRound+1, true
	if s.round > current.round {
		rounds.waiting = append(rounds.waiting, s)
		s.hub.options.Notify()
	}
}

// leaveRound ends the renewals until the next joinRound.
func (s *Subscription) leaveRound(now time.Duration) {
	if s.round != 0 {
		s.round, s.leaseEndTime = 0, now+maxCountedDuration
	}
}
