package sequencer

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/dosmark/tidemark/internal/dev/faultfs"
	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/batch/batchtest"
	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/model/txn"
	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/platform/vfs"
	"github.com/dosmark/tidemark/internal/store"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

const requestWindow = 4

// testWriter is a sequencer whose batches reach its store only when the test says so.
type testWriter struct {
	*Sequencer
	t            require.TestingT
	store        *store.Store
	unsaved      []batch.Batch
	lastSequence uint64
}

func newTestWriter(t require.TestingT) *testWriter {
	saved, err := store.Open(store.Options{FS: faultfs.NewMemory(1), Directory: "/store", Clock: &clock.Manual{}, TrackRequests: true, RequestWindow: requestWindow})
	require.NoError(t, err)
	return &testWriter{Sequencer: New(saved.Reader, batchtest.ClusterID, 1, batch.Genesis), t: t, store: saved}
}

func (w *testWriter) emitBatch(sealed batch.Batch) { w.unsaved = append(w.unsaved, sealed) }

// deliverRequest returns the entries that request adds.
func (w *testWriter) deliverRequest(request *peerpb.ForwardRequest) (entries []batch.Entry) {
	first := len(w.unsaved)
	prepared := CompressRequest(request)
	prepared.LookUpSaved(w.store.Reader)
	require.NoError(w.t, w.Add(prepared, w.emitBatch))
	w.RunScansNow(w.emitBatch)
	w.emitBatch(w.Seal(nil))
	for _, sealed := range w.unsaved[first:] {
		entries = slices.AppendSeq(entries, sealed.GetEntries())
	}
	return entries
}

func (w *testWriter) orderWrite(write *peerpb.ForwardedWrite) batch.Entry {
	w.lastSequence++
	write.Sequence = w.lastSequence
	entries := w.deliverRequest(&peerpb.ForwardRequest{Epoch: 1, Writes: []*peerpb.ForwardedWrite{write}})
	require.Len(w.t, entries, 1)
	return entries[0]
}

func (w *testWriter) saveBatches(count int) {
	for _, sealed := range w.unsaved[:count] {
		require.NoError(w.t, w.store.Apply(sealed))
	}
	w.unsaved = w.unsaved[count:]
}

// model is the naive twin of the executor: a map that is copied for each transaction.
type model map[string]kv.Record

func (m model) ScanRecords(keys kv.Range, _ bool, visit func(kv.Record) bool) error {
	for _, record := range m {
		if keys.ContainsKey(record.Key) && !visit(record) {
			break
		}
	}
	return nil
}

func (m model) executeTransaction(transaction *txn.Transaction, version uint64) (model, batch.Outcome) {
	operations, holds, _ := txn.AppendSelectedOperations(nil, transaction, func(condition *txn.Condition) (bool, error) {
		return txn.EvaluateConditions(m, []*txn.Condition{condition})
	})
	next := maps.Clone(m)
	for _, operation := range operations {
		current, value := next[string(operation.Key)], operation.Value
		switch {
		case operation.Kind == txn.Kind_KIND_DELETE:
			maps.DeleteFunc(next, func(_ string, record kv.Record) bool { return operation.GetRange().ContainsKey(record.Key) })
			continue
		case operation.KeepValue && !current.Exists():
			return m, batch.OutcomeKeyNotFound
		case operation.KeepValue:
			value = current.Value
		}
		next[string(operation.Key)] = kv.Record{Key: operation.Key, Value: value, Metadata: current.ApplyPut(version, value)}
	}
	return next, map[bool]batch.Outcome{true: batch.OutcomeApplied, false: batch.OutcomeConditionFailed}[holds]
}

func drawTransaction(t *rapid.T, depth int) *txn.Transaction {
	words := rapid.SliceOfN(rapid.ByteRange('a', 'b'), 1, 2)
	ends := rapid.OneOf(rapid.Just[[]byte](nil), rapid.Just([]byte{0}), words)
	transaction := &txn.Transaction{}
	for range rapid.IntRange(0, 2).Draw(t, "conditions") {
		transaction.Conditions = append(transaction.Conditions, &txn.Condition{
			Key: words.Draw(t, "key"), End: ends.Draw(t, "end"), Value: words.Draw(t, "value"), Number: rapid.Int64Range(0, 6).Draw(t, "number"),
			Field: txn.Field(rapid.IntRange(0, 3).Draw(t, "field")), Relation: txn.Relation(rapid.IntRange(0, 3).Draw(t, "relation")),
		})
	}
	for _, branch := range []*[]*txn.Operation{&transaction.Then, &transaction.Else} {
		for range rapid.IntRange(0, 3).Draw(t, "operations") {
			operation := txn.NewPut(words.Draw(t, "key"), words.Draw(t, "value"))
			switch kind := rapid.IntRange(0, 7).Draw(t, "kind"); {
			case kind == 7 && depth < 2:
				operation = &txn.Operation{Kind: txn.Kind_KIND_NESTED, Nested: drawTransaction(t, depth+1)}
			case kind == 6:
				operation.KeepValue = true
			case kind >= 4:
				operation = txn.NewDelete(kv.Range{Key: operation.Key, End: ends.Draw(t, "end")})
			}
			*branch = append(*branch, operation)
		}
	}
	return transaction
}

