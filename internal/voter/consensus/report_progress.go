package consensus

// An acknowledgement is late if the watermark is lateAckMargin batches past it. The margin keeps
// a voter that is about as early as the quorum at its full rate, so that it hides another's stall.
const lateAckMargin = 12

// DiffersOnlyInProgress reports whether r merely continues previous: with the same role, epoch, vote and health, about later batches.
func (r *Report) DiffersOnlyInProgress(previous *Report) bool {
	continued := *previous
	continued.Timestamp, continued.Ack, continued.AckHash, continued.Progress = r.Timestamp, r.Ack, r.AckHash, r.Progress
	continued.Echo.Timestamp, continued.Echo.ProvenTimestamp = r.Echo.Timestamp, r.Echo.ProvenTimestamp
	continued.HasLateAcks = r.HasLateAcks
	return continued == *r
}
