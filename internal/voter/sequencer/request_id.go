package sequencer

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/clusterstate"
	"github.com/dosmark/tidemark/internal/model/txn"
	"github.com/dosmark/tidemark/internal/model/wire"
	"github.com/dosmark/tidemark/internal/store"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

// requestIDs are the two keys under which the request table may hold one client's ID.
type requestIDs struct {
	// scoped includes the client's identity.
	scoped batch.RequestID
	// shared is the same for all clients. It finds a first attempt from before the conversion of format version 1 or 2.
	shared batch.RequestID
}

// newRequestIDs returns the zero value if write has no ID. The scope omits the client's
// key, so that a retry still finds its first attempt after a renewal of the certificate.
func newRequestIDs(write *peerpb.ForwardedWrite, client *peerpb.Client) (ids requestIDs) {
	if len(write.RequestId) != len(ids.shared) {
		return ids
	}
	input := wire.AppendSized(wire.AppendSized(make([]byte, 0, 128), client.GetRole()), client.GetName())
	hash := sha256.Sum256(append(input, write.RequestId...))
	return requestIDs{scoped: batch.RequestID(hash[:]), shared: batch.RequestID(write.RequestId)}
}

// seedFingerprintKey gives the cluster its key if it has none. No client
// sees the inputs: a forwarder's random session, and a hash that covers the voters' random incarnations.
func (s *Sequencer) seedFingerprintKey(session uint64) {
	if txn.GetFingerprintKey(s.builder.GetCluster().State) != "" {
		return
	}
	previousHash := s.builder.GetPrevious().Hash
	key := sha256.Sum256(binary.LittleEndian.AppendUint64(previousHash[:], session))
	s.builder.ChangeState(clusterstate.Change{Table: clusterstate.Settings, Key: txn.FingerprintKeySetting, Value: string(key[:16])})
}

// claimRequestID reports whether write is the first attempt to be ordered, and
// makes entry record its ID. Otherwise it gives entry the answer to the retry.
//
// An ID that comes with a cursor may be evicted at any time, because the cursor
// shows whether it could have been. Any other is retained for a fixed time.
func (s *Sequencer) claimRequestID(entry *batch.Entry, write *peerpb.ForwardedWrite, client *peerpb.Client) bool {
	ids := s.state.lookup.ids
	if ids.scoped.IsZero() {
		ids = newRequestIDs(write, client)
	}
	if first, isKnown := s.state.lookupRequest(ids.scoped); isKnown {
		s.answerRetry(entry, first, write)
		return false
	}
	if first, isKnown := s.state.lookupRequest(ids.shared); isKnown {
		repeatResult(entry, first, first.Fingerprint == write.Fingerprint)
		return false
	}
	// A state update does not advance the cursor, so admitResult could not keep its result in a saturated table.
	needsRetention := write.RetryAfterCursor == 0 || write.GetStateUpdate() != nil && write.RetryAfterCursor <= s.state.saturatedCursor
	switch {
	case write.RetryAfterCursor != 0 && write.RetryAfterCursor <= s.state.getEvictedRequestCursor():
		entry.Outcome = batch.OutcomeExpired
	case write.RetryAfterCursor > entry.Cursor: // No client has seen that cursor, so it proves nothing.
		entry.Outcome = batch.OutcomeFutureCursor
	case needsRetention && !s.retainRequestID(entry, []byte(client.GetName())):
	default:
		entry.RequestID = ids.scoped
	}
	return !entry.RequestID.IsZero()
}

// admitResult reports whether entry, which has an evictable ID, may be the result of write.
//
// Evicting a result at the current cursor would expire every request that names that cursor, and so block the
// writes that could advance it. Once the table holds only such results, entry therefore loses its ID if it follows from
// the data alone. A repeat at that cursor gets the same result, and one at a later cursor has expired.
func (s *Sequencer) admitResult(entry *batch.Entry, write *peerpb.ForwardedWrite, hasChanges bool) bool {
	if s.builder.GetCursor() != s.state.saturatedCursor {
		return write.RetryAfterCursor == 0 || write.RetryAfterCursor > s.state.saturatedCursor
	}
	if hasChanges {
		return true
	}
	entry.RequestID = batch.RequestID{}
	return slices.Contains(dataOutcomes, entry.Outcome)
}

// dataOutcomes depend only on the transaction and on the keys at its cursor.
var dataOutcomes = []batch.Outcome{
	batch.OutcomeApplied, batch.OutcomeConditionFailed, batch.OutcomeKeyNotFound, batch.OutcomeNotInteger, batch.OutcomeOverflow,
}

// answerRetry gives entry the result of the first attempt with a scoped ID, if write repeats that attempt.
func (s *Sequencer) answerRetry(entry *batch.Entry, first store.RequestResult, write *peerpb.ForwardedWrite) {
	switch {
	case first.Outcome == batch.OutcomeClosed:
		repeatResult(entry, first, true) // The first attempt has no transaction to compare, and either answer is a refusal.
	case first.Outcome != batch.OutcomeApplied:
		s.answerRetryOfRefusal(entry, first, write)
	case write.GetCloseRequest() && write.KeyedFingerprint == nil:
		entry.Outcome = batch.OutcomeExpired // It was sent before the cluster had a key.
	default:
		repeatResult(entry, first, first.Fingerprint == s.computeKeyedFingerprint(write))
	}
}

func repeatResult(entry *batch.Entry, first store.RequestResult, isSameTransaction bool) {
	if isSameTransaction {
		entry.Outcome, entry.Cursor, entry.Numbers = first.Outcome, first.Cursor, first.Numbers
	} else {
		entry.Outcome = batch.OutcomeIDReused
	}
}

// computeFingerprint returns what the request table keeps of a write that had outcome.
func (s *Sequencer) computeFingerprint(write *peerpb.ForwardedWrite, outcome batch.Outcome) uint32 {
	if outcome != batch.OutcomeApplied {
		return s.computeRefusalFingerprint(write)
	}
	return s.computeKeyedFingerprint(write)
}

// computeKeyedFingerprint uses a key that every node has, so the journal may hold its result only for a saved write (P2).
func (s *Sequencer) computeKeyedFingerprint(write *peerpb.ForwardedWrite) uint32 {
	if write.KeyedFingerprint != nil {
		return *write.KeyedFingerprint
	}
	return txn.ComputeKeyedFingerprint(txn.GetFingerprintKey(s.builder.GetCluster().State), write.RequestId, write.GetTransaction())
}

// retainRequestID marks entry's ID for retention, or gives entry a refusal and returns false.
// An author may hold as many IDs as the table has free, so that one cannot fill it for the others (I12).
func (s *Sequencer) retainRequestID(entry *batch.Entry, author []byte) bool {
	cluster := s.builder.GetCluster()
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