// The store lags by a random number of batches, so transactions meet every mix of saved and pending state.
func TestConditionsSeeAllEarlierWritesInOrder(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		writer, expected, cursor := newTestWriter(t), model{}, batch.Genesis.Cursor
		for range 20 {
			transaction := drawTransaction(t, 0)
			next, outcome := expected.executeTransaction(transaction, cursor+1)
			if !maps.EqualFunc(expected, next, func(a, b kv.Record) bool { return a.Metadata == b.Metadata }) {
				cursor++
			}
			expected = next
			entry := writer.orderWrite(&peerpb.ForwardedWrite{Kind: newTransactionKind(transaction)})
			require.Equal(t, batch.RequestResult{Outcome: outcome, Cursor: cursor}, entry.RequestResult)
			writer.saveBatches(rapid.IntRange(0, len(writer.unsaved)).Draw(t, "saved"))
		}
		writer.saveBatches(len(writer.unsaved))
		require.EqualValues(t, len(expected), writer.store.GetHead().KeyCount)
		for _, record := range expected {
			actual, err := writer.store.Get(record.Key, store.HeadCursor, nil)
			require.NoError(t, err)
			require.Equal(t, record, actual)
		}
		writer.Seal(nil)
		writer.Seal(nil)
		require.Empty(t, append(writer.state.older.records, writer.state.newer.records...))
	})
}

// Each request looks up the store at a random time before it is ordered. The twin makes no such lookups.
func TestAgeOfLookupsChangesNoBatch(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		writer, twin := newTestWriter(t), newTestWriter(t)
		var waiting []Request
		for sequence := range uint64(30) {
			write := &peerpb.ForwardedWrite{Sequence: sequence, Kind: newTransactionKind(drawTransaction(t, 0))}
			if id := rapid.ByteRange(0, 3*requestWindow).Draw(t, "id"); id < requestWindow {
				write.RequestId = (&batch.RequestID{id + 1})[:]
			}
			request := Request{ForwardRequest: &peerpb.ForwardRequest{Epoch: 1, Writes: []*peerpb.ForwardedWrite{write}}}
			request.LookUpSaved(writer.store.Reader)
			waiting = append(waiting, request)
			for len(waiting) > rapid.IntRange(0, 8).Draw(t, "waiting") {
				require.NoError(t, writer.Add(waiting[0], writer.emitBatch))
				require.NoError(t, twin.Add(Request{ForwardRequest: waiting[0].ForwardRequest}, twin.emitBatch))
				writer.RunScansNow(writer.emitBatch)
				twin.RunScansNow(twin.emitBatch)
				sealed := writer.Seal(nil)
				require.Equal(t, twin.Seal(nil), sealed)
				writer.emitBatch(sealed)
				writer.saveBatches(rapid.IntRange(0, len(writer.unsaved)).Draw(t, "saved"))
				waiting = waiting[1:]
			}
		}
	})
}

var put = txn.New(txn.NewPut([]byte("k"), []byte("v")))

func TestForwardedWriteIsOrderedOnceAndOnlyInItsEpoch(t *testing.T) {
	writer := newTestWriter(t)
	newRequest := func(epoch, lowestPending uint64, sequences ...uint64) *peerpb.ForwardRequest {
		request := &peerpb.ForwardRequest{Epoch: epoch, Session: 9, LowestPendingSequence: lowestPending}
		for _, sequence := range sequences {
			request.Writes = append(request.Writes, &peerpb.ForwardedWrite{Sequence: sequence, Kind: newTransactionKind(put)})
		}
		return request
	}
	require.Empty(t, writer.deliverRequest(newRequest(2, 1, 1)))
	require.Len(t, writer.deliverRequest(newRequest(1, 1, 200, 2)), 2)
	require.Len(t, writer.deliverRequest(newRequest(1, 1, 1, 2, 200)), 1)
	require.Len(t, writer.deliverRequest(newRequest(1, 199, 199, 200)), 1)
	require.Empty(t, writer.deliverRequest(newRequest(1, 1, 1, 2, 199, 1<<40)))

	for range 2 * sessionLifetime {
		writer.Seal(nil)
	}
	require.Empty(t, writer.duplicates.sessions)
	require.Empty(t, writer.deliverRequest(newRequest(1, 199, 200)), "a late copy after the session is forgotten")
}

