package sequencer

import (
	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

// claimRequestID reports whether write is the first attempt to be ordered, and
// makes entry record its ID. Otherwise it gives entry the answer to the retry.
//
// An ID that comes with a cursor may be evicted at any time, because the cursor
// shows whether it could have been. Any other is retained for a fixed time.
func (s *Sequencer) claimRequestID(entry *batch.Entry, write *peerpb.ForwardedWrite, client *peerpb.Client) bool {
	id := batch.RequestID(write.RequestId)
	first, isKnown, evictedCursor := s.state.lookupRequest(id)
	switch {
	case isKnown && first.Fingerprint == write.Fingerprint:
		entry.Outcome, entry.Cursor, entry.Numbers = first.Outcome, first.Cursor, first.Numbers
	case isKnown:
		entry.Outcome = batch.OutcomeIDReused
	case write.RetryAfterCursor != 0 && write.RetryAfterCursor <= evictedCursor:
		entry.Outcome = batch.OutcomeExpired
	case write.RetryAfterCursor > entry.Cursor: // No client has seen that cursor, so it proves nothing.
		entry.Outcome = batch.OutcomeFutureCursor
	case write.RetryAfterCursor == 0 && !s.retainRequestID(entry, []byte(client.GetName())):
	default:
		entry.RequestID, entry.Fingerprint = id, write.Fingerprint
		return true
	}
	return false
}

// retainRequestID marks entry's ID for retention, or gives entry a refusal and returns false.
// An author may hold as many IDs as the table has free, so that one cannot fill it for the others (I12).
func (s *Sequencer) retainRequestID(entry *batch.Entry, author []byte) bool {
	cluster := s.builder.GetCluster()
	if cluster.FormatVersion < batch.FormatVersion2 {
		return true
	}
	usage, capacity := s.state.saved.GetRetainedRequestUsage(author)
	for _, effects := range [...]*overlay{&s.state.older, &s.state.newer} {
		usage.TotalCount += effects.retainedCount
		usage.AuthorCount += effects.retainedCountByAuthor[string(author)]
	}
	switch {
	case cluster.Uptime < usage.IncompleteUntil:
		entry.Outcome = batch.OutcomeExpired
	case usage.AuthorCount >= capacity-usage.TotalCount:
		entry.Outcome = batch.OutcomeTooManyIDs
	default:
		entry.IsRetained, entry.Author = true, author
	}
	return entry.IsRetained
}
