package native_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/internal/testing/knownbug"
	"github.com/dosmark/tidemark/internal/testing/testnode"
	"github.com/dosmark/tidemark/internal/testing/testtls"
)

func TestRetryThatLosesItsExcludedKeysRepeatsTheOutcome(t *testing.T) {
	node, ctx := testnode.Start(t, testnode.Options{}), testnode.NewContext(t)
	client := api.NewTidemarkClient(node.Connect(t, testtls.GetClientConfig()))
	put, err := client.Put(ctx, &api.PutRequest{Key: []byte("p/.heartbeat")})
	require.NoError(t, err)
	unchanged := &api.PrefixState{Prefix: []byte("p/"), Cursor: put.Cursor, KeyCount: 1, ExcludedKeys: []*api.ExcludedKey{{Key: []byte("p/.heartbeat")}}}
	request := &api.TransactRequest{
		Conditions: []*api.Condition{{Unchanged: unchanged}},
		Operations: []*api.Operation{{Type: api.OperationType_OPERATION_TYPE_PUT, Key: []byte("p/key")}},
		Options:    &api.WriteOptions{RequestId: "apply"},
	}
	first, err := client.Transact(ctx, request)
	require.NoError(t, err)
	require.Equal(t, api.Outcome_OUTCOME_SAVED, first.Outcome)

	unchanged.ExcludedKeys = nil // A node of 0.4.0 ignores the field.
	retry, err := client.Transact(ctx, request)
	require.NoError(t, err)
	if retry.Outcome == api.Outcome_OUTCOME_REFUSED {
		err = fmt.Errorf("the retry of a saved write is refused with %v", retry.Code)
	}
	knownbug.ExpectFailure(t, "K1063", err, "REQUEST_ID_REUSED")
}