func TestRequestIDReturnsTheFirstResult(t *testing.T) {
	writer := newTestWriter(t)
	orderAttempt := func(id byte, write *peerpb.ForwardedWrite) batch.RequestResult {
		if write.RequestId = (&batch.RequestID{id})[:]; write.Kind == nil {
			write.Kind = newTransactionKind(put)
		}
		write.RetryAfterCursor = cmp.Or(write.RetryAfterCursor, writer.builder.GetCursor())
		result := writer.orderWrite(write).RequestResult
		result.Fingerprint = 0
		return result
	}
	saved, closed := batch.RequestResult{Cursor: 2}, batch.RequestResult{Cursor: 2, Outcome: batch.OutcomeClosed}
	require.Equal(t, saved, orderAttempt(1, &peerpb.ForwardedWrite{}))
	require.Equal(t, closed, orderAttempt(2, &peerpb.ForwardedWrite{Kind: closeKind}))
	fingerprint := txn.ComputeKeyedFingerprint(txn.GetFingerprintKey(writer.builder.GetCluster().State), (&batch.RequestID{1})[:], put)
	for range 2 { // First from the pending state, then from the store.
		require.Equal(t, saved, orderAttempt(1, &peerpb.ForwardedWrite{RetryAfterCursor: 1}))
		require.Equal(t, saved, orderAttempt(1, &peerpb.ForwardedWrite{Kind: closeKind, KeyedFingerprint: &fingerprint}))
		require.Equal(t, closed, orderAttempt(2, &peerpb.ForwardedWrite{}))
		require.Equal(t, batch.OutcomeIDReused, orderAttempt(1, &peerpb.ForwardedWrite{Kind: newTransactionKind(txn.New(txn.NewPut([]byte("other"), nil)))}).Outcome)
		writer.saveBatches(len(writer.unsaved))
		writer.emitBatch(writer.Seal(nil))
	}
	for id := byte(3); id < 20; id++ {
		orderAttempt(id, &peerpb.ForwardedWrite{})
	}
	writer.saveBatches(len(writer.unsaved))
	writer.Seal(nil)
	require.Equal(t, batch.OutcomeExpired, orderAttempt(1, &peerpb.ForwardedWrite{RetryAfterCursor: 1}).Outcome)
}

func TestClosedIDStaysRefusedAndResultsAtOneCursorBlockNoWrite(t *testing.T) {
	writer := newTestWriter(t)
	orderAttempt := func(id byte, cursor uint64, closes bool) batch.Outcome {
		write := &peerpb.ForwardedWrite{RequestId: (&batch.RequestID{id})[:], Kind: newTransactionKind(put), RetryAfterCursor: cursor}
		if closes {
			write.Kind = closeKind
		}
		outcome := writer.orderWrite(write).Outcome
		writer.saveBatches(len(writer.unsaved))
		// A new writer must reach the same decisions from its store alone.
		writer.Sequencer = New(writer.store.Reader, batchtest.ClusterID, 1, writer.store.GetHead().Position)
		return outcome
	}
	for id := byte(1); id <= requestWindow; id++ {
		require.Equal(t, batch.OutcomeClosed, orderAttempt(id, 1, true))
	}
	require.Equal(t, batch.OutcomeExpired, orderAttempt(10, 1, true), "it would evict ID 1")
	require.Equal(t, batch.OutcomeClosed, orderAttempt(1, 1, false))
	require.Equal(t, batch.OutcomeApplied, orderAttempt(11, 1, false), "it evicts ID 1 and advances the cursor")
	require.Equal(t, batch.OutcomeExpired, orderAttempt(1, 1, false), "the delayed first attempt of ID 1")
	require.Equal(t, batch.OutcomeApplied, orderAttempt(12, 2, false))
}

func TestCompactionMustAdvanceWithinTheJournal(t *testing.T) {
	writer := newTestWriter(t)
	writer.orderWrite(&peerpb.ForwardedWrite{Kind: newTransactionKind(put)})
	require.Equal(t, batch.OutcomeFutureCursor, writer.orderWrite(&peerpb.ForwardedWrite{Kind: &peerpb.ForwardedWrite_CompactCursor{CompactCursor: 3}}).Outcome)
	require.Equal(t, uint64(2), writer.orderWrite(&peerpb.ForwardedWrite{Kind: &peerpb.ForwardedWrite_CompactCursor{CompactCursor: 2}}).CompactCursor)
	require.Equal(t, batch.OutcomeAlreadyCompacted, writer.orderWrite(&peerpb.ForwardedWrite{Kind: &peerpb.ForwardedWrite_CompactCursor{CompactCursor: 2}}).Outcome)
}

