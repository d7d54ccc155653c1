package sequencer

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/model/txn"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

func TestWriterRefusesMalformedPushes(t *testing.T) {
	validate := func(transaction *txn.Transaction) error {
		return validateWrite(&peerpb.ForwardedWrite{Kind: newTransactionKind(transaction)})
	}
	first, second := txn.NewPut([]byte("a"), nil), txn.NewDelete(kv.Range{Key: []byte("b")})
	for _, valid := range []*txn.Transaction{
		{IsPush: true, Then: []*txn.Operation{first, second}},
		{Conditions: []*txn.Condition{txn.NewUnchangedCondition(kv.NewPrefixRange(nil), 1, 0)}},
	} {
		require.NoError(t, validate(valid))
	}
	for _, invalid := range []*txn.Transaction{
		{IsPush: true, Then: []*txn.Operation{second, first}},
		{IsPush: true, Else: []*txn.Operation{first}},
		{IsPush: true, Then: []*txn.Operation{txn.NewIncrement(first.Key, 1)}},
		{IsPush: true, Then: []*txn.Operation{{Key: first.Key, KeepValue: true}}},
		{IsPush: true, Then: []*txn.Operation{{Kind: txn.Kind_KIND_NESTED, Nested: txn.New(first)}}},
		{Conditions: []*txn.Condition{txn.NewUnchangedCondition(first.GetRange(), 1, 0)}},
	} {
		require.Error(t, validate(invalid), "%v", invalid)
	}
}
