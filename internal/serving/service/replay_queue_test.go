package service_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/model/lineage"
	"github.com/dosmark/tidemark/internal/platform/syncutil"
	"github.com/dosmark/tidemark/internal/serving/admission"
	"github.com/dosmark/tidemark/internal/serving/forward"
	"github.com/dosmark/tidemark/internal/serving/service"
	"github.com/dosmark/tidemark/internal/store"
	"github.com/dosmark/tidemark/internal/store/archive"
	"github.com/dosmark/tidemark/internal/testing/testnode"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

const replayCount, replayedRoundCount = 20, 4

// checkQueuedReplays queues watches of different keys and start cursors for an archive, and requires that each gets exactly its changes.
// The archive ignores Subranges, as that of an earlier release does. editPage may change each answer. It returns the number of those.
func checkQueuedReplays(t *testing.T, editPage func(*archive.Page) error) int {
	var changes []archive.Change
	var readCount atomic.Int64
	options := testnode.Options{Store: store.Options{Retention: store.Retention{MinAge: time.Nanosecond}}}
	options.Service.ReadArchive = func(_ context.Context, query archive.Query) (archive.Page, error) {
		readCount.Add(1)
		page := archive.Page{Next: query.End, Changes: slices.DeleteFunc(slices.Clone(changes), func(change archive.Change) bool {
			return change.Cursor < query.Start.Cursor || !query.Keys.ContainsKey(change.Key)
		})}
		err := editPage(&page)
		return page, err
	}
	node := testnode.Start(t, options)
	for index := range replayCount * replayedRoundCount {
		key := fmt.Sprintf("%02d", index%replayCount)
		changes = append(changes, archive.Change{Key: []byte(key), Cursor: node.Put(t, key, "")})
	}
	lastCursor := node.Put(t, "other", "")
	node.Compact(t, lastCursor)
	testnode.WaitUntil(t, "the store has trimmed", func() bool { return node.Store.GetHead().TrimCursor+1 >= lastCursor })

	controller := admission.NewController(admission.Limits{ResponseMemorySize: archive.PageMemorySize}, slog.New(slog.DiscardHandler))
	call, err := controller.BeginCall(controller.StreamingCalls, "client")
	require.NoError(t, err)
	ctx := admission.WithCall(testnode.NewContext(t), call)
	grant, err := call.BeginArchiveRead(ctx, archive.PageMemorySize)
	require.NoError(t, err)
	var watchers sync.WaitGroup
	for index := range replayCount {
		// Every second watch starts after the first change of its key.
		watch := service.WatchOptions{Keys: kv.Range{Key: changes[index].Key}, FirstCursor: changes[index].Cursor + uint64(index%2)}
		var expected, delivered []string
		for _, change := range changes {
			if change.Cursor >= watch.FirstCursor && watch.Keys.ContainsKey(change.Key) {
				expected = append(expected, describeEvent(string(change.Key), change.Cursor))
			}
		}
		watchers.Go(func() {
			errCurrent := errors.New("the watch is current")
			assert.ErrorIs(t, node.Service.RunWatch(ctx, watch, func(update service.Update) error {
				for _, event := range update.Events {
					delivered = append(delivered, describeEvent(string(event.Key), event.Cursor))
				}
				if update.Cursor == lastCursor {
					return errCurrent
				}
				return nil
			}), errCurrent)
			assert.Equal(t, expected, delivered)
		})
		testnode.WaitUntil(t, "the watch is queued", func() bool {
			return slices.ContainsFunc(controller.GetReports(), func(report admission.Report) bool { return report.WaiterCount == index+1 })
		})
	}
	grant.Release()
	watchers.Wait()
	return int(readCount.Load())
}

func TestQueuedReplaysShareOnePage(t *testing.T) {
	t.Parallel()
	require.Equal(t, 1, checkQueuedReplays(t, func(*archive.Page) error { return nil }))
}

// Like a real archive's, a full page ends within the transaction of its last change.
func TestReplaysContinueAfterAFullSharedPage(t *testing.T) {
	t.Parallel()
	checkQueuedReplays(t, func(page *archive.Page) error {
		if len(page.Changes) > replayedRoundCount {
			page.Changes, page.Next = page.Changes[:replayedRoundCount], archive.Position{Cursor: page.Changes[replayedRoundCount-1].Cursor, Index: 1}
		}
		return nil
	})
}

func TestFailureOfASharedPageEndsNoWatch(t *testing.T) {
	t.Parallel()
	checkQueuedReplays(t, func(page *archive.Page) error {
		if len(page.Changes) > replayedRoundCount {
			return context.DeadlineExceeded
		}
		return nil
	})
}

func TestReplaysOfLargeValuesShareNoMoreThanThePagesMemory(t *testing.T) {
	t.Parallel()
	value := make([]byte, archive.PageMemorySize/replayedRoundCount/4)
	readCount := checkQueuedReplays(t, func(page *archive.Page) error {
		for index := range page.Changes {
			page.Changes[index].Value = value
		}
		return nil
	})
	require.GreaterOrEqual(t, readCount, replayCount/4)
}

// K1015. The archive answers each query with an empty page, like the shared query of the idle watch, which skips the gap.
func TestWatchFromWithinARestoreGapSharesNoPage(t *testing.T) {
	t.Parallel()
	node := startQueuedArchive(t)
	gap := lineage.Gap{SourceCursor: node.options.FirstCursor - 1, StartCursor: node.saveTrimmedChange(t)}
	err := node.Forwarder.Write(node.ctx, forward.Request{StateUpdate: peerpb.NewStateUpdate(gap.EncodeRow())}).Err
	require.NoError(t, err)
	openWatch := func(firstCursor uint64) testWatch {
		options, ready := node.options, syncutil.NewWakeup()
		options.FirstCursor = firstCursor
		watch, err := node.Service.OpenWatch(node.ctx, options, ready.Notify)
		require.NoError(t, err)
		t.Cleanup(watch.Close)
		return testWatch{watch, node.ctx, ready}
	}
	idle, changed := openWatch(gap.SourceCursor+1), openWatch(gap.SourceCursor+2)
	idle.collectThrough(t, node.resumeReads(t))
	testnode.WaitUntil(t, "the read of the archive has ended", func() bool {
		_, err = changed.Poll()
		return !changed.IsFetching()
	})
	require.ErrorIs(t, err, store.ErrTrimmed)
}
