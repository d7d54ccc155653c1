package sequencer

import (
	"encoding/binary"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/model/txn"
	"github.com/dosmark/tidemark/internal/testing/knownbug"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

func (w *testWriter) saveTransaction(operations ...*txn.Operation) {
	w.orderWrite(newTransactionWrite(txn.New(operations...)))
	w.saveBatches(len(w.unsaved))
}

func TestReusedIDDoesNotRepeatARefusalThatIsFalseForItsWrite(t *testing.T) {
	newKeepingPut := func(key string) *txn.Transaction { return txn.New(&txn.Operation{Key: []byte(key), KeepLease: true}) }
	for refusal, transactions := range map[batch.Outcome][]*txn.Transaction{
		batch.OutcomeConditionFailed: {newConditionalPut("existing", "", 0), newConditionalPut("absent", "", 0)},
		batch.OutcomeKeyNotFound:     {newKeepingPut("absent"), newKeepingPut("existing"), txn.New(txn.NewPut([]byte("absent"), nil))},
	} {
		writer := newUpgradedWriter(t)
		writer.saveTransaction(txn.NewPut([]byte("existing"), nil))
		require.Equal(t, refusal, writer.orderAttempt(billing, newTransactionWrite(transactions[0])).Outcome)
		writer.saveTransaction(txn.NewDelete(kv.Range{Key: []byte("existing")}), txn.NewPut([]byte("absent"), nil))
		writer.replaceSequencer()

		require.Equal(t, refusal, writer.orderAttempt(billing, newTransactionWrite(transactions[0])).Outcome, "a retry")
		for _, other := range transactions[1:] {
			require.Equal(t, batch.OutcomeIDReused, writer.orderAttempt(billing, newTransactionWrite(other)).Outcome)
		}
	}
}

// newWriterWithRefusedIncrement returns a writer that has refused an increment of "text", and a function that reuses its request ID.
func newWriterWithRefusedIncrement(t *testing.T) (_ *testWriter, incrementKey func(string) batch.Outcome) {
	writer := newUpgradedWriter(t)
	writer.saveTransaction(txn.NewPut([]byte("text"), []byte("no integer")))
	incrementKey = func(key string) batch.Outcome {
		return writer.orderAttempt(billing, newTransactionWrite(txn.New(txn.NewIncrement([]byte(key), 1)))).Outcome
	}
	require.Equal(t, batch.OutcomeNotInteger, incrementKey("text"))
	return writer, incrementKey
}

func TestReusedIDOfARefusedIncrementIsReported(t *testing.T) {
	_, incrementKey := newWriterWithRefusedIncrement(t)
	require.Equal(t, batch.OutcomeIDReused, incrementKey("counter"))
	require.Equal(t, batch.OutcomeNotInteger, incrementKey("text"), "a retry")
}

func TestReusedIDOfARefusedIncrementIsReportedAfterAFailover(t *testing.T) {
	writer, incrementKey := newWriterWithRefusedIncrement(t)
	writer.saveBatches(len(writer.unsaved))
	writer.replaceSequencer()
	require.Equal(t, batch.OutcomeNotInteger, incrementKey("text"), "a retry")
	var err error
	if outcome := incrementKey("counter"); outcome != batch.OutcomeIDReused {
		require.Equal(t, batch.OutcomeNotInteger, outcome)
		err = errors.New("a different write got the first write's refusal")
	}
	knownbug.ExpectFailure(t, "K164", err, "the first write's refusal")
}

func TestCloseRequestOfAnotherWriteUnderARefusedIDIsReported(t *testing.T) {
	writer, _ := newWriterWithRefusedIncrement(t)
	closeIncrement := func(key string) batch.Outcome {
		write := &peerpb.ForwardedWrite{Kind: closeKind, RequestId: (&batch.RequestID{1})[:]} // The ID that orderAttempt uses.
		fingerprintKey := txn.GetFingerprintKey(writer.builder.GetCluster().State)
		write.KeyedFingerprint = new(txn.ComputeKeyedFingerprint(fingerprintKey, write.RequestId, txn.New(txn.NewIncrement([]byte(key), 1))))
		return writer.orderAttempt(billing, write).Outcome
	}
	require.Equal(t, batch.OutcomeNotInteger, closeIncrement("text"), "a retry")
	require.Equal(t, batch.OutcomeIDReused, closeIncrement("counter"))

	writer.saveBatches(len(writer.unsaved))
	writer.replaceSequencer()
	require.Equal(t, batch.OutcomeNotInteger, closeIncrement("text"), "a retry after a failover")
	var err error
	if outcome := closeIncrement("counter"); outcome != batch.OutcomeIDReused {
		require.Equal(t, batch.OutcomeNotInteger, outcome)
		err = errors.New("a different write got the first write's refusal")
	}
	knownbug.ExpectFailure(t, "K164", err, "the first write's refusal")
}

func TestRefusalCacheIsBoundedAndKeepsTheLatestUseOfAnID(t *testing.T) {
	var cache refusalCache
	retained := batch.Entry{RequestID: batch.RequestID{15: 1}, IsRetained: true}
	cache.addRefusal(&retained, 1)
	var evictable batch.Entry
	for i := range uint32(2*refusalGenerationLength + 1) {
		binary.LittleEndian.PutUint32(evictable.RequestID[:], i+1)
		cache.addRefusal(&evictable, i)
	}
	_, isFound := cache.findFingerprint(batch.RequestID{1})
	require.False(t, isFound)
	fingerprint, _ := cache.findFingerprint(retained.RequestID)
	require.EqualValues(t, 1, fingerprint)

	cache.addRefusal(&batch.Entry{RequestID: retained.RequestID}, 2)
	fingerprint, _ = cache.findFingerprint(retained.RequestID)
	require.EqualValues(t, 2, fingerprint)
}
