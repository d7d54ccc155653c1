package liveness

import "time"

// GetHeadApplyTime returns when the node applied the batch at headIndex. isKnown is false before the process has applied one.
func (t *Tracker) GetHeadApplyTime(headIndex uint64) (_ time.Duration, isKnown bool) {
	if applyTime, isKnown := t.GetApplyTime(headIndex); isKnown {
		return applyTime, true
	}
	return t.GetApplyTime(headIndex - 1) // The tracker may not have observed the head yet.
}
