package sequencer

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/model/lease"
	"github.com/dosmark/tidemark/internal/model/txn"
	"github.com/dosmark/tidemark/internal/store"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

var temporaryKey = []byte("temporary")

// startTTLWriter returns a writer of format version 3 that has saved the value 7 in temporaryKey, with ttl.
func startTTLWriter(t *testing.T, ttl time.Duration) *testWriter {
	writer := newTestWriter(t)
	writer.orderWrite(&peerpb.ForwardedWrite{Kind: &peerpb.ForwardedWrite_UpgradeVersion{UpgradeVersion: batch.FormatVersion3}})
	writer.runTransaction(txn.New(&txn.Operation{Key: temporaryKey, Value: []byte("7"), TtlMs: uint64(ttl.Milliseconds())}))
	return writer
}

// runTransaction saves everything until transaction has an entry, which may follow those of expired keys.
func (w *testWriter) runTransaction(transaction *txn.Transaction) batch.Entry {
	w.lastSequence++
	request := &peerpb.ForwardRequest{Epoch: 1, Writes: []*peerpb.ForwardedWrite{{Sequence: w.lastSequence, Kind: newTransactionKind(transaction)}}}
	for range 100 {
		entries := w.deliverRequest(request)
		w.saveBatches(len(w.unsaved))
		if len(entries) > 0 && entries[len(entries)-1].Sequence == w.lastSequence {
			return entries[len(entries)-1]
		}
	}
	require.Fail(w.t, "the transaction is never ordered")
	return batch.Entry{}
}

func (w *testWriter) putExpiringKeys(prefix string, keyCount int, ttl time.Duration) {
	transaction := txn.New()
	for index := range keyCount {
		transaction.Then = append(transaction.Then, &txn.Operation{Key: fmt.Append(nil, prefix, index), TtlMs: uint64(ttl.Milliseconds())})
	}
	w.runTransaction(transaction)
}

func (w *testWriter) getSavedMetadata(key []byte) kv.Metadata {
	metadata, err := w.store.GetMetadata(key, store.HeadCursor)
	require.NoError(w.t, err)
	return metadata
}

// listDependentTransactions returns transactions that depend on temporaryKey, with their outcomes if it is absent.
func listDependentTransactions() map[*txn.Transaction]batch.Outcome {
	exists := &txn.Condition{Key: temporaryKey, Relation: txn.Relation_RELATION_GREATER}
	rangeExists := &txn.Condition{Key: []byte("t"), End: []byte("u"), Relation: txn.Relation_RELATION_GREATER}
	hasValue := &txn.Condition{Key: temporaryKey, Field: txn.Field_FIELD_VALUE, Value: []byte("7")}
	return map[*txn.Transaction]batch.Outcome{
		{Conditions: []*txn.Condition{exists}}:                                   batch.OutcomeConditionFailed,
		{Conditions: []*txn.Condition{rangeExists}}:                              batch.OutcomeConditionFailed,
		{Conditions: []*txn.Condition{hasValue}}:                                 batch.OutcomeConditionFailed,
		{Conditions: []*txn.Condition{txn.NewVersionCondition(temporaryKey, 0)}}: batch.OutcomeApplied,
		txn.New(&txn.Operation{Key: temporaryKey, KeepLease: true}):              batch.OutcomeKeyNotFound,
		txn.New(&txn.Operation{Key: temporaryKey, KeepValue: true}):              batch.OutcomeKeyNotFound,
		txn.New(txn.NewIncrement(temporaryKey, 1)):                               batch.OutcomeApplied,
	}
}

func TestTransactionsNeverSeeAnExpiredKey(t *testing.T) {
	for transaction, expectedOutcome := range listDependentTransactions() {
		writer := startTTLWriter(t, time.Second)
		writer.AdvanceTime(time.Second, time.Time{})
		entry := writer.runTransaction(transaction)
		require.Equal(t, expectedOutcome, entry.Outcome, "%v", transaction)
		require.Zero(t, writer.getSavedMetadata(temporaryKey).Lease, "%v", transaction)
		require.NotContains(t, entry.Numbers.Decode(), int64(8))
	}
}

func TestRangeConditionOutlastsManyExpiredWitnesses(t *testing.T) {
	writer := startTTLWriter(t, time.Hour)
	writer.putExpiringKeys("many/", 3*expiryAllowance, time.Second)
	writer.AdvanceTime(time.Second, time.Time{})
	isEmpty := &txn.Condition{Key: []byte("many/"), End: []byte("many0")}
	require.Equal(t, batch.OutcomeApplied, writer.runTransaction(&txn.Transaction{Conditions: []*txn.Condition{isEmpty}}).Outcome)
	for index := uint64(1); index < writer.store.GetHead().Index; index++ {
		saved, err := writer.store.ReadBatches(index, 0)
		require.NoError(t, err)
		require.LessOrEqual(t, saved[0].GetPosition().Cursor-saved[0].GetPreviousCursor(), uint64(1), "each step deletes once")
	}
	require.EqualValues(t, 1, writer.store.GetHead().KeyCount)
}

func TestKeyCountLeavesOutExpiredKeysAndDependsOnSuspendedOnes(t *testing.T) {
	runCondition := func(keyCount uint64, passTime func(*testWriter)) batch.Outcome {
		writer := startTTLWriter(t, time.Second)
		writer.runTransaction(txn.New(txn.NewPut([]byte("permanent"), nil)))
		unchanged := txn.NewUnchangedCondition(kv.NewPrefixRange(nil), writer.store.GetHead().Cursor, keyCount)
		passTime(writer)
		return writer.runTransaction(&txn.Transaction{Conditions: []*txn.Condition{unchanged}}).Outcome
	}
	endTTL := func(w *testWriter) { w.AdvanceTime(time.Second, time.Time{}) }
	require.Equal(t, batch.OutcomeApplied, runCondition(1, endTTL))
	require.Equal(t, batch.OutcomeConditionFailed, runCondition(2, endTTL))
	require.Equal(t, batch.OutcomeUnreadable, runCondition(2, (*testWriter).restartWithoutSample))
}

