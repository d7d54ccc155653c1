package sequencer

import (
	"math"
	"time"

	"github.com/dosmark/tidemark/internal/model/lease"
)

// RecordStall keeps elapsed, a part of the last AdvanceTime in which no renewal could be saved, from counting
// for granted leases (I15).
func (s *Sequencer) RecordStall(elapsed time.Duration) {
	if len(s.leases.deadlines) > 0 {
		s.leases.stalledTime += elapsed
	}
}

// readLeaseClock is lease.ReadLeaseClock with the stalls since the last batch.
func (s *Sequencer) readLeaseClock() time.Duration {
	return s.builder.GetCluster().Uptime - s.leases.stalledTime
}

func (s *Sequencer) updateStalledTimeRow() {
	if s.leases.stalledTime != lease.GetStalledTime(s.builder.GetCluster().State) {
		s.builder.ChangeState(lease.EncodeStalledTime(s.leases.stalledTime))
	}
}

// LimitExpiry keeps ExpireLeases from ending a granted lease whose deadline is after leaseClock. A new Sequencer has no limit.
func (s *Sequencer) LimitExpiry(leaseClock time.Duration) {
	s.leases.expiryLimit = lease.RoundDown(leaseClock)
}

func (s *Sequencer) getLastDueDeadline() lease.Milliseconds {
	return min(lease.RoundDown(s.readLeaseClock()), s.leases.expiryLimit)
}

// GetNextDeadlineDelay returns the time until the first deadline of a granted lease that no sealed batch has reached.
func (s *Sequencer) GetNextDeadlineDelay() (delay lease.Milliseconds, exists bool) {
	s.leases.byDeadline.Ascend(leaseTimer{s.leases.sealedClock + 1, math.MinInt64}, func(next leaseTimer) bool {
		delay, exists = max(0, next.deadline-lease.RoundDown(s.readLeaseClock())), true
		return false
	})
	return delay, exists
}
