package peerpb

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/model/txn"
)

func TestForwardRequestBoundsNesting(t *testing.T) {
	transaction := txn.New(txn.NewPut([]byte("k"), nil))
	for depth := 1; depth <= 4*kv.MaxTransactionDepth; depth++ {
		data, err := (&ForwardRequest{Writes: []*ForwardedWrite{{Kind: &ForwardedWrite_Transaction{Transaction: transaction}}}}).MarshalVT()
		require.NoError(t, err)
		err = new(ForwardRequest).UnmarshalOwned(data)
		if depth <= kv.MaxTransactionDepth {
			require.NoError(t, err, "depth %d", depth)
		} else if depth == 4*kv.MaxTransactionDepth {
			require.ErrorContains(t, err, "nested")
		}
		transaction = txn.New(&txn.Operation{Kind: txn.Kind_KIND_NESTED, Nested: transaction})
	}
}
