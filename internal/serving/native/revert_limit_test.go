//go:build !race

// The race detector would extend these 500,000 changes from 4 s to 45 s.

package native_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/model/txn"
	"github.com/dosmark/tidemark/internal/testing/testnode"
)

func TestRevertIgnoresKeysThatWereCreatedAndDeleted(t *testing.T) {
	node := testnode.Start(t, testnode.Options{HasArchive: true})
	toCursor := node.Put(t, "a/key", "old")
	operations := make([]*txn.Operation, 1000)
	for keyCount := 0; keyCount <= kv.MaxScannedKeyCount; keyCount += len(operations) {
		for i := range operations {
			operations[i] = txn.NewPut(fmt.Append(nil, "a/t/", keyCount+i), nil)
		}
		node.Write(t, operations...)
		node.Write(t, txn.NewDelete(kv.NewPrefixRange([]byte("a/t/"))))
	}
	plan, err := api.NewTidemarkClient(node.Connect(t, nil)).PlanRevert(t.Context(), &api.PlanRevertRequest{Prefix: []byte("a/"), ToCursor: toCursor})
	require.NoError(t, err)
	require.Empty(t, plan.Transaction.Operations)
}
