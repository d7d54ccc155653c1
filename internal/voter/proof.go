package voter

import "time"

// GetProofTime returns an elapsed time such that the store has every batch that was saved before it, or 0.
func (v *Voter) GetProofTime() time.Duration {
	// The cycle dates the status at or after now, even if the process was paused.
	now := v.options.Clock.GetElapsed()
	if !v.runCycle(func(*Core) {}) {
		return 0
	}
	return now - v.GetStatus().Lag
}
