// Package liveness decides whether a node is live, which means that it is
// applying saved batches and is close to the head of the journal (I9).
// A stale node keeps serving its saved prefix, and says that it is stale.
package liveness

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/servingstate"
	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/platform/syncutil"
)

const (
	// SilenceTimeout is ten heartbeat batches. Silence reaches every level of
	// the relay tree at once, so detection time does not grow with depth.
	SilenceTimeout = time.Second
	// recoveryDelay keeps a node stale after a silence. It keeps the state from
	// flapping while an upstream delivers only now and then.
	recoveryDelay = 200 * time.Millisecond
	checkInterval = 100 * time.Millisecond
	// safeTimeAllowance is the part of a safe time's age that does not count as an outage. With etcd's leader timeout it stays within I9.
	safeTimeAllowance = 200 * time.Millisecond
	// minNoticeTimeout is half of the time between maxProofAge and the bound of I9.
	minNoticeTimeout = 50 * time.Millisecond

	startingReason = "no saved batch has been applied since this node started"
	behindReason   = "behind the head of the journal"
	silenceReason  = "no saved batch for 1s: the writer, its quorum or this node's upstream is unavailable"
)

// State is a node's liveness. It is immutable.
type State = servingstate.Liveness

// Tracker derives a node's State from the batches that it applies and the
// faults that its components report. It is safe for concurrent use, and only
// Run uses real time.
type Tracker struct {
	clock   clock.Clock
	changed syncutil.Signal
	state   atomic.Pointer[State]
	// staleAt is the elapsed time at which a live node becomes stale without news. It is written under mutex.
	staleAt atomic.Int64
	// proofExpiryTime is the elapsed time at which a voter sets a fault without a new proof, or 0 on a replica.
	proofExpiryTime atomic.Int64
	// safeTime is the result of GetSafeTime. It is written before the state that depends on it.
	safeTime atomic.Int64
	// recoveryCursor is the result of GetRecoveryCursor. It is written before the live state.
	recoveryCursor atomic.Uint64

	mutex  sync.Mutex
	faults map[string]string
	// The batches allow the node to be live from recoveredAt until silentAt.
	recoveredAt, silentAt time.Duration
	// lag is the latest measurement of a replica. A voter keeps the initial one, which never expires.
	lag           Lag
	history       applyHistory
	appliedCursor uint64
	// failover is the latest one among the applied batches.
	failover Failover
}

// NewTracker returns a tracker that is stale until it observes a batch.
func NewTracker(clock clock.Clock) *Tracker {
	tracker := &Tracker{clock: clock, faults: map[string]string{}, lag: Lag{LiveUntil: math.MaxInt64}}
	tracker.state.Store(&State{Reason: startingReason})
	return tracker
}

// GetState returns the current state. It takes no lock while the state is unchanged.
func (t *Tracker) GetState() *State {
	// A process that resumes from a pause can serve a read before Run wakes up.
	if t.state.Load().Live && t.clock.GetElapsed() >= time.Duration(t.staleAt.Load()) {
		t.CheckTimeouts()
	}
	return t.state.Load()
}

// GetChangeChannel returns a channel that is closed at the next change of state. Call it before GetState.
func (t *Tracker) GetChangeChannel() <-chan struct{} { return t.changed.GetChannel() }

// ObserveBatch must be called for each batch, right after the store has applied it.
func (t *Tracker) ObserveBatch(applied batch.Batch) {
	membership := applied.GetMembership()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now := t.clock.GetElapsed()
	t.publishState(t.findStaleReason(now)) // After a pause, the outage began before this batch.
	if membership != nil && membership.EpochCause != nil && !membership.EpochCause.Planned {
		t.failover = Failover{Index: applied.GetIndex(), Reason: "the writer failed: " + membership.EpochCause.Reason}
		t.publishState(t.failover.Reason)
	}
	if !t.history.isEmpty() && now >= t.silentAt {
		t.recoveredAt = now + recoveryDelay
	}
	t.history.recordIndex(applied.GetIndex(), now)
	t.silentAt, t.appliedCursor = now+SilenceTimeout, applied.GetPosition().Cursor
	t.publishState(t.findStaleReason(now))
}

// ObserveLag records a replica's latest measurement.
func (t *Tracker) ObserveLag(lag Lag) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.lag = lag
	t.ObserveSafeTime(lag.ProvenAt)
	t.publishState(t.findStaleReason(t.clock.GetElapsed()))
}

// ObserveSafeTime records that the store has every batch that was saved before the elapsed time provenAt.
func (t *Tracker) ObserveSafeTime(provenAt time.Duration) { t.safeTime.Store(int64(provenAt)) }

// GetSafeTime returns the latest provenAt, which is not positive without a proof. It takes no lock.
func (t *Tracker) GetSafeTime() time.Duration { return time.Duration(t.safeTime.Load()) }

