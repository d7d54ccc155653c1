package liveness

import (
	"math"
	"time"
)

// UnknownSilence is the result of GetSilenceDuration before the process has applied a batch.
const UnknownSilence time.Duration = math.MaxInt64

// GetSilenceDuration returns the time since the node applied the batch at headIndex.
func (t *Tracker) GetSilenceDuration(headIndex uint64) time.Duration {
	// The tracker may not have observed the head yet.
	for _, index := range [...]uint64{headIndex, headIndex - 1} {
		if applyTime, isKnown := t.GetApplyTime(index); isKnown {
			return t.clock.GetElapsed() - applyTime
		}
	}
	return UnknownSilence
}
