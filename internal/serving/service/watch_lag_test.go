package service_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/serving/service"
	"github.com/dosmark/tidemark/internal/store"
	"github.com/dosmark/tidemark/internal/store/archive"
	"github.com/dosmark/tidemark/internal/testing/testnode"
)

// checkWatchIsStaleUntilCurrent saves some changes, and watches them once isOld is true for the cursor of the last.
func checkWatchIsStaleUntilCurrent(t *testing.T, node *testnode.Instance, expectedReason string, isOld func(cursor uint64) bool) {
	firstCursor, lastCursor := node.Put(t, "key", ""), uint64(0)
	for range 5 {
		lastCursor = node.Put(t, "key", string(make([]byte, 300<<10)))
	}
	testnode.WaitUntil(t, "the changes are old", func() bool { return isOld(lastCursor) })
	staleCount, errCurrent := 0, errors.New("the watch is current")
	err := node.Service.RunWatch(testnode.NewContext(t), service.WatchOptions{Keys: allKeys, FirstCursor: firstCursor}, func(update service.Update) error {
		if update.Cursor == lastCursor {
			require.Empty(t, update.StaleReason)
			return errCurrent
		}
		staleCount++
		require.Equal(t, expectedReason, update.StaleReason)
		require.Zero(t, update.LiveDuration)
		return nil
	})
	require.ErrorIs(t, err, errCurrent)
	require.NotZero(t, staleCount)
}

func TestWatchIsStaleWhileItReplaysAnArchiveThatAnswersAtOnce(t *testing.T) {
	t.Parallel()
	options := testnode.Options{Store: store.Options{Retention: store.Retention{MaxAge: time.Second}}}
	options.Service.ReadArchive = func(_ context.Context, query archive.Query) (archive.Page, error) {
		return archive.Page{Next: archive.NewPositionAfter(query.Start.Cursor)}, nil
	}
	node := testnode.Start(t, options)
	checkWatchIsStaleUntilCurrent(t, node, kv.StalledReplayReason, func(cursor uint64) bool { return node.Store.GetHead().TrimCursor == cursor })
}

func TestWatchIsStaleWhileItIsBehindItsNodesStore(t *testing.T) {
	t.Parallel()
	node := testnode.Start(t, testnode.Options{})
	checkWatchIsStaleUntilCurrent(t, node, kv.LaggingWatchReason, func(cursor uint64) bool { return node.Store.HasOlderChange(cursor-1, time.Second) })
}

func TestWatchIsStaleUntilItHasTheChangesOfItsNodesOutage(t *testing.T) {
	t.Parallel()
	node := testnode.Start(t, testnode.Options{})
	node.Liveness.SetFault("test", "the node applies a backlog")
	checkWatchIsStaleUntilCurrent(t, node, kv.LaggingWatchReason, func(uint64) bool {
		node.Writer.SetPaused(true) // A put can return before the writer has passed its batch to Liveness.
		node.Liveness.ClearFault("test")
		return true
	})
}
