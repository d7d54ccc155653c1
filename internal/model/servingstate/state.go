// Package servingstate decides whether a node may answer, and with which stale mark (I17).
// Machine makes that decision without I/O. An API only translates its State.
//
// Every time in this package is an elapsed time of the node's own clock. A safe time is one
// such that the node has every batch that was saved before it.
package servingstate

import (
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/dosmark/tidemark/internal/model/kv"
)

const (
	startingReason = "this node has not passed a read barrier since it started"
	evictedReason  = "confirmations no longer wait for this node, because it was silent and has not registered again"
)

// NoDeadline is the ValidUntil of a State that the passage of time does not change.
const NoDeadline time.Duration = math.MaxInt64

var (
	// ErrUnavailable is wrapped by every refusal. Another node may be able to answer.
	ErrUnavailable = errors.New("node is unavailable")
	// ErrStarting means that the node has only its own disk as evidence of its data.
	ErrStarting = fmt.Errorf("%w: %s", ErrUnavailable, startingReason)
	// ErrUnlisted means that no confirmation would account for a read on this node (I13).
	ErrUnlisted = fmt.Errorf("%w: it is not in the fleet's roster yet", ErrUnavailable)
	// ErrStalenessBound means that the node's safe time is older than a staleness bound.
	ErrStalenessBound = fmt.Errorf("%w: it is fenced, because it may be further behind than the cluster's max-staleness", ErrUnavailable)
)

// State says what a node may answer. It is immutable. A read must choose the data that it shows after it has got the State.
type State struct {
	// Refusal is nil if the node serves. Otherwise it wraps ErrUnavailable, and says that the
	// node is stopping, revoked, replaced, starting, past its staleness bound, or not in the roster.
	Refusal error
	// IsExcluded is true if Refusal says that the node is revoked or replaced.
	IsExcluded bool
	// IsAwaitingRegistration is true while a live node replaces a roster entry that it has lost. New reads wait for that.
	IsAwaitingRegistration bool

	// StaleReason is empty if the node is live (I9).
	StaleReason string
	// Liveness is the input from which a watch learns of the stale periods between two States.
	Liveness *Liveness

	// StalenessBound applies to all keys, or is 0. ExceedsStalenessBound is set even if Refusal names another cause.
	StalenessBound        time.Duration
	ExceedsStalenessBound bool
	// ExceededPrefixes holds each prefix whose own bound is exceeded, once.
	ExceededPrefixes []kv.Range

	// ValidUntil is the last time at which this State holds without a later safe time.
	// The deadline of Liveness is not included, because each batch extends it.
	ValidUntil time.Duration

	// outageStart is the time of a stale node's last evidence of a working writer.
	outageStart time.Duration
	// These identify the other inputs that the State was computed from.
	registration *Registration
	lifecycle    *lifecycle
}

// IsLive reports whether the node answers without the stale mark, if it answers.
func (s *State) IsLive() bool { return s.StaleReason == "" }

// MayBeginRead reports whether the node may begin a read of the keys that pass CheckRange.
func (s *State) MayBeginRead() bool { return s.Refusal == nil && !s.IsAwaitingRegistration }

// IsStarting reports whether the node refuses only because it has yet to pass its barrier or to register.
func (s *State) IsStarting() bool {
	return errors.Is(s.Refusal, ErrStarting) || errors.Is(s.Refusal, ErrUnlisted)
}

// CheckRange returns ErrStalenessBound if keys has a key with one of ExceededPrefixes.
func (s *State) CheckRange(keys kv.Range) error {
	for _, prefix := range s.ExceededPrefixes {
		if prefix.ContainsKey(keys.Key) || keys.ContainsKey(prefix.Key) {
			return fmt.Errorf("%w of prefix %q", ErrStalenessBound, prefix.Key)
		}
	}
	return nil
}

// GetOutageDuration returns 0 on a live node, and otherwise the time since its last evidence of a working writer.
func (s *State) GetOutageDuration(clock Clock) time.Duration {
	switch {
	case !s.lifecycle.hasPassedBarrier:
		return math.MaxInt64
	case s.IsLive():
		return 0
	default:
		return clock.GetElapsed() - s.outageStart
	}
}
