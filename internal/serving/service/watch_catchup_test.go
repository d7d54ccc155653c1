package service_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/model/txn"
	"github.com/dosmark/tidemark/internal/platform/syncutil"
	"github.com/dosmark/tidemark/internal/serving/admission"
	"github.com/dosmark/tidemark/internal/serving/service"
	"github.com/dosmark/tidemark/internal/store"
	"github.com/dosmark/tidemark/internal/store/archive"
	"github.com/dosmark/tidemark/internal/testing/testnode"
)

// An update has at most 256 steps, and a scan of the journal takes one for each batch.
func TestLaggingWatchSkipsTheChangesOfOtherKeys(t *testing.T) {
	t.Parallel()
	node := testnode.Start(t, testnode.Options{})
	firstCursor := node.Put(t, "other", "")
	var expected []string
	for _, operation := range []*txn.Operation{txn.NewPut([]byte("watched/a"), nil), txn.NewDelete(kv.Range{Key: []byte("watched/a")}), txn.NewPut([]byte("watched/b"), nil)} {
		for range 300 {
			node.Put(t, "other", "")
		}
		expected = append(expected, describeEvent(string(operation.Key), node.Write(t, operation)))
	}
	lastCursor := node.Put(t, "other", "")
	for _, keys := range []kv.Range{kv.NewPrefixRange([]byte("watched/")), {Key: []byte("p"), End: []byte{0}}} {
		update, err := openWatch(t, node, service.WatchOptions{Keys: keys, FirstCursor: firstCursor}).PollThrough(lastCursor)
		require.NoError(t, err)
		var delivered []string
		for _, event := range update.Events {
			delivered = append(delivered, describeEvent(string(event.Key), event.Cursor))
		}
		require.Equal(t, expected, delivered)
		require.Equal(t, lastCursor, update.Cursor)
	}
}

// A search lists at most 256 changes, and reads every key of its range.
func TestLaggingWatchOfManyKeysCostsLittleMoreThanAScan(t *testing.T) {
	t.Parallel()
	const keyCount, eventCount, putsPerTransaction = 100_000, 2000, 1000
	node := testnode.Start(t, testnode.Options{})
	putKeys := func(prefix string) (cursor uint64) {
		for firstIndex := 0; firstIndex < keyCount; firstIndex += putsPerTransaction {
			puts := make([]*txn.Operation, putsPerTransaction)
			for index := range puts {
				puts[index] = txn.NewPut(fmt.Append(nil, prefix, firstIndex+index), nil)
			}
			cursor = node.Write(t, puts...)
		}
		return cursor
	}
	firstCursor := putKeys("watched/") + 1
	for range eventCount {
		for _, key := range []string{"watched/0", "other", "other"} {
			node.Put(t, key, "")
		}
	}
	putKeys("other/")
	lastCursor := putKeys("other/")
	controller := admission.NewController(admission.Limits{}, slog.New(slog.DiscardHandler))
	call, err := controller.BeginCall(controller.StreamingCalls, "client")
	require.NoError(t, err)
	options := service.WatchOptions{Keys: kv.NewPrefixRange([]byte("watched/")), FirstCursor: firstCursor}
	watch, err := node.Service.OpenWatch(admission.WithCall(t.Context(), call), options, func() {})
	require.NoError(t, err)
	defer watch.Close()
	deliveredCount := 0
	for watch.GetCursor() < lastCursor {
		update, err := watch.PollThrough(lastCursor)
		require.NoError(t, err)
		deliveredCount += len(update.Events)
	}
	require.Equal(t, eventCount, deliveredCount)
	reports := controller.GetReports()
	slots := reports[slices.IndexFunc(reports, func(report admission.Report) bool { return report.Name == "steps of bulk work" })]
	const scanSlotCount = 40
	require.Less(t, slots.Clients[0].GrantedCount, int64(2*scanSlotCount))
}

// queuedArchive is a node that retains only a few changes, with an empty archive. The reads of the call in ctx queue until resumeReads.
type queuedArchive struct {
	*testnode.Instance
	ctx       context.Context
	grant     admission.Grant
	readCount atomic.Int64
	// onFirstRead, if set, runs during the first read, whose page then covers one cursor.
	onFirstRead func()
	// options selects a watch from a trimmed cursor.
	options service.WatchOptions
}

