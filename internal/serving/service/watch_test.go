package service_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/dev/faultfs"
	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/model/txn"
	"github.com/dosmark/tidemark/internal/platform/syncutil"
	"github.com/dosmark/tidemark/internal/platform/vfs"
	"github.com/dosmark/tidemark/internal/serving/admission"
	"github.com/dosmark/tidemark/internal/serving/service"
	"github.com/dosmark/tidemark/internal/store"
	"github.com/dosmark/tidemark/internal/testing/testnode"
)

type testWatch struct {
	*service.Watch
	ctx   context.Context
	ready syncutil.Wakeup
}

func openWatch(t *testing.T, node *testnode.Instance, options service.WatchOptions) testWatch {
	ready := syncutil.NewWakeup()
	watch, err := node.Service.OpenWatch(t.Context(), options, ready.Notify)
	require.NoError(t, err)
	t.Cleanup(watch.Close)
	return testWatch{watch, testnode.NewContext(t), ready}
}

func (w testWatch) waitAndPoll() (service.Update, error) {
	select {
	case <-w.ready:
		return w.Poll()
	case <-w.ctx.Done():
		return service.Update{}, w.ctx.Err()
	}
}

func (w testWatch) collectThrough(t *testing.T, cursor uint64) (updates []service.Update) {
	for w.GetCursor() < cursor {
		update, err := w.waitAndPoll()
		require.NoError(t, err)
		updates = append(updates, update)
	}
	return updates
}

func describeEvent(key string, cursor uint64) string { return fmt.Sprintf("%s@%d", key, cursor) }

// Watches of random ranges start at random cursors while writes continue, and some read slowly.
func TestEveryWatchDeliversExactlyItsChanges(t *testing.T) {
	const watchCount, lastCursor = 200, 1500
	node := testnode.Start(t, testnode.Options{})
	random := rand.New(rand.NewPCG(1, 0))
	drawKey := func() []byte { return fmt.Appendf(nil, "%o", 1+random.IntN(1<<random.IntN(10))) }
	errDone := errors.New("the watch has reached the last cursor")
	var watchers sync.WaitGroup
	options, delivered := make([]service.WatchOptions, watchCount), make([][]string, watchCount)
	startWatch := func(i int) {
		keys := []kv.Range{{Key: drawKey()}, kv.NewPrefixRange(drawKey()), {Key: drawKey(), End: drawKey()}, {Key: drawKey(), End: []byte{0}}}
		options[i] = service.WatchOptions{Keys: keys[i%len(keys)], FirstCursor: 1 + random.Uint64N(lastCursor)}
		watchers.Go(func() {
			previousCursor := uint64(0)
			assert.Equal(t, errDone, node.Service.RunWatch(testnode.NewContext(t), options[i], func(update service.Update) error {
				assert.GreaterOrEqual(t, update.Cursor, previousCursor)
				for _, event := range update.Events {
					assert.Greater(t, event.Cursor, previousCursor, "progress overtook an event")
					delivered[i] = append(delivered[i], describeEvent(string(event.Key), event.Cursor))
				}
				time.Sleep(time.Duration(i%5) * time.Millisecond)
				if previousCursor = update.Cursor; update.Cursor == lastCursor {
					return errDone
				}
				return nil
			}))
		})
	}

	keysByCursor := make([][]byte, lastCursor+1)
	for cursor := 2; cursor <= lastCursor; cursor++ {
		if cursor%7 == 0 && cursor/7 <= watchCount {
			startWatch(cursor/7 - 1)
		}
		keysByCursor[cursor] = drawKey()
		node.Write(t, txn.NewPut(keysByCursor[cursor], make([]byte, 1000)))
	}
	watchers.Wait()
	for i, watch := range options {
		var expected []string
		for cursor := max(watch.FirstCursor, 2); cursor <= lastCursor; cursor++ {
			if watch.Keys.ContainsKey(keysByCursor[cursor]) {
				expected = append(expected, describeEvent(string(keysByCursor[cursor]), cursor))
			}
		}
		require.Equal(t, expected, delivered[i], "watch of %v from cursor %d", watch.Keys, watch.FirstCursor)
	}
	require.Zero(t, node.Service.GetStatus().WatchCount)
}