// ObserveProofLifetime records for how long a voter's proof of being current remains valid. Only GetLiveDuration uses it.
func (t *Tracker) ObserveProofLifetime(lifetime time.Duration) {
	t.proofExpiryTime.Store(int64(t.clock.GetElapsed() + lifetime))
}

// GetLiveDuration returns the time after which a live node becomes stale without news.
func (t *Tracker) GetLiveDuration() time.Duration {
	staleTime := min(t.staleAt.Load(), cmp.Or(t.proofExpiryTime.Load(), math.MaxInt64))
	return max(time.Duration(staleTime)-t.clock.GetElapsed(), 0)
}

// GetRecoveryCursor returns the cursor at which the node last became live. An earlier state may have any age, however recently it was applied.
func (t *Tracker) GetRecoveryCursor() uint64 { return t.recoveryCursor.Load() }

// GetNoticeTimeout returns the time after which the watcher of a live node must take silence for staleness
// to keep the bound of I9, since a paused node sends no notice. It returns 0 without a proof.
func (t *Tracker) GetNoticeTimeout() time.Duration {
	provenAt := t.GetSafeTime()
	if provenAt <= 0 {
		return 0
	}
	return max(provenAt+maxProofAge-t.clock.GetElapsed(), 0) + minNoticeTimeout
}

// SetFault makes the node stale for reason until ClearFault is called with the same source.
func (t *Tracker) SetFault(source, reason string) { t.SetFaultWithAge(source, reason, 0) }

// SetFaultWithAge is SetFault for a fault that began age ago. If it makes the node stale, later batches do not shorten the outage.
func (t *Tracker) SetFaultWithAge(source, reason string, age time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now := t.clock.GetElapsed()
	t.faults[source] = reason
	t.publishStateSince(t.findStaleReason(now), now-age)
}

// ClearFault withdraws the fault of source, if there is one.
func (t *Tracker) ClearFault(source string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	delete(t.faults, source)
	t.publishState(t.findStaleReason(t.clock.GetElapsed()))
}

// CheckTimeouts applies the passage of time to the state.
func (t *Tracker) CheckTimeouts() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.publishState(t.findStaleReason(t.clock.GetElapsed()))
}

// Run calls CheckTimeouts periodically, and when a timeout is due, until ctx ends.
func (t *Tracker) Run(ctx context.Context) {
	for clock.Sleep(ctx, min(t.getCheckDelay(), clock.GetTickDelay(checkInterval))) {
		t.CheckTimeouts()
	}
}

func (t *Tracker) getCheckDelay() time.Duration {
	if !t.state.Load().Live {
		return checkInterval
	}
	return min(checkInterval, time.Duration(t.staleAt.Load())-t.clock.GetElapsed())
}

// GetFailover returns the latest failover among the applied batches.
func (t *Tracker) GetFailover() Failover {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.failover
}

// GetApplyTime returns the elapsed time at which the batch at index was
// observed. It returns false unless that is one of the recent batches.
func (t *Tracker) GetApplyTime(index uint64) (time.Duration, bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.history.getTime(index)
}

// findStaleReason returns "" if the node is live. A fault takes precedence because it names the cause.
func (t *Tracker) findStaleReason(now time.Duration) string {
	switch {
	case len(t.faults) > 0:
		return t.faults[slices.Min(slices.Collect(maps.Keys(t.faults)))]
	case t.lag.StaleReason != "":
		return t.lag.StaleReason
	case t.history.isEmpty():
		return startingReason
	case now >= t.silentAt || now < t.recoveredAt:
		return silenceReason
	case t.history.lastIndex < t.lag.Failover.Index:
		return t.lag.Failover.Reason
	case now >= t.lag.LiveUntil:
		return behindReason
	}
	return ""
}

func (t *Tracker) publishState(reason string) { t.publishStateSince(reason, math.MaxInt64) }

// publishStateSince dates a new outage no later than faultTime.
func (t *Tracker) publishStateSince(reason string, faultTime time.Duration) {
	t.staleAt.Store(int64(min(t.silentAt, t.lag.LiveUntil)))
	previous := t.state.Load()
	if reason == previous.Reason {
		return
	}
	next := *previous
	next.Live, next.Reason = reason == "", reason
	if next.Live {
		t.recoveryCursor.Store(t.appliedCursor)
	}
	if previous.Live {
		next.StaleCount++
		next.LastStaleReason, next.LastLiveTime = reason, min(t.silentAt-SilenceTimeout, faultTime)
		if t.lag.IsUnanswered || t.clock.GetElapsed() >= t.lag.LiveUntil { // Batches that arrive without a proof may be old.
			next.LastLiveTime = min(next.LastLiveTime, t.lag.LiveUntil-MaxLag+checkInterval)
		} else if t.lag.StaleReason != "" { // The upstream is stale, and its outage began before it said so.
			next.LastLiveTime = min(next.LastLiveTime, t.lag.ProvenAt+safeTimeAllowance)
		}
	}
	t.state.Store(&next)
	t.changed.Broadcast()
}
