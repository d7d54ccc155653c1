package service_test

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/model/clusterstate"
	"github.com/dosmark/tidemark/internal/model/schema"
	"github.com/dosmark/tidemark/internal/model/txn"
	"github.com/dosmark/tidemark/internal/serving/forward"
	"github.com/dosmark/tidemark/internal/serving/service"
	"github.com/dosmark/tidemark/internal/testing/testnode"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

// newSchemaUpdate returns a request that sets the schema of "a/", or deletes it if document is empty.
func newSchemaUpdate(t *testing.T, document string) forward.Request {
	row := clusterstate.Change{Table: clusterstate.Schemas, Key: "a/"}
	if document != "" {
		compiled, err := schema.New(row.Key, []byte(document))
		require.NoError(t, err)
		row = compiled.EncodeRow()
	}
	return forward.Request{StateUpdate: peerpb.NewStateUpdate(row)}
}

func newPutRequest(id, value string) service.WriteRequest {
	return service.WriteRequest{Request: forward.Request{ID: id, IsFirstAttempt: true, Transaction: txn.New(txn.NewPut([]byte("a/key"), []byte(value)))}}
}

// The node validates each write before it has the change, which the writer orders first.
func TestWriteFollowsTheSchemaThatPrecedesItInTheOrder(t *testing.T) {
	node := testnode.Start(t, testnode.Options{})
	ctx := testnode.NewContext(t)
	for i, step := range []struct{ document, expectedError string }{
		{`{"maximum": 4}`, `key "a/key", schema of prefix "a/": the value breaks rule "#/maximum"`},
		{`{"maximum": 5}`, ""},
		{`{"maximum": 6}`, ""},
		{`{"minimum": 6}`, `"#/minimum"`},
		{`{"type": "string"}`, `"#/type"`},
		{"", ""},
	} {
		node.Writer.SetPaused(true)
		node.Forwarder.Submit(newSchemaUpdate(t, step.document), func(result forward.Result) { assert.NoError(t, result.Err) })
		testnode.WaitUntil(t, "the writer holds the schema", node.Writer.HoldsStateUpdate)
		results := make(chan forward.Result, 2)
		node.Service.SubmitWrite(ctx, newPutRequest("streamed"+strconv.Itoa(i), "5"), func(result forward.Result) { results <- result })
		go func() { results <- node.Service.Write(ctx, newPutRequest("unary"+strconv.Itoa(i), "5")) }()
		testnode.WaitUntil(t, "both writes are validated", func() bool { return node.Forwarder.GetPendingCount() >= 3 })
		node.Writer.SetPaused(false)
		for range 2 {
			result := <-results
			if step.expectedError == "" {
				require.NoError(t, result.Err, step.document)
			} else {
				require.ErrorContains(t, result.Err, step.expectedError)
				require.Equal(t, forward.Refused, result.Outcome)
			}
		}
	}
}

func TestRetryKeepsItsOutcomeAcrossAChangeOfTheSchema(t *testing.T) {
	node := testnode.Start(t, testnode.Options{})
	ctx := testnode.NewContext(t)
	saved := node.Service.Write(ctx, newPutRequest("saved", "text"))
	require.NoError(t, node.Forwarder.Write(ctx, newSchemaUpdate(t, "{}")).Err)
	repeat := node.Service.Write(ctx, newPutRequest("saved", "text"))
	require.NoError(t, repeat.Err)
	require.Equal(t, saved.Cursor, repeat.Cursor)

	for range 2 {
		require.ErrorContains(t, node.Service.Write(ctx, newPutRequest("refused", "text")).Err, "not JSON")
	}
	require.NoError(t, node.Forwarder.Write(ctx, newSchemaUpdate(t, "")).Err)
	require.ErrorContains(t, node.Service.Write(ctx, newPutRequest("refused", "text")).Err, `key "a/key" violated one when its request ID was first used`)
}