// countingFS counts the reads of its files.
type countingFS struct {
	vfs.FS
	readCount *atomic.Int64
}

func (fs countingFS) OpenFile(path string, mode vfs.Mode) (vfs.File, error) {
	file, err := fs.FS.OpenFile(path, mode)
	return countingFile{file, fs.readCount}, err
}

type countingFile struct {
	vfs.File
	readCount *atomic.Int64
}

func (f countingFile) ReadAt(data []byte, offset int64) (int, error) {
	f.readCount.Add(1)
	return f.File.ReadAt(data, offset)
}

func TestLaggingWatchesShareDiskReads(t *testing.T) {
	const watchCount, writeCount = 50, 100
	var readCount atomic.Int64
	disk := countingFS{faultfs.NewMemory(1), &readCount}
	node := testnode.Start(t, testnode.Options{Store: store.Options{FS: disk, SegmentSize: 256 << 10}})
	var expected []string
	var cursor uint64
	for i := range writeCount {
		expected = append(expected, fmt.Sprintf("%010000d", i))
		cursor = node.Put(t, "key", expected[i])
	}
	testnode.WaitUntil(t, "the first batch is only on disk", func() bool { return !node.Store.IsInMemory(0) })
	readCount.Store(0)

	watches, delivered := make([]testWatch, watchCount), make([][]string, watchCount)
	for i := range watches {
		watches[i] = openWatch(t, node, service.WatchOptions{Keys: allKeys, FirstCursor: 1})
	}
	for slices.ContainsFunc(watches, func(watch testWatch) bool { return watch.GetCursor() < cursor }) {
		for i, watch := range watches {
			update, err := watch.Poll()
			require.NoError(t, err)
			for _, event := range update.Events {
				delivered[i] = append(delivered[i], string(event.Value))
			}
		}
	}
	for i := range watches {
		require.True(t, slices.Equal(expected, delivered[i]), "watch %d delivered other values", i)
	}
	require.Positive(t, readCount.Load())
	require.Less(t, readCount.Load(), int64(watchCount))
}

func TestLargeTransactionIsSplitAndReportedAtItsEnd(t *testing.T) {
	node := testnode.Start(t, testnode.Options{})
	watch := openWatch(t, node, service.WatchOptions{Keys: allKeys})
	expected := []string{describeEvent("before", node.Put(t, "before", ""))}
	var operations []*txn.Operation
	for i := range 20 {
		operations = append(operations, txn.NewPut(fmt.Appendf(nil, "key/%02d", i), make([]byte, 100<<10)))
		expected = append(expected, describeEvent(string(operations[i].Key), 3))
	}
	node.Write(t, operations...)

	var delivered []string
	updates := watch.collectThrough(t, 3)
	for _, update := range updates {
		require.LessOrEqual(t, len(update.Events), 4)
		for _, event := range update.Events {
			delivered = append(delivered, describeEvent(string(event.Key), event.Cursor))
		}
		require.Equal(t, len(delivered) == len(expected), update.Cursor == 3)
	}
	require.Equal(t, expected, delivered)
}

func TestPollThroughStopsAtItsCursor(t *testing.T) {
	node := testnode.Start(t, testnode.Options{})
	watch := openWatch(t, node, service.WatchOptions{Keys: kv.Range{Key: []byte("watched")}})
	cursors := []uint64{node.Put(t, "other", ""), node.Put(t, "watched", ""), node.Put(t, "other", ""), node.Put(t, "watched", "")}
	for i, cursor := range cursors {
		update, err := watch.PollThrough(cursor)
		require.NoError(t, err)
		require.Equal(t, cursor, update.Cursor)
		require.Len(t, update.Events, i%2)
	}
}

