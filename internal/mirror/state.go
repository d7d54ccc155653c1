package mirror

import (
	"errors"
	"fmt"
	"math"
	"strings"
	"time"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/internal/mirror/recordset"
	"github.com/dosmark/tidemark/internal/model/servingstate"
)

const (
	// never is before every time, and noDeadline after every time.
	never      = servingstate.NoSafeTime
	noDeadline = servingstate.NoDeadline

	silenceReason = "no node has shown in time that this mirror is current"
)

// State is what a mirror may answer, as a function of the time. It is immutable.
type State struct {
	// Records is the saved state of the prefixes at the batch with Index and Cursor. Cursor is 0 before the first commit.
	Records       recordset.Set
	ClusterID     string
	Index, Cursor uint64
	// StaleCount and LastStaleReason are as in servingstate.Liveness.
	StaleCount      uint64
	LastStaleReason string

	prefixes *prefixSet
	// refusal, if not nil, fails every read.
	refusal error
	// Reads fail with leaseError from leaseEnd on.
	leaseEnd   time.Duration
	leaseError error
	// Reads are stale if staleReason is set, and otherwise from liveUntil on.
	staleReason string
	liveUntil   time.Duration
	// The mirror has every write that was saved before safeTime. No bound is exceeded before boundsEnd.
	safeTime, boundsEnd time.Duration
	bounds              []stalenessBound
	ttlClock            ttlClock
}

type stalenessBound struct {
	prefix       string
	maxStaleness time.Duration
	err          error
}

func convertBounds(bounds *api.StalenessBounds) (converted []stalenessBound) {
	for _, bound := range bounds.Bounds {
		maxStaleness := convertMilliseconds(bound.MaxStalenessMs)
		err := fmt.Errorf("%w of %v for prefix %q", ErrStalenessBound, maxStaleness, bound.Prefix)
		converted = append(converted, stalenessBound{string(bound.Prefix), maxStaleness, err})
	}
	return converted
}

// convertMilliseconds limits the result to about 73 years, so that sums with times do not overflow.
func convertMilliseconds(milliseconds uint64) time.Duration {
	return time.Duration(min(milliseconds, math.MaxInt64/4/uint64(time.Millisecond))) * time.Millisecond
}

// IsClosed reports whether this is the mirror's last State.
func (s *State) IsClosed() bool { return errors.Is(s.refusal, ErrClosed) }

// GetStaleReason returns "" if the mirror is live at now.
func (s *State) GetStaleReason(now time.Duration) string {
	if s.staleReason == "" && now >= s.liveUntil {
		return silenceReason
	}
	return s.staleReason
}

// GetStaleness returns the age at now of the oldest saved write that the mirror may lack. It is false without a proof.
func (s *State) GetStaleness(now time.Duration) (_ time.Duration, isKnown bool) {
	if s.safeTime == never {
		return 0, false
	}
	return now - s.safeTime, true
}

// GetStalenessBound returns the shortest bound that covers a key of the mirror, or 0.
func (s *State) GetStalenessBound() (shortest time.Duration) {
	for _, bound := range s.bounds {
		if shortest == 0 || bound.maxStaleness < shortest {
			shortest = bound.maxStaleness
		}
	}
	return shortest
}

// GetRefusal returns nil if a read may begin at now. A staleness bound or a TTL can still fail it.
func (s *State) GetRefusal(now time.Duration) error {
	if s.refusal == nil && now >= s.leaseEnd {
		return s.leaseError
	}
	return s.refusal
}

// GetWholeRefusal is GetRefusal for a read of all keys, so it also applies every staleness bound.
func (s *State) GetWholeRefusal(now time.Duration) error {
	const isPrefix = true
	return s.checkRead("", isPrefix, now)
}

// checkRead applies GetRefusal, and the staleness bounds that cover key.
func (s *State) checkRead(key string, isPrefix bool, now time.Duration) error {
	err := s.GetRefusal(now)
	if err != nil || now < s.boundsEnd {
		return err
	}
	for _, bound := range s.bounds {
		isCovered := strings.HasPrefix(key, bound.prefix) || isPrefix && strings.HasPrefix(bound.prefix, key)
		if isCovered && now-s.safeTime >= bound.maxStaleness {
			return bound.err
		}
	}
	return nil
}