func TestKeyThatAReaderHidesEarlyDoesNotOffsetADelete(t *testing.T) {
	runCondition := func(ttl time.Duration, keyCount uint64, deletesMember bool) batch.Outcome {
		writer := startTTLWriter(t, ttl)
		writer.runTransaction(txn.New(txn.NewPut([]byte("member"), nil)))
		cursor := writer.store.GetHead().Cursor
		writer.runTransaction(txn.New(txn.NewPut([]byte("~outside"), nil)))
		if deletesMember {
			writer.runTransaction(txn.New(txn.NewDelete(kv.Range{Key: []byte("member")})))
		}
		unchanged := txn.NewUnchangedCondition(kv.Range{Key: []byte("a"), End: []byte("~")}, cursor, keyCount)
		return writer.runTransaction(&txn.Transaction{Conditions: []*txn.Condition{unchanged}}).Outcome
	}
	require.Equal(t, batch.OutcomeConditionFailed, runCondition(900*time.Millisecond, 1, true))
	require.Equal(t, batch.OutcomeApplied, runCondition(900*time.Millisecond, 2, false))
	require.Equal(t, batch.OutcomeConditionFailed, runCondition(time.Hour, 2, true))
}

func TestDeleteDoesNotWaitForTheBacklogOfAnEarlierDeadline(t *testing.T) {
	const backlogCount = 40 * kv.MaxOperationCount
	writer := startTTLWriter(t, 1400*time.Millisecond)
	for index := range backlogCount / kv.MaxOperationCount {
		writer.putExpiringKeys(fmt.Sprint("backlog/", index, "/"), kv.MaxOperationCount, time.Second)
	}
	keyCount := writer.runExpiryAfter(time.Second)
	for range 101 {
		keyCount = writer.runExpiryAfter(expiryInterval)
	}
	require.Greater(t, keyCount, backlogCount/4)
	require.False(t, writer.getSavedMetadata(temporaryKey).Exists())
}

func TestTimeWithoutAWriterCountsOnlyForTTLs(t *testing.T) {
	for _, skipTime := range []func(*testWriter){
		func(w *testWriter) { w.SkipTime(time.Minute) },
		func(w *testWriter) {
			w.replaceSequencer()
			w.ResumeTTLClock(lease.TTLTimestamp{Time: 60 * lease.Second})
		},
	} {
		writer := startTTLWriter(t, time.Minute)
		writer.orderWrite(newGrantWrite(time.Minute))
		writer.orderWrite(newLeasedPutWrite("leased"))
		require.Equal(t, 2, writer.runExpiryAfter(0))
		skipTime(writer)
		require.Equal(t, 1, writer.runExpiryAfter(expiryInterval))
		require.True(t, writer.getSavedMetadata([]byte("leased")).Exists())
	}
}

func (w *testWriter) restartWithoutSample() {
	w.replaceSequencer()
	w.ResumeTTLClock(lease.TTLTimestamp{IsLowerBound: true})
}

func (w *testWriter) hasSavedGap() bool { return lease.GetDowntime(w.store.GetHead().State).HasGap }

func TestGapSuspendsKeysWithATTLAndDeletesNoneEarly(t *testing.T) {
	writer := startTTLWriter(t, time.Hour)
	writer.restartWithoutSample()
	require.Equal(t, 1, writer.runExpiryAfter(time.Minute))
	refused := listDependentTransactions()
	refused[txn.New(&txn.Operation{Key: []byte("other"), TtlMs: 1})] = 0
	for transaction := range refused {
		entry := writer.runTransaction(transaction)
		require.Equal(t, batch.OutcomeUnreadable, entry.Outcome, "%v", transaction)
		require.Equal(t, lease.GapDescription, string(entry.Reason))
	}
	require.Equal(t, batch.OutcomeApplied, writer.runTransaction(txn.New(txn.NewIncrement([]byte("other"), 1))).Outcome)

	update := peerpb.NewStateUpdate(writer.downtime.FillGap(58 * time.Minute).EncodeRow())
	writer.orderWrite(&peerpb.ForwardedWrite{Kind: &peerpb.ForwardedWrite_StateUpdate{StateUpdate: update}})
	require.Equal(t, []int64{8}, writer.runTransaction(txn.New(txn.NewIncrement(temporaryKey, 1))).Numbers.Decode())
	require.Equal(t, 2, writer.runExpiryAfter(59*time.Second))
	require.Equal(t, 1, writer.runExpiryAfter(time.Second))
}

func TestGapEndsWithTheLastTTL(t *testing.T) {
	for _, removeKey := range []func(*testWriter){
		func(w *testWriter) { w.runExpiryAfter(time.Hour) },
		func(w *testWriter) { w.runTransaction(txn.New(txn.NewPut(temporaryKey, nil))) },
		func(w *testWriter) { w.runTransaction(txn.New(txn.NewDelete(kv.Range{Key: temporaryKey}))) },
	} {
		writer := startTTLWriter(t, time.Hour)
		writer.restartWithoutSample()
		writer.runExpiryAfter(time.Second)
		require.True(t, writer.hasSavedGap())
		removeKey(writer)
		writer.runExpiryAfter(time.Second)
		require.False(t, writer.hasSavedGap())
		require.Equal(t, writer.store.GetHead().Cursor, lease.GetDowntime(writer.store.GetHead().State).UnmeasuredCursor)
	}
}
