package voter

import "time"

// GetSafeTime returns an elapsed time such that the store has every batch that was saved before it, or 0.
func (v *Voter) GetSafeTime() time.Duration { return v.GetStatus().SafeTime }

// publishProof requires v.lock, and must precede dispatchOutput, which can make the node live.
// It also samples the TTL clock, because a new writer saves its estimate as downtime.
func (v *Voter) publishProof() {
	provenAt := v.core.machine.GetSafeTime()
	v.options.Liveness.ObserveSafeTime(provenAt)
	v.options.TTLClock.ObserveProof(provenAt, v.options.Store.GetHead())
}