// GetRecord returns nil if key is absent at now, and otherwise also the time that remains of its TTL, or 0.
func (s *State) GetRecord(key string, now time.Duration) (_ *recordset.Record, remainingTTL time.Duration, err error) {
	const isPrefix = false
	if err := s.checkRead(key, isPrefix, now); err != nil {
		return nil, 0, err
	}
	record := s.Records.GetRecord(key)
	if record == nil && !s.prefixes.containsKey(key) {
		return nil, 0, fmt.Errorf("key %q is %w", strings.Clone(key), ErrNotMirrored) // The copy lets the caller keep key on its stack.
	}
	return s.applyTTL(record, now)
}

// ScanPrefix calls visit with each record under prefix that exists at now, in key order, until it returns false.
func (s *State) ScanPrefix(prefix string, now time.Duration, visit func(_ *recordset.Record, remainingTTL time.Duration) bool) error {
	return s.ScanRange(prefix, "", now, visit)
}

// ScanRange is ScanPrefix without the keys before startKey.
func (s *State) ScanRange(prefix, startKey string, now time.Duration, visit func(_ *recordset.Record, remainingTTL time.Duration) bool) error {
	if !s.prefixes.containsKey(prefix) {
		return fmt.Errorf("some keys with prefix %q are %w", strings.Clone(prefix), ErrNotMirrored)
	}
	const isPrefix = true
	err := s.checkRead(prefix, isPrefix, now)
	if err != nil {
		return err
	}
	s.Records.ScanRange(prefix, startKey, func(record *recordset.Record) bool {
		var remainingTTL time.Duration
		record, remainingTTL, err = s.applyTTL(record, now)
		return err == nil && (record == nil || visit(record, remainingTTL))
	})
	return err
}

// GetTTL is GetRecord without the lease and the staleness bounds, for a key that the caller has read before.
func (s *State) GetTTL(key string, now time.Duration) (remainingTTL time.Duration, exists bool, _ error) {
	record, remainingTTL, err := s.applyTTL(s.Records.GetRecord(key), now)
	return remainingTTL, record != nil, err
}

// HasExpired reports whether the TTL of record is known to have passed at now.
func (s *State) HasExpired(record *recordset.Record, now time.Duration) bool {
	record, _, err := s.applyTTL(record, now)
	return record == nil && err == nil
}

// CheckExpiry is HasExpired, but fails with ErrTTLUnknown if the TTL may have passed. record may belong to an earlier state of the cluster.
func (s *State) CheckExpiry(record *recordset.Record, now time.Duration) (hasExpired bool, _ error) {
	current, _, err := s.applyTTL(record, now)
	return record != nil && current == nil && err == nil, err
}

// CheckChangedTTLs returns ErrTTLUnknown if a record that previous lacks may or may not exist at now.
func (s *State) CheckChangedTTLs(previous *recordset.Set, now time.Duration) error {
	if lower, upper := s.ttlClock.readBounds(now); upper-lower < maxEarlyExpiryMilliseconds {
		return nil
	}
	for _, record := range s.Records.ListChanges(previous) {
		if _, _, err := s.applyTTL(record, now); err != nil {
			return err
		}
	}
	return nil
}

func (s *State) applyTTL(record *recordset.Record, now time.Duration) (_ *recordset.Record, remainingTTL time.Duration, _ error) {
	if record == nil || record.TTLDeadline == 0 {
		return record, 0, nil
	}
	lower, upper := s.ttlClock.readBounds(now)
	switch {
	case record.TTLDeadline > upper:
		return record, convertMilliseconds(uint64(record.TTLDeadline - upper)), nil
	case record.TTLDeadline <= lower || upper-lower < maxEarlyExpiryMilliseconds:
		return nil, 0, nil
	default:
		return nil, 0, ErrTTLUnknown
	}
}
