package voter

import "time"

// isolationTimeout outlasts a failover, and the interval between the batches of slow disks.
const isolationTimeout = 2 * time.Second

// HasLostWriter reports whether the voter has ceased to receive batches. It could then not learn the result of a request.
func (v *Voter) HasLostWriter() bool {
	applyTime, isKnown := v.options.Liveness.GetHeadApplyTime(v.options.Store.GetHead().Index)
	if !isKnown {
		applyTime = v.startTime
	}
	return v.options.Clock.GetElapsed()-applyTime >= isolationTimeout
}
