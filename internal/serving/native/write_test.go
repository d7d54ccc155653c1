package native

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/internal/serving/forward"
)

// F1 accepts writer_changed in place of this code, so it would not detect a wrong mapping.
func TestFailedSyncIsReportedAsStorageFailed(t *testing.T) {
	result := forward.Result{Err: fmt.Errorf("%w: input/output error", forward.ErrStorageFailed)}
	require.Equal(t, api.WriteCode_WRITE_CODE_STORAGE_FAILED, getWriteCode(result))
}

// A node of release 0.2.0 ignores the field push.
func TestSmallPushEqualsTheOrdinaryTransaction(t *testing.T) {
	const put = api.OperationType_OPERATION_TYPE_PUT
	operations := []*api.Operation{{Type: put, Key: []byte("b")}, {Type: put, Key: []byte("a")}}
	expected, err := convertWrite(&api.TransactRequest{Operations: operations})
	require.NoError(t, err)
	repeated, err := convertWrite(&api.TransactRequest{Operations: operations, Push: true})
	require.NoError(t, err)
	require.False(t, repeated.Transaction.IsPush)
	repeated.Transaction, repeated.UnsortedPush = repeated.UnsortedPush, nil
	require.Equal(t, expected, repeated)
}

func TestSmallPushIsSortedStablyByKey(t *testing.T) {
	const put = api.OperationType_OPERATION_TYPE_PUT
	putA, putB := &api.Operation{Type: put, Key: []byte("a")}, &api.Operation{Type: put, Key: []byte("b")}
	deleteB := &api.Operation{Type: api.OperationType_OPERATION_TYPE_DELETE, Key: []byte("b")}
	expected, err := convertWrite(&api.TransactRequest{Operations: []*api.Operation{putA, deleteB, putB}})
	require.NoError(t, err)
	push, err := convertWrite(&api.TransactRequest{Operations: []*api.Operation{deleteB, putB, putA}, Push: true})
	require.NoError(t, err)
	require.Equal(t, expected.Transaction, push.Transaction)
}