func TestOnlyAWatchThatMissedItsChangesIsTrimmed(t *testing.T) {
	node := testnode.Start(t, testnode.Options{Store: store.Options{Retention: store.Retention{MinAge: time.Nanosecond}}})
	unread := openWatch(t, node, service.WatchOptions{Keys: allKeys})
	idle := openWatch(t, node, service.WatchOptions{Keys: kv.NewPrefixRange([]byte("idle/"))})
	reading := openWatch(t, node, service.WatchOptions{Keys: allKeys})
	var cursor uint64
	for range 10 {
		cursor = node.Put(t, "busy", "")
	}
	reading.collectThrough(t, cursor)
	node.Compact(t, cursor)
	testnode.WaitUntil(t, "the store trims", func() bool { return node.Store.GetHead().TrimCursor > 1 })

	_, err := unread.Poll()
	require.ErrorIs(t, err, store.ErrTrimmed)
	updates := idle.collectThrough(t, node.Put(t, "idle/1", ""))
	require.Len(t, updates[len(updates)-1].Events, 1)

	_, err = node.Service.OpenWatch(t.Context(), service.WatchOptions{Keys: allKeys, FirstCursor: cursor - 1}, func() {})
	require.Equal(t, &store.TrimmedError{TrimCursor: cursor}, err)
	updates = openWatch(t, node, service.WatchOptions{Keys: allKeys, FirstCursor: cursor}).collectThrough(t, cursor)
	require.Equal(t, cursor, updates[0].Events[0].Cursor)
}

func TestWatchHearsEveryStalePeriod(t *testing.T) {
	node := testnode.Start(t, testnode.Options{})
	watch := openWatch(t, node, service.WatchOptions{Keys: allKeys})
	pollReason := func() string {
		update, err := watch.waitAndPoll()
		require.NoError(t, err)
		return update.StaleReason
	}
	node.Liveness.SetFault("test", "upstream lost")
	require.Equal(t, "upstream lost", pollReason())
	node.Liveness.ClearFault("test")
	require.Empty(t, pollReason())

	node.Writer.FailOver() // This period is over before the watch polls.
	require.Contains(t, pollReason(), "injected failure")
	require.Empty(t, pollReason())
}

func TestWritesDoNotWakeWatchesOfOtherKeys(t *testing.T) {
	const watchCount, writeCount = 1000, 500
	node := testnode.Start(t, testnode.Options{})
	start := time.Now()
	var wakeCount atomic.Int64
	for i := range watchCount {
		watch, err := node.Service.OpenWatch(t.Context(), service.WatchOptions{Keys: kv.NewPrefixRange(fmt.Append(nil, "idle/", i))}, func() { wakeCount.Add(1) })
		require.NoError(t, err)
		defer watch.Close()
	}
	busy := openWatch(t, node, service.WatchOptions{Keys: kv.NewPrefixRange([]byte("busy"))})
	for range writeCount {
		busy.collectThrough(t, node.Put(t, "busy", ""))
	}
	heartbeatCount := int64(time.Since(start)/service.HeartbeatInterval) + 1
	require.LessOrEqual(t, wakeCount.Load(), heartbeatCount*watchCount)
}

func TestWatchesAreLimitedAndEndWithTheService(t *testing.T) {
	node := startWithLimits(t, admission.Limits{WatchCount: 1})
	watch := openWatch(t, node, service.WatchOptions{Keys: allKeys})
	_, err := node.Service.OpenWatch(t.Context(), service.WatchOptions{Keys: allKeys}, func() {})
	require.ErrorIs(t, err, service.ErrOverloaded)

	node.StopService()
	<-node.Service.GetStopChannel()
	_, err = watch.waitAndPoll()
	require.ErrorIs(t, err, service.ErrUnavailable)
}
