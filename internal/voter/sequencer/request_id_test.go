package sequencer

import (
	"errors"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/batch/batchtest"
	"github.com/dosmark/tidemark/internal/model/identity"
	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/model/txn"
	"github.com/dosmark/tidemark/internal/store/chunk"
	"github.com/dosmark/tidemark/internal/store/requests"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

// savePut orders and saves a put, and leaves nothing in the overlays.
func (w *testWriter) savePut(author string, id byte, retryAfterCursor uint64) batch.Entry {
	w.lastSequence++
	request := &peerpb.ForwardRequest{Epoch: 1, Writes: []*peerpb.ForwardedWrite{
		{Sequence: w.lastSequence, Kind: newTransactionKind(put), RequestId: (&batch.RequestID{id})[:], RetryAfterCursor: retryAfterCursor},
	}}
	request.SetClients([]identity.Client{{Name: author}})
	entry := w.deliverRequest(request)[0]
	for range 3 {
		w.emitBatch(w.Seal(nil))
		w.saveBatches(len(w.unsaved))
	}
	return entry
}

// newSuccessor returns a writer whose store is a snapshot of w's.
func (w *testWriter) newSuccessor(t *testing.T, withRequests bool) *testWriter {
	successor := newTestWriter(t)
	export, err := w.store.ExportSnapshot(withRequests)
	require.NoError(t, err)
	defer export.Close()
	install := successor.store.BeginInstall()
	for data, err := export.ReadChunk(); !errors.Is(err, io.EOF); data, err = export.ReadChunk() {
		require.NoError(t, errors.Join(err, install.AddChunk(data)))
	}
	require.NoError(t, install.Commit())
	successor.Sequencer = New(successor.store.Reader, batchtest.ClusterID, 1, successor.store.GetHead().Position)
	return successor
}

func TestIDWithoutCursorIsKeptForADayWhateverOthersWrite(t *testing.T) {
	writer := newUpgradedWriter(t)
	first := writer.savePut("a", 1, 0)
	for id := range byte(10 * requestWindow) {
		require.Equal(t, batch.OutcomeApplied, writer.savePut("b", 2+id, writer.store.GetHead().Cursor).Outcome)
	}
	writer.AdvanceTime(requests.RetentionDuration, time.Unix(1, 0))
	writer.savePut("b", 200, writer.store.GetHead().Cursor)
	for _, w := range []*testWriter{writer, writer.newSuccessor(t, true)} {
		retry := w.savePut("a", 1, 0)
		require.False(t, retry.HasMutations())
		require.Equal(t, batch.RequestResult{Cursor: first.Cursor, Outcome: first.Outcome}, retry.RequestResult)
	}
	require.Equal(t, batch.OutcomeExpired, writer.newSuccessor(t, false).savePut("a", 1, 0).Outcome)
}

func TestOneAuthorCannotFillTheTableOfRetainedIDs(t *testing.T) {
	writer := newUpgradedWriter(t)
	_, capacity := writer.store.GetRetainedRequestUsage(nil)
	for id := range byte(capacity / 2) {
		require.Equal(t, batch.OutcomeApplied, writer.savePut("a", 1+id, 0).Outcome)
	}
	require.Equal(t, batch.OutcomeTooManyIDs, writer.savePut("a", 200, 0).Outcome)
	require.Equal(t, batch.OutcomeApplied, writer.savePut("a", 1, 0).Outcome, "a retry")
	require.Equal(t, batch.OutcomeApplied, writer.savePut("b", 201, 0).Outcome)

	writer.AdvanceTime(requests.RetentionDuration+time.Second, time.Unix(1, 0))
	require.Equal(t, batch.OutcomeApplied, writer.savePut("a", 202, writer.store.GetHead().Cursor).Outcome)
	require.Equal(t, batch.OutcomeApplied, writer.savePut("a", 200, 0).Outcome)
}

func TestRetryCursorBeyondTheJournalIsRefused(t *testing.T) {
	require.Equal(t, batch.OutcomeFutureCursor, newUpgradedWriter(t).savePut("a", 1, 1000).Outcome)
}

// orderAttempt orders write for client, always under the same request ID.
func (w *testWriter) orderAttempt(client identity.Client, write *peerpb.ForwardedWrite) batch.Entry {
	w.lastSequence++
	write.Sequence, write.RequestId = w.lastSequence, (&batch.RequestID{1})[:]
	request := &peerpb.ForwardRequest{Epoch: 1, Writes: []*peerpb.ForwardedWrite{write}}
	request.SetClients([]identity.Client{client})
	return w.deliverRequest(request)[0]
}

func newTransactionWrite(transaction *txn.Transaction) *peerpb.ForwardedWrite {
	return &peerpb.ForwardedWrite{Kind: newTransactionKind(transaction), Fingerprint: txn.ComputeFingerprint(transaction)}
}

// newConditionalPut returns a put whose condition fails in an empty store.
func newConditionalPut(key, value string, version int64) *txn.Transaction {
	transaction := txn.New(txn.NewPut([]byte(key), []byte(value)))
	transaction.Conditions = []*txn.Condition{{Key: []byte(key), Number: version}}
	return transaction
}

func TestRequestIDBelongsToOneClient(t *testing.T) {
	writer := newUpgradedWriter(t)
	first := writer.orderAttempt(billing, newTransactionWrite(put))
	for _, other := range []identity.Client{{Role: billing.Role, Name: "search"}, {Role: identity.RoleAdministrator, Name: billing.Name}} {
		entry := writer.orderAttempt(other, newTransactionWrite(put))
		require.True(t, entry.HasMutations(), other)
	}
	renewed := billing
	renewed.Certificate = "second key"
	retry := writer.orderAttempt(renewed, newTransactionWrite(put))
	require.False(t, retry.HasMutations())
	require.Equal(t, first.Cursor, retry.Cursor)
}

func TestCollisionOfUnkeyedFingerprintsIsNoRetry(t *testing.T) {
	planted := txn.New(txn.NewPut([]byte("search/note"), []byte("nlakohagba")))
	revocation := txn.New(txn.NewDelete(kv.Range{Key: []byte("billing/grants/alice")}))
	require.Equal(t, txn.ComputeFingerprint(planted), txn.ComputeFingerprint(revocation))

	writer := newUpgradedWriter(t)
	require.Equal(t, batch.OutcomeApplied, writer.orderAttempt(billing, newTransactionWrite(planted)).Outcome)
	require.Equal(t, batch.OutcomeIDReused, writer.orderAttempt(billing, newTransactionWrite(revocation)).Outcome)
}

func TestFingerprintDependsOnASecretOfTheCluster(t *testing.T) {
	fingerprints := map[uint32]bool{}
	for session := range uint64(2) {
		writer := newTestWriter(t)
		upgrade := &peerpb.ForwardedWrite{Kind: &peerpb.ForwardedWrite_UpgradeVersion{UpgradeVersion: batch.FormatVersion3}}
		writer.deliverRequest(&peerpb.ForwardRequest{Epoch: 1, Session: 1 + session, Writes: []*peerpb.ForwardedWrite{upgrade}})
		fingerprints[writer.orderAttempt(billing, newTransactionWrite(put)).Fingerprint] = true
	}
	require.Len(t, fingerprints, 2)
}

func TestCloseReportsSavedOnlyForTheSameTransaction(t *testing.T) {
	writer := newUpgradedWriter(t)
	fingerprint := writer.orderAttempt(billing, newTransactionWrite(put)).Fingerprint
	for expected, keyedFingerprint := range map[batch.Outcome]*uint32{
		batch.OutcomeApplied: &fingerprint, batch.OutcomeIDReused: new(fingerprint + 1), batch.OutcomeExpired: nil,
	} {
		require.Equal(t, expected, writer.orderAttempt(billing, &peerpb.ForwardedWrite{Kind: closeKind, KeyedFingerprint: keyedFingerprint}).Outcome)
	}
}

func TestRetryAfterTheConversionFindsItsFirstAttempt(t *testing.T) {
	for _, version := range []uint32{batch.FormatVersion1, batch.FormatVersion2} {
		writer, journal := newTestWriter(t), batchtest.NewVersion1Journal()
		journal.Upgrade(version)
		first := batch.Entry{RequestID: batch.RequestID{1}, RequestResult: batch.RequestResult{Fingerprint: txn.ComputeFingerprint(put)}}
		cursor := journal.AppendTransaction(first, batchtest.Write{Key: "k", Value: []byte("v")})
		writer.emitBatch(journal.Seal(nil))
		writer.saveBatches(1)
		writer.replaceSequencer()
		cluster := writer.builder.GetCluster()
		require.EqualValues(t, batch.MinRunningFormatVersion, cluster.FormatVersion)
		expectedExpiry := map[uint32]time.Duration{batch.FormatVersion1: requests.RetentionDuration}[version]
		require.Equal(t, expectedExpiry, requests.GetUnretainedExpiry(cluster.State))

		retry := writer.orderAttempt(billing, newTransactionWrite(put))
		require.False(t, retry.HasMutations())
		require.Equal(t, batch.RequestResult{Cursor: cursor}, retry.RequestResult)
	}
}

func TestExportOfRequestIDsEndsAtItsCursor(t *testing.T) {
	writer := newUpgradedWriter(t)
	earlier, later := writer.savePut("a", 1, 0), writer.savePut("a", 2, 0)
	decoder := chunk.NewDecoder(0, 1, nil)
	for data := range writer.store.ExportRetainedRequests(earlier.Cursor) {
		require.NoError(t, decoder.AddChunk(data))
	}
	snapshot, err := decoder.GetSnapshot()
	require.NoError(t, err)
	result, _ := snapshot.RetainedRequests.Lookup(earlier.RequestID)
	require.Equal(t, earlier.RequestResult, result)
	_, hasLater := snapshot.RetainedRequests.Lookup(later.RequestID)
	require.False(t, hasLater)
}

func TestRefusedEntryIsTheSameForEveryKeyAndValue(t *testing.T) {
	first := newUpgradedWriter(t).orderAttempt(billing, newTransactionWrite(newConditionalPut("pin/alice", "123456", 7)))
	second := newUpgradedWriter(t).orderAttempt(billing, newTransactionWrite(newConditionalPut("pin/bob", "654321", 7)))
	require.Equal(t, batch.OutcomeConditionFailed, first.Outcome)
	encodeWithoutFingerprint := func(entry batch.Entry) batch.Batch { // See TestFingerprintOfARefusalDependsOnTheSecret.
		require.False(t, entry.HasMutations())
		builder := batch.NewBuilder(batch.ClusterID{}, batch.Genesis, 1)
		entry.Fingerprint = 0
		builder.AppendEntry(entry, nil)
		return builder.Seal(nil)
	}
	require.Equal(t, encodeWithoutFingerprint(first), encodeWithoutFingerprint(second))
}

func TestFormatVersion3KeepsOnlyTheShapeOfARefusal(t *testing.T) {
	first, second := newTestWriter(t), newTestWriter(t)
	require.EqualValues(t, batch.FormatVersion3, first.builder.GetCluster().FormatVersion)
	first.orderAttempt(billing, newTransactionWrite(newConditionalPut("pin/alice", "123456", 7)))
	second.orderAttempt(billing, newTransactionWrite(newConditionalPut("pin/bob", "654321", 7)))
	require.Equal(t, first.unsaved, second.unsaved)

	require.Equal(t, batch.OutcomeExpired, first.orderAttempt(billing, newTransactionWrite(newConditionalPut("pin/alice", "123456", 7))).Outcome)
	require.Equal(t, batch.OutcomeExpired, first.orderAttempt(billing, &peerpb.ForwardedWrite{Kind: closeKind}).Outcome)
	require.Equal(t, batch.OutcomeIDReused, first.orderAttempt(billing, newTransactionWrite(newConditionalPut("pin/alice", "123456", 0))).Outcome)
}
