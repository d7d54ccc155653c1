package consensus

// DiffersOnlyInProgress reports whether r merely continues previous: with the same role, epoch, vote and health, about later batches.
func (r *Report) DiffersOnlyInProgress(previous *Report) bool {
	continued := *previous
	continued.Timestamp, continued.Ack, continued.AckHash, continued.Progress = r.Timestamp, r.Ack, r.AckHash, r.Progress
	continued.Echo.Timestamp, continued.Echo.ProvenTimestamp = r.Echo.Timestamp, r.Echo.ProvenTimestamp
	return continued == *r
}
