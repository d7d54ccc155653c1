package service

import (
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/model/lease"
	"github.com/dosmark/tidemark/internal/model/servingstate"
	"github.com/dosmark/tidemark/internal/store"
)

// A view leaves out each key whose TTL has passed, whether or not its delete has arrived (I15).

// ErrTTLUndecided refuses a read of a key that may or may not have expired. Either answer could be wrong.
var ErrTTLUndecided = errors.New("the read covers a key with a TTL")

// readTime is the TTL clock of one read. All steps of the read use the same value, and one that meets no TTL never computes it.
type readTime struct {
	once      sync.Once
	timestamp lease.TTLTimestamp
	downtime  lease.Downtime
	// isAfterCommit is true if head has a batch that was sealed during the call. Its
	// clock is then exact, and agrees with the writer's. Otherwise the node estimates.
	isAfterCommit bool
	head          *store.Head
	// provenAt is the proof that observeSafeHead returned with head. It is unused if isAfterCommit.
	provenAt time.Duration
}

// observeSafeHead is observeHead with the node's latest proof, which the TTL clock may not have sampled yet.
// The order of the loads matters: provenAt must not be older than the header's liveness, nor head older than provenAt.
func (s *Service) observeSafeHead(state *servingstate.State) (header Header, head *store.Head, provenAt time.Duration) {
	provenAt = s.options.Liveness.GetSafeTime()
	header, head = s.observeHead(state)
	return header, head, provenAt
}

// GetTTLClock returns the time that decides which keys the view leaves out.
func (v View) GetTTLClock() lease.TTLTimestamp {
	t, options := &v.state.time, &v.service.options
	t.once.Do(func() {
		t.downtime = lease.GetDowntime(t.head.State)
		if t.isAfterCommit {
			t.timestamp = lease.ReadTTLClock(t.head.Cluster)
		} else {
			options.TTLClock.ObserveProof(t.provenAt, t.head)
			t.timestamp = options.TTLClock.EstimateBounds(options.Clock.GetElapsed(), t.head)
		}
	})
	if v.showsUndecided {
		return lease.TTLTimestamp{Time: t.timestamp.Time}
	}
	if v.cursor < t.downtime.UnmeasuredCursor {
		return lease.TTLTimestamp{Time: max(t.timestamp.Time-t.downtime.AssumedTotal, 0), IsLowerBound: true}
	}
	return t.timestamp
}

// IncludeUndecided returns a view that shows the keys for which v fails with ErrTTLUndecided.
func (v View) IncludeUndecided() View {
	v.showsUndecided = true
	return v
}

// IncludeExpired returns a view that shows each key until its delete, and so depends on no clock.
func (v View) IncludeExpired() View {
	v.showsExpired = true
	return v
}

// SetTTLClock makes a new view leave out the same keys as an earlier one, for a response that takes several reads.
func (v View) SetTTLClock(timestamp lease.TTLTimestamp) {
	v.state.time.once.Do(func() { v.state.time.timestamp = timestamp })
}

// isExpired reports whether the view leaves out a record with leaseID. It is inlined, so a key without a lease costs one comparison.
func (v View) isExpired(leaseID int64) (isExpired bool, err error) {
	if leaseID != 0 {
		isExpired, err = v.checkDeadline(leaseID)
	}
	return
}

func (v View) checkDeadline(leaseID int64) (isExpired bool, err error) {
	if !lease.IsTTLDeadline(leaseID) || v.showsExpired {
		return false, nil
	}
	timestamp := v.GetTTLClock()
	if timestamp.IsUndecided(leaseID) {
		return false, v.newUndecidedError()
	}
	return lease.HasExpired(leaseID, timestamp.Time), nil
}

// countUnexpired is Count without the check of permissions.
func (v View) countUnexpired(keys kv.Range) (int, error) {
	saved := v.service.options.Store
	if keys.IsSingleKey() {
		metadata, err := saved.GetMetadata(keys.Key, v.cursor)
		if !metadata.Exists() {
			return 0, err
		}
		isExpired, err := v.isExpired(metadata.Lease)
		if isExpired {
			return 0, nil
		}
		return 1, err
	}
	timestamp := v.GetTTLClock()
	count, err := saved.CountUnexpired(keys, v.cursor, timestamp.Time)
	if err != nil || timestamp.GetUpperBound() == timestamp.Time {
		return int(count), err
	}
	minCount, err := saved.CountUnexpired(keys, v.cursor, timestamp.GetUpperBound())
	if err == nil && minCount != count {
		err = v.newUndecidedError()
	}
	return int(count), err
}

func (v View) newUndecidedError() error {
	if lease.GetDowntime(v.service.options.Store.GetHead().State).HasGap {
		return fmt.Errorf("%w, and %s", ErrTTLUndecided, lease.GapDescription)
	}
	if cursor := v.state.time.downtime.UnmeasuredCursor; v.cursor < cursor {
		return fmt.Errorf("%w, and no clock has measured the outage at cursor %d; read that cursor or a later one", ErrTTLUndecided, cursor)
	}
	return fmt.Errorf("%w, and this node cannot tell how much time has passed until it hears from a writer", ErrTTLUndecided)
}

// GetRemainingTTL returns the time for which a record of the view with leaseID remains, which is at least 1, or 0 if it has no TTL.
func (v View) GetRemainingTTL(leaseID int64) lease.Milliseconds {
	deadline, hasTTL := lease.DecodeTTLDeadline(leaseID)
	if !hasTTL {
		return 0
	}
	return max(1, deadline-v.GetTTLClock().Time)
}

// GetEvaluatedState returns the view in which the conditions and puts of a transaction have the writer's results. The
// writer first deletes each expired key that they depend on, so after a write, no other key may count as expired.
func (v View) GetEvaluatedState() View {
	v.showsExpired = v.isBeforeWrite
	return v
}