func TestOversizedRangeDeleteChangesNothing(t *testing.T) {
	writer := newTestWriter(t)
	for group := range kv.MaxScannedKeyCount/kv.MaxOperationCount + 1 {
		transaction := txn.New()
		for i := range kv.MaxOperationCount {
			transaction.Then = append(transaction.Then, txn.NewPut(fmt.Appendf(nil, "%03d/%d", group, i), nil))
		}
		writer.orderWrite(&peerpb.ForwardedWrite{Kind: newTransactionKind(transaction)})
	}
	writer.saveBatches(len(writer.unsaved))
	entry := writer.orderWrite(&peerpb.ForwardedWrite{Kind: newTransactionKind(txn.New(txn.NewDelete(kv.NewPrefixRange(nil))))})
	require.Equal(t, batch.OutcomeTooLarge, entry.Outcome)
	writer.orderWrite(&peerpb.ForwardedWrite{Kind: newTransactionKind(txn.New(txn.NewDelete(kv.Range{Key: []byte("001/"), End: []byte{0}})))})
	writer.saveBatches(len(writer.unsaved))
	require.EqualValues(t, kv.MaxOperationCount, writer.store.GetHead().KeyCount)
}

func FuzzAddForwardRequest(f *testing.F) {
	seed, err := (&peerpb.ForwardRequest{Epoch: 1, Writes: []*peerpb.ForwardedWrite{
		{Sequence: 1, Kind: newTransactionKind(put), RequestId: make([]byte, 16)},
		{Sequence: 2, Kind: newTransactionKind(&txn.Transaction{Conditions: []*txn.Condition{txn.NewVersionCondition([]byte("k"), 2)}})},
		{Sequence: 3, Kind: &peerpb.ForwardedWrite_CompactCursor{CompactCursor: 2}},
	}}).MarshalVT()
	require.NoError(f, err)
	f.Add(seed)
	f.Fuzz(func(t *testing.T, data []byte) {
		writer, request := newTestWriter(t), &peerpb.ForwardRequest{}
		if request.UnmarshalOwned(data) != nil || writer.Add(CompressRequest(request), writer.emitBatch) != nil {
			require.False(t, writer.HasEntries())
			return
		}
		for _, sealed := range append(writer.unsaved, writer.Seal(nil)) {
			parsed, err := batch.Parse(sealed.GetBytes())
			require.NoError(t, err)
			require.NoError(t, writer.store.Apply(parsed))
		}
	})
}

// BenchmarkAdd is the writer's serial work for one put, with an index and a request table that exceed the caches.
func BenchmarkAdd(b *testing.B) {
	const keyCount, groupSize, unsavedCount = 1_000_000, 100, 100
	saved, err := store.Open(store.Options{FS: vfs.OS{}, Directory: b.TempDir(), Clock: &clock.Manual{}, TrackRequests: true})
	require.NoError(b, err)
	defer saved.Close()
	writer := &testWriter{Sequencer: New(saved.Reader, batchtest.ClusterID, 1, batch.Genesis), t: b, store: saved}
	value := make([]byte, 100)
	addGroup := func() {
		b.StopTimer()
		request := &peerpb.ForwardRequest{Epoch: 1, AppliedIndex: writer.getOpenIndex(), LowestPendingSequence: writer.lastSequence}
		for range groupSize {
			writer.lastSequence++
			key := fmt.Appendf(nil, "policy/%016x", writer.lastSequence%keyCount*0x9e3779b97f4a7c15)
			request.Writes = append(request.Writes, &peerpb.ForwardedWrite{
				Sequence: writer.lastSequence, Kind: newTransactionKind(txn.New(txn.NewPut(key, value))), RequestId: fmt.Appendf(nil, "%016x", writer.lastSequence),
			})
		}
		writer.saveBatches(max(len(writer.unsaved)-unsavedCount, 0))
		prepared := Request{ForwardRequest: request}
		prepared.LookUpSaved(saved.Reader)
		b.StartTimer()
		require.NoError(b, writer.Add(prepared, writer.emitBatch))
		writer.emitBatch(writer.Seal(nil))
	}
	for writer.lastSequence < keyCount {
		addGroup()
	}
	b.ResetTimer()
	for range b.N/groupSize + 1 {
		addGroup()
	}
}

var closeKind = &peerpb.ForwardedWrite_CloseRequest{CloseRequest: true}

func newTransactionKind(transaction *txn.Transaction) *peerpb.ForwardedWrite_Transaction {
	return &peerpb.ForwardedWrite_Transaction{Transaction: transaction}
}
