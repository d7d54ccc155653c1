package mirroring

import (
	"time"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/internal/model/lease"
	"github.com/dosmark/tidemark/internal/model/servingstate"
	"github.com/dosmark/tidemark/internal/replica/roster"
)

const (
	// maxLiveAge is the bound of I9, less an allowance for the rates of clocks.
	maxLiveAge = 1950 * time.Millisecond
	// maxLiveDuration leaves the mirror of a paused node 400 ms of that bound to tell its subscribers. At the longest round trip, a renewal may be as late.
	maxLiveDuration = 1600 * time.Millisecond
	// A mirror renews renewalAllowance before it would be stale. Only a staleness bound selects less than staleRenewalInterval.
	minRenewalInterval = 100 * time.Millisecond
	maxRenewalInterval = time.Second
	renewalAllowance   = 300 * time.Millisecond
	// staleRenewalInterval keeps the heartbeats at twice their usual rate on a node that is stale, or lags because it is overloaded.
	staleRenewalInterval = maxRenewalInterval / 2
	// A node with minAlignedStreamCount mirrors has their heartbeats arrive at multiples of heartbeatAlignment, so that one wakeup serves many.
	minAlignedStreamCount, heartbeatAlignment = 1000, 25 * time.Millisecond
	// leaseDriftDivisor allows for a mirror's clock that is 1% slow, beside a node's that is 1% fast.
	leaseDriftDivisor = 48
	// ttlDriftDivisor covers the rates that api.Renewal names for both bounds of the TTL clock.
	ttlDriftDivisor = 500
)

// heartbeat is the latest one of a mirror. The mirror read mirrorTime before receiveTime, so a deadline counted from it is never late.
type heartbeat struct {
	mirrorTime  uint64
	receiveTime time.Duration
	// owesResponse is true until any response follows, and owesRenewal until a renewal at the current step does.
	owesResponse, owesRenewal bool
}

// grantRenewal returns the renewal for a commit at end. The first lease follows in a later renewal, once its round is saved.
func (s *Subscription) grantRenewal(end *step, now time.Duration) *api.Renewal {
	isCurrent := end == s.hub.current
	s.heartbeat.owesRenewal = !isCurrent
	renewal := &api.Renewal{HeartbeatTime: s.heartbeat.mirrorTime, RenewAfterMs: countMilliseconds(staleRenewalInterval)}
	s.setTTLClock(renewal, end, now)
	if end.safeTime == servingstate.NoSafeTime {
		return renewal
	}
	age := (max(s.heartbeat.receiveTime-end.safeTime, 0) + time.Millisecond - 1).Truncate(time.Millisecond)
	renewal.SafeTimeAgeMs = new(uint64(age.Milliseconds()))
	renewal.LiveMs = countMilliseconds(min(maxLiveAge-age, maxLiveDuration))
	if end.serving.IsLive() {
		renewal.RenewAfterMs = countMilliseconds(s.getRenewalInterval(end, age))
	}
	if !s.takesLease || !s.isSending() || age >= roster.MaxLeaseDuration {
		return renewal
	}
	if s.renewalTime = now; s.round == 0 && isCurrent {
		s.joinRound(now)
	}
	if s.round != 0 && s.round <= end.round {
		renewal.LeaseMs = countMilliseconds(roster.MaxLeaseDuration - age)
	}
	return renewal
}

func countMilliseconds(duration time.Duration) uint32 { return uint32(max(duration, 0).Milliseconds()) }

func (s *Subscription) getRenewalInterval(end *step, age time.Duration) time.Duration {
	interval := min(max(maxLiveAge-age-renewalAllowance, staleRenewalInterval), maxRenewalInterval)
	for _, bound := range s.selectBounds(end).Bounds {
		interval = min(interval, (time.Duration(bound.MaxStalenessMs)*time.Millisecond-age)/2)
	}
	if s.hub.stats.StreamCount >= minAlignedStreamCount {
		interval -= (s.heartbeat.receiveTime + interval) % heartbeatAlignment
	}
	return max(interval, minRenewalInterval)
}

// setTTLClock moves the lower bound of end to now, which precedes the mirror's receipt, and the upper one to the receipt of the heartbeat.
func (s *Subscription) setTTLClock(renewal *api.Renewal, end *step, now time.Duration) {
	clock, age := end.ttlClock, now-end.readTime
	renewal.MinTtlClockMs = uint64(clock.Time + lease.RoundDown(age-age/ttlDriftDivisor))
	if !clock.IsLowerBound {
		offset := s.heartbeat.receiveTime - end.readTime
		upper := clock.GetUpperBound() + lease.RoundDown(offset+offset.Abs()/ttlDriftDivisor) + 1
		renewal.MaxTtlClockMs = new(uint64(max(upper, 0)))
	}
}

func (s *Subscription) selectBounds(end *step) *api.StalenessBounds {
	selected := new(api.StalenessBounds)
	if end.bounds.MaxStaleness != 0 {
		selected.Bounds = append(selected.Bounds, &api.StalenessBound{MaxStalenessMs: uint64(end.bounds.MaxStaleness.Milliseconds())})
	}
	for _, bound := range end.bounds.PrefixBounds {
		if s.overlapsPrefix(string(bound.Prefix)) {
			selected.Bounds = append(selected.Bounds, &api.StalenessBound{Prefix: bound.Prefix, MaxStalenessMs: uint64(time.Duration(bound.MaxStalenessNanos).Milliseconds())})
		}
	}
	return selected
}
