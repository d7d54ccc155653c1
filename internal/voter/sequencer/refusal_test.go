package sequencer

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/model/txn"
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
	require.Equal(t, batch.OutcomeIDReused, incrementKey("counter"))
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
	require.Equal(t, batch.OutcomeIDReused, closeIncrement("counter"))
}

func TestWriterWithoutTheSecretAnswersUnknown(t *testing.T) {
	writer, incrementKey := newWriterWithRefusedIncrement(t)
	writer.saveBatches(len(writer.unsaved))
	writer.replaceSequencer()
	writer.SetRefusalSecret(RefusalSecret{1})
	require.Equal(t, batch.OutcomeExpired, incrementKey("text"))
	require.Equal(t, batch.OutcomeExpired, incrementKey("counter"))
}

func TestFingerprintOfARefusalDependsOnTheSecret(t *testing.T) {
	fingerprints := map[uint32]bool{}
	for _, secret := range []RefusalSecret{{1}, {2}, {1}} {
		writer := newUpgradedWriter(t)
		writer.saveTransaction(txn.NewPut([]byte("existing"), nil))
		writer.replaceSequencer()
		writer.SetRefusalSecret(secret)
		entry := writer.orderAttempt(billing, newTransactionWrite(newConditionalPut("existing", "guess", 0)))
		require.Equal(t, batch.OutcomeConditionFailed, entry.Outcome)
		fingerprints[entry.Fingerprint] = true
	}
	require.Len(t, fingerprints, 2)
}
