package servingstate

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dosmark/tidemark/internal/model/kv"
)

// lifecycle holds the events that a Machine has been told of. It is immutable.
type lifecycle struct {
	stopError         error
	replacementReason string
	// minSafeTime is the earliest safe time, and the earliest start of a barrier, that counts.
	minSafeTime      time.Duration
	hasPassedBarrier bool
	// barrierPassTime is when hasPassedBarrier became true.
	barrierPassTime time.Duration
}

// Machine computes a node's State. It has no goroutine, and is safe for concurrent use.
type Machine struct {
	sources Sources
	// mutex serializes the updates of lifecycle.
	mutex     sync.Mutex
	lifecycle atomic.Pointer[lifecycle]
	// published is nil, or a State that neither a later safe time nor a new certificate would change.
	published atomic.Pointer[State]
}

// NewMachine returns a machine whose State is starting.
func NewMachine(sources Sources) *Machine {
	if sources.Member == nil {
		sources.Member = standaloneMember{}
	}
	if sources.CheckCertificate == nil {
		sources.CheckCertificate = func() error { return nil }
	}
	m := &Machine{sources: sources}
	m.lifecycle.Store(&lifecycle{minSafeTime: NoSafeTime})
	return m
}

// ObserveBarrier records that the store has applied a barrier that was submitted at startTime.
func (m *Machine) ObserveBarrier(startTime time.Duration) {
	if m.HasPassedBarrier() {
		return
	}
	m.updateLifecycle(func(next *lifecycle) {
		if startTime >= next.minSafeTime {
			next.hasPassedBarrier, next.barrierPassTime = true, m.sources.Clock.GetElapsed()
		}
	})
}

// HasPassedBarrier is false while the node must submit a barrier in order to serve.
func (m *Machine) HasPassedBarrier() bool { return m.lifecycle.Load().hasPassedBarrier }

// InvalidateSafeTime discards every earlier barrier and safe time, so that the node starts again.
// It is for a machine whose clock has missed an unknown time, as after the restore of a memory snapshot.
func (m *Machine) InvalidateSafeTime() {
	m.updateLifecycle(func(next *lifecycle) { next.hasPassedBarrier, next.minSafeTime = false, m.sources.Clock.GetElapsed() })
}

// GetSafeTime returns the node's safe time, or NoSafeTime.
func (m *Machine) GetSafeTime() time.Duration {
	memberTime := m.sources.Member.GetSafeTime()
	if memberTime < m.lifecycle.Load().minSafeTime {
		return NoSafeTime
	}
	return memberTime
}

// SetReplaced makes the node refuse for reason, because another cluster has replaced its own. An empty reason ends that.
func (m *Machine) SetReplaced(reason string) {
	m.updateLifecycle(func(next *lifecycle) { next.replacementReason = reason })
}

// Stop makes the node refuse for good.
func (m *Machine) Stop(reason string) {
	m.updateLifecycle(func(next *lifecycle) { next.stopError = fmt.Errorf("%w: it is stopping: %s", ErrUnavailable, reason) })
}

func (m *Machine) updateLifecycle(update func(next *lifecycle)) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	next := *m.lifecycle.Load()
	update(&next)
	m.lifecycle.Store(&next)
}

// GetState returns the current State. On a node that serves every key and is not evicted,
// it usually takes no lock and allocates nothing.
func (m *Machine) GetState() *State {
	// Liveness is read first, so that "live" never describes a head that is older than it.
	liveness, events := m.sources.Liveness.GetState(), m.lifecycle.Load()
	registration, revocation := m.sources.Member.GetRegistration(), m.sources.CheckCertificate()

	state := m.published.Load()
	hasSameInputs := state != nil && state.Liveness == liveness && state.lifecycle == events && state.registration == registration && revocation == nil
	if hasSameInputs && (state.ValidUntil == NoDeadline || m.sources.Clock.GetElapsed() <= state.ValidUntil) {
		return state
	}

	state = &State{Liveness: liveness, lifecycle: events, registration: registration, StalenessBound: registration.StalenessBound, ValidUntil: NoDeadline}
	state.applyLiveness()
	if registration.IsMarkedForEviction || registration.GetShortestBound() != 0 {
		state.applySafeTime(m.sources.Clock.GetElapsed(), m.sources.Member.GetSafeTime())
	}
	state.applyRefusal(revocation)
	if state.Refusal == nil && len(state.ExceededPrefixes) == 0 && state.StaleReason != evictedReason {
		m.published.Store(state)
	}
	return state
}

func (s *State) applyLiveness() {
	s.StaleReason = cmp.Or(s.lifecycle.replacementReason, s.Liveness.Reason)
	s.outageStart = max(s.Liveness.LastLiveTime, s.lifecycle.barrierPassTime)
	if s.IsLive() && !s.lifecycle.hasPassedBarrier {
		s.StaleReason = startingReason
	}
}

// applySafeTime applies the bounds and the eviction, and sets ValidUntil to the first of their deadlines that has not passed.
func (s *State) applySafeTime(now, safeTime time.Duration) {
	if safeTime < s.lifecycle.minSafeTime {
		safeTime = NoSafeTime
	}
	exceedsBound := func(bound time.Duration) bool {
		if safeTime == NoSafeTime || now-safeTime > bound {
			return true
		}
		if deadline := safeTime + bound; deadline >= now { // Otherwise the sum has overflowed.
			s.ValidUntil = min(s.ValidUntil, deadline)
		}
		return false
	}
	s.ExceedsStalenessBound = s.StalenessBound != 0 && exceedsBound(s.StalenessBound)
	for _, bound := range s.registration.PrefixBounds {
		isRepeated := slices.ContainsFunc(s.ExceededPrefixes, func(other kv.Range) bool { return bytes.Equal(other.Key, bound.Prefix) })
		if !isRepeated && exceedsBound(bound.StalenessBound) {
			s.ExceededPrefixes = append(s.ExceededPrefixes, kv.NewPrefixRange(bound.Prefix))
		}
	}
	// No safe time is later than the mark, and the writer ends the eviction only after EvictionTimeout.
	if s.IsLive() && s.registration.IsMarkedForEviction && exceedsBound(EvictionTimeout) {
		s.StaleReason, s.outageStart = evictedReason, safeTime
	}
}

// applyRefusal names the cause that outlasts the others.
func (s *State) applyRefusal(revocation error) {
	switch {
	case s.lifecycle.stopError != nil:
		s.Refusal = s.lifecycle.stopError
	case revocation != nil:
		s.Refusal, s.IsExcluded = fmt.Errorf("%w: %w", ErrUnavailable, revocation), true
	case s.lifecycle.replacementReason != "":
		s.Refusal, s.IsExcluded = fmt.Errorf("%w: %s", ErrUnavailable, s.lifecycle.replacementReason), true
	case !s.lifecycle.hasPassedBarrier:
		s.Refusal = ErrStarting
	case s.ExceedsStalenessBound:
		s.Refusal = ErrStalenessBound
	case s.registration.IsListed:
	case s.registration.WasListed && s.Liveness.Live:
		s.IsAwaitingRegistration = true
	default:
		s.Refusal = ErrUnlisted
	}
}
