package sequencer

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/model/txn"
)

func newLockOperation(kind txn.Kind, prefix string) *txn.Operation {
	keys := kv.NewPrefixRange([]byte(prefix))
	return &txn.Operation{Kind: kind, Key: keys.Key, End: keys.End}
}

func TestLockedPrefixAdmitsOnlyTransactionsThatNameTheLock(t *testing.T) {
	writer := newUpgradedWriter(t)
	requireOutcome := func(expected batch.Outcome, operations ...*txn.Operation) {
		t.Helper()
		entry := writer.orderWrite(newTransactionWrite(txn.New(operations...)))
		require.Equal(t, expected, entry.Outcome)
		require.NotContains(t, string(entry.Reason), "alice")
	}
	lock, put := newLockOperation(txn.Kind_KIND_LOCK, "b/"), txn.NewPut([]byte("b/alice"), nil)
	writer.saveTransaction(newLockOperation(txn.Kind_KIND_LOCK, "a/"), lock, put)
	writer.replaceSequencer()
	for _, operation := range []*txn.Operation{
		put, txn.NewPut([]byte("b/"), nil), txn.NewIncrement([]byte("a/count"), 1), txn.NewDelete(kv.Range{Key: put.Key}),
		newLockOperation(txn.Kind_KIND_LOCK, ""), newLockOperation(txn.Kind_KIND_LOCK, "b/c"), newLockOperation(txn.Kind_KIND_UNLOCK, "b/c"),
	} {
		requireOutcome(batch.OutcomePrefixLocked, operation)
	}
	requireOutcome(batch.OutcomeApplied, txn.NewPut([]byte("b"), nil), txn.NewPut([]byte("b0"), nil))
	requireOutcome(batch.OutcomeApplied, lock, put)
	requireOutcome(batch.OutcomeApplied, newLockOperation(txn.Kind_KIND_UNLOCK, "b/"))
	requireOutcome(batch.OutcomeApplied, put)

	for i := range maxLockCount - 1 {
		requireOutcome(batch.OutcomeApplied, newLockOperation(txn.Kind_KIND_LOCK, fmt.Sprint(i, "/")))
	}
	requireOutcome(batch.OutcomeInvalid, lock)
}

func TestRefusedTransactionLocksNothing(t *testing.T) {
	writer := newUpgradedWriter(t)
	transaction := newConditionalPut("key", "", 7)
	transaction.Then = append(transaction.Then, newLockOperation(txn.Kind_KIND_LOCK, ""))
	require.Equal(t, batch.OutcomeConditionFailed, writer.orderWrite(newTransactionWrite(transaction)).Outcome)
	require.Equal(t, batch.OutcomeApplied, writer.orderWrite(newTransactionWrite(newConditionalPut("key", "", 0))).Outcome)
}

func TestLockNeedsTheUpgrade(t *testing.T) {
	entry := newTestWriter(t).orderWrite(newTransactionWrite(txn.New(newLockOperation(txn.Kind_KIND_LOCK, ""))))
	require.Equal(t, batch.OutcomeInvalid, entry.Outcome)
	require.Contains(t, string(entry.Reason), "admin upgrade")
}