const retainedCount = 8

func startQueuedArchive(t *testing.T) *queuedArchive {
	a := new(queuedArchive)
	options := testnode.Options{Store: store.Options{Retention: store.Retention{MinAge: time.Nanosecond, MaxChanges: retainedCount}}}
	options.Service.ReadArchive = func(_ context.Context, query archive.Query) (archive.Page, error) {
		if a.readCount.Add(1) == 1 && a.onFirstRead != nil {
			a.onFirstRead()
			return archive.Page{Next: archive.NewPositionAfter(query.Start.Cursor)}, nil
		}
		return archive.Page{Next: query.End}, nil
	}
	a.Instance = testnode.Start(t, options)
	a.options = service.WatchOptions{Keys: kv.Range{Key: []byte("key")}, FirstCursor: a.saveTrimmedChange(t), Format: new(service.EventFormat)}
	controller := admission.NewController(admission.Limits{ResponseMemorySize: archive.PageMemorySize}, slog.New(slog.DiscardHandler))
	call, err := controller.BeginCall(controller.StreamingCalls, "client")
	require.NoError(t, err)
	a.ctx = admission.WithCall(testnode.NewContext(t), call)
	a.grant, err = call.BeginArchiveRead(a.ctx, archive.PageMemorySize)
	require.NoError(t, err)
	return a
}

// saveTrimmedChange saves further changes until the first and its successor are trimmed, and returns the cursor of the first.
func (a *queuedArchive) saveTrimmedChange(t *testing.T) uint64 {
	cursor := a.Put(t, "other", "")
	for range retainedCount + 1 {
		a.Put(t, "other", "")
	}
	testnode.WaitUntil(t, "the store has trimmed", func() bool { return a.Store.GetHead().TrimCursor > cursor })
	return cursor
}

// resumeReads first trims every change so far. It returns the cursor of the head.
func (a *queuedArchive) resumeReads(t *testing.T) uint64 {
	defer a.grant.Release()
	a.saveTrimmedChange(t)
	return a.Store.GetHead().Cursor
}

func TestReplayThatQueuesForLongerThanTheRetentionReadsOnePage(t *testing.T) {
	t.Parallel()
	node, errCurrent := startQueuedArchive(t), errors.New("the watch is current")
	var lastCursor uint64
	err := node.Service.RunWatch(node.ctx, node.options, func(update service.Update) error {
		if lastCursor == 0 {
			lastCursor = node.resumeReads(t)
		} else if update.Cursor == lastCursor {
			return errCurrent
		}
		return nil
	})
	require.ErrorIs(t, err, errCurrent)
	require.EqualValues(t, 1, node.readCount.Load())
}

func TestIdleWatchResumesAfterQueueingForLongerThanTheRetention(t *testing.T) {
	t.Parallel()
	node, ready := startQueuedArchive(t), syncutil.NewWakeup()
	watch, err := node.Service.OpenWatch(node.ctx, node.options, ready.Notify)
	require.NoError(t, err)
	defer watch.Close()
	testWatch{watch, node.ctx, ready}.collectThrough(t, node.resumeReads(t))
}

func TestIdleWatchResumesAfterALongWaitForItsSecondPage(t *testing.T) {
	t.Parallel()
	const queueDuration = 5500 * time.Millisecond
	node, ready := startQueuedArchive(t), syncutil.NewWakeup()
	node.onFirstRead = func() {
		go func() {
			grant, err := admission.GetCall(node.ctx).BeginArchiveRead(node.ctx, archive.PageMemorySize)
			if err == nil {
				time.AfterFunc(queueDuration, grant.Release)
			}
		}()
		time.Sleep(100 * time.Millisecond) // That read queues in front of the watch's second.
	}
	watch, err := node.Service.OpenWatch(node.ctx, node.options, ready.Notify)
	require.NoError(t, err)
	defer watch.Close()
	testWatch{watch, node.ctx, ready}.collectThrough(t, node.resumeReads(t))
}
