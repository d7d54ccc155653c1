package continuous

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/clusterstate"
	"github.com/dosmark/tidemark/internal/model/kv"
)

func TestRestoreWithinABatchHasTheLockOfItsCursor(t *testing.T) {
	j := newScriptedJournal(t)
	const progressKey = "tidemark/migrate-etcd/policy%2F"
	lock, baseCursor := clusterstate.Change{Table: clusterstate.PrefixLocks, Key: "policy/", Value: "policy0"}, j.GetCursor()
	j.appendPut("a")
	j.appendPut(progressKey)
	j.ChangeState(lock)
	j.appendPut("b")
	first := j.sealBatch(time.Now())
	progress, err := j.node.Store.GetMetadata([]byte(progressKey), j.GetCursor())
	require.NoError(t, err)
	j.appendPut("c")
	j.AppendEntry(batch.Entry{RequestResult: batch.RequestResult{Cursor: j.GetCursor() + 1}}, []batch.Change{{Record: kv.Record{Key: []byte(progressKey)}, Previous: progress}})
	j.ChangeState(clusterstate.Change{Table: lock.Table, Key: lock.Key})
	j.appendPut("d")
	j.storeBatches(first, j.sealBatch(time.Now()))

	for count, isLocked := range []bool{false, false, true, true, true, false, false} {
		cursor := baseCursor + uint64(count)
		require.Equal(t, isLocked, j.requireRestored(Target{Cursor: cursor}, cursor).Cluster.State.GetRow(lock.Table, lock.Key).Value != "", "after %d writes", count)
	}
}

func TestRestoreWithinABatchOmitsALaterUpdate(t *testing.T) {
	j := newScriptedJournal(t)
	rows := []clusterstate.Change{{Table: clusterstate.Revocations, Key: "key", Value: "revoked"}, {Table: clusterstate.Settings, Key: "setting", Value: "changed"}}
	baseCursor := j.GetCursor()
	j.appendPut("a")
	j.appendPut("b")
	j.ChangeState(rows...)
	j.AppendEntry(batch.Entry{RequestResult: batch.RequestResult{Cursor: j.GetCursor()}, RequestID: newRequestID("update"), IsRetained: true}, nil)
	j.appendPut("c")
	j.storeBatches(j.sealBatch(time.Now()))

	for count, hasUpdate := range []bool{false, false, true, true} {
		cursor := baseCursor + uint64(count)
		restored := j.requireRestored(Target{Cursor: cursor}, cursor)
		for _, row := range rows {
			require.Equal(t, hasUpdate, restored.Cluster.State.GetRow(row.Table, row.Key).Value != "", "%s after %d writes", row.Key, count)
		}
		_, hasRequestID := restored.RetainedRequests.Lookup(newRequestID("update"))
		require.Equal(t, hasUpdate, hasRequestID, "after %d writes", count)
	}
}
