package txn

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/model/kv"
)

func TestCheckDistinctKeys(t *testing.T) {
	put, otherPut := NewPut([]byte("a/1"), nil), NewPut([]byte("b"), nil)
	deletePrefix, deleteAll := NewDelete(kv.NewPrefixRange([]byte("a/"))), NewDelete(kv.NewPrefixRange(nil))
	nest := func(then, otherwise *Operation) *Operation {
		return &Operation{Kind: Kind_KIND_NESTED, Nested: &Transaction{Then: []*Operation{then}, Else: []*Operation{otherwise}}}
	}
	for _, operations := range [][]*Operation{{put}, {put, otherPut}, {deletePrefix, deleteAll}, {deletePrefix, otherPut}, {nest(put, put)}, {nest(put, deleteAll)}} {
		require.NoError(t, CheckDistinctKeys(New(operations...)), "%v", operations)
	}
	for _, operations := range [][]*Operation{{put, put}, {put, deletePrefix}, {deleteAll, put}, {put, nest(otherPut, put)}, {nest(put, put), nest(otherPut, deletePrefix)}} {
		require.ErrorIs(t, CheckDistinctKeys(New(operations...)), ErrDuplicateKey, "%v", operations)
	}
}
