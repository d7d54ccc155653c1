package sequencer

import (
	"errors"
	"time"

	"github.com/dosmark/tidemark/internal/model/lease"
)

// The downtime keeps the TTL clock from running slower than real time, which ttlclock.Estimator relies on (I15).

var errTTLsSuspended = errors.New(lease.GapDescription)

// ResumeTTLClock accounts for the time without a writer, given the result of ttlclock.Estimator.Estimate. It must precede every other call.
func (s *Sequencer) ResumeTTLClock(estimate lease.TTLTimestamp) {
	next := s.downtime
	next.Total += max(0, estimate.Time+1-s.readTTLClock().Time) // The estimate was rounded down.
	next.HasGap = estimate.IsLowerBound && s.state.saved.HasKeyWithTTL()
	if estimate.IsLowerBound && !next.HasGap {
		next = next.DiscardGap(s.builder.GetCursor())
	}
	s.setDowntime(next)
}

// RecordEchoes stores the reports that preceded ResumeTTLClock, which it must follow at once.
func (s *Sequencer) RecordEchoes(echoes []lease.Echo) {
	s.builder.ChangeState(lease.EncodeEchoes(s.builder.GetCluster().Uptime, echoes))
}

// SkipTime adds monotonic time in which the writer did not work. It counts for TTLs, but not for granted leases.
func (s *Sequencer) SkipTime(elapsed time.Duration) {
	if elapsed > 0 {
		next := s.downtime
		next.Total += lease.RoundUp(elapsed)
		s.setDowntime(next)
	}
}

// closeUnusedGap need not consider pending writes, because none of them gives a key a TTL during a gap.
func (s *Sequencer) closeUnusedGap() {
	if s.downtime.HasGap && !s.state.saved.HasKeyWithTTL() {
		s.setDowntime(s.downtime.DiscardGap(s.builder.GetCursor()))
	}
}

func (s *Sequencer) setDowntime(next lease.Downtime) {
	next.Epoch = s.epoch
	if next != s.downtime {
		s.downtime = next
		s.builder.ChangeState(next.EncodeRow())
	}
}

func (s *Sequencer) readTTLClock() lease.TTLTimestamp {
	return s.downtime.ReadClock(s.builder.GetCluster().Uptime)
}
