package service_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/dev/faultfs"
	"github.com/dosmark/tidemark/internal/model/batch/batchtest"
	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/replica/liveness"
	"github.com/dosmark/tidemark/internal/serving/admission"
	"github.com/dosmark/tidemark/internal/serving/service"
	"github.com/dosmark/tidemark/internal/store"
	"github.com/dosmark/tidemark/internal/store/ttlclock"
	"github.com/dosmark/tidemark/internal/testing/testnode"
)

const joinerKeyCount = 100

// joiner is a service over a store that has a snapshot's index but none of its values.
type joiner struct {
	*testnode.Instance
	journal *batchtest.Journal
	// onFetch runs before each fetch, and its error fails that fetch.
	onFetch    func() error
	fetchCount int
}

func openStore(t *testing.T) *store.Store {
	opened, err := store.Open(store.Options{FS: faultfs.NewMemory(1), Directory: "store", Clock: clock.System{}})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, opened.Close()) })
	return opened
}

func copyIndex(t *testing.T, source, target *store.Store) {
	export, err := source.ExportSnapshot(false)
	require.NoError(t, err)
	defer export.Close()
	install := target.BeginInstall()
	for chunk, err := export.ReadChunk(); !errors.Is(err, io.EOF); chunk, err = export.ReadChunk() {
		require.NoError(t, errors.Join(err, install.AddChunk(chunk)))
	}
	require.NoError(t, install.Commit())
}

func newJoiner(t *testing.T) *joiner {
	j := &joiner{Instance: &testnode.Instance{Store: openStore(t)}, journal: batchtest.NewJournal(), onFetch: func() error { return nil }}
	peer := openStore(t)
	for i := range joinerKeyCount {
		require.NoError(t, peer.Apply(j.journal.BuildBatch(batchtest.Write{Key: fmt.Sprint("key/", i), Value: fmt.Append(nil, "value ", i)})))
	}
	copyIndex(t, peer, j.Store)
	fetchValues := func(_ context.Context, references []store.ValueRef) error {
		j.fetchCount++
		if err := j.onFetch(); err != nil {
			return err
		}
		records := make([]kv.Record, len(references))
		for i, value := range peer.ReadValues(references) {
			records[i] = kv.Record{Key: references[i].Key, Value: value, Metadata: kv.Metadata{Version: references[i].Version}}
		}
		return j.Store.FillValues(records)
	}
	j.Service = service.New(service.Options{
		TTLClock: new(ttlclock.Estimator),
		Store:    j.Store.Reader, Liveness: liveness.NewTracker(clock.System{}), Clock: clock.System{}, FetchValues: fetchValues, Forwarder: immediateBarriers{},
		Admission: admission.NewController(admission.Limits{}, slog.Default()),
	})
	var running sync.WaitGroup
	running.Go(func() { j.Service.Run(t.Context()) })
	t.Cleanup(running.Wait)
	j.Service.WaitUntilStarted(t.Context())
	return j
}

// immediateBarriers passes each barrier at once.
type immediateBarriers struct{ service.Forwarder }

func (immediateBarriers) PassBarrier(context.Context) (uint64, error) { return 0, nil }

func TestMissingValuesOfAPageAreFetchedTogether(t *testing.T) {
	j := newJoiner(t)
	var page service.Page
	_, err := j.Service.Read(t.Context(), service.ReadOptions{}, func(view service.View) (err error) {
		page, err = view.ListPage(allKeys, 0, true)
		return err
	})
	require.NoError(t, err)
	require.Len(t, page.Records, joinerKeyCount)
	for _, record := range page.Records {
		require.Equal(t, j.journal.Records[string(record.Key)], record)
	}
	require.Equal(t, 1, j.fetchCount)
}

func TestValueThatNoPeerSuppliesFailsTheRead(t *testing.T) {
	j := newJoiner(t)
	j.onFetch = func() error { return errors.New("no peer answers") }
	_, _, err := getValue(t.Context(), j.Instance, "key/1", service.ReadOptions{})
	require.ErrorIs(t, err, service.ErrUnavailable)
	require.ErrorContains(t, err, "no peer answers")
}

// A key is overwritten, and its old value trimmed everywhere, before a joiner has copied it.
func TestOverwrittenValueThatNoPeerHoldsIsTrimmedHistory(t *testing.T) {
	j := newJoiner(t)
	oldCursor := j.journal.GetCursor()
	j.onFetch = func() error {
		require.NoError(t, j.Store.Apply(j.journal.BuildBatch(batchtest.Write{Key: "key/1", Value: []byte("newer")})))
		return store.ErrValueMissing
	}
	value, header, err := getValue(t.Context(), j.Instance, "key/1", service.ReadOptions{})
	require.NoError(t, err)
	require.Equal(t, "newer", value)
	require.Equal(t, oldCursor+1, header.Cursor)

	_, _, err = getValue(t.Context(), j.Instance, "key/1", service.ReadOptions{AtCursor: oldCursor})
	require.ErrorIs(t, err, store.ErrTrimmed)
}

func TestHistoryWhosePeersAreUnreachableIsNotTrimmed(t *testing.T) {
	j := newJoiner(t)
	oldCursor := j.journal.GetCursor()
	j.deleteAllKeys(t)
	j.onFetch = func() error { return errors.New("no peer answers") }
	_, _, err := getValue(t.Context(), j.Instance, "key/1", service.ReadOptions{AtCursor: oldCursor})
	require.ErrorIs(t, err, service.ErrUnavailable)

	watch := openWatch(t, j.Instance, service.WatchOptions{Keys: allKeys, FirstCursor: oldCursor + 1, Format: previousValueFormat})
	for err = nil; err == nil; {
		var update service.Update
		update, err = watch.waitAndPoll()
		require.Empty(t, update.Encoded, "events without their previous values")
	}
	require.ErrorIs(t, err, service.ErrUnavailable)
}

var previousValueFormat = &service.EventFormat{WithPrevious: true, AppendEvent: func(buffer []byte, event *service.Event) []byte {
	return fmt.Appendf(buffer, "%s;", event.Previous.Value)
}}

func (j *joiner) deleteAllKeys(t *testing.T) (cursor uint64) {
	var deletes []batchtest.Write
	for key := range j.journal.Records {
		deletes = append(deletes, batchtest.Write{Key: key})
	}
	require.NoError(t, j.Store.Apply(j.journal.BuildBatch(deletes...)))
	return j.journal.GetCursor()
}

func TestWatchFetchesPreviousValuesTogetherAndInTheBackground(t *testing.T) {
	for fetchError, expectedCount := range map[error]int{nil: joinerKeyCount, store.ErrValueMissing: 0} {
		j, answers := newJoiner(t), make(chan error, 1)
		firstCursor, ctx := j.journal.GetCursor()+1, testnode.NewContext(t)
		lastCursor := j.deleteAllKeys(t)
		j.onFetch = func() error {
			select {
			case err := <-answers:
				return err
			case <-ctx.Done():
				return ctx.Err()
			}
		}
		watch := openWatch(t, j.Instance, service.WatchOptions{Keys: allKeys, FirstCursor: firstCursor, Format: previousValueFormat})
		update, err := watch.waitAndPoll()
		require.NoError(t, err)
		require.Empty(t, update.Encoded, "the poll must return before the peer answers")

		answers <- fetchError
		valueCount := 0
		for _, update := range watch.collectThrough(t, lastCursor) {
			for _, events := range update.Encoded {
				valueCount += bytes.Count(events.Buffer.Data, []byte("value"))
			}
		}
		require.Equal(t, expectedCount, valueCount)
		require.Equal(t, 1, j.fetchCount)
	}
}

func TestWatchOmitsNoPreviousValueThatAFullDiskCannotStore(t *testing.T) {
	j := newJoiner(t)
	options := service.WatchOptions{Keys: allKeys, FirstCursor: j.journal.GetCursor() + 1, Format: previousValueFormat}
	lastCursor := j.deleteAllKeys(t)
	j.onFetch = func() error { return store.ErrBacklogFull }
	watch := openWatch(t, j.Instance, options)
	update, err := watch.waitAndPoll()
	for ; err == nil; update, err = watch.waitAndPoll() {
		require.Empty(t, update.Encoded)
	}
	require.ErrorIs(t, err, service.ErrUnavailable)

	j.onFetch = func() error { return nil }
	valueCount := 0
	for _, update := range openWatch(t, j.Instance, options).collectThrough(t, lastCursor) {
		for _, events := range update.Encoded {
			valueCount += bytes.Count(events.Buffer.Data, []byte("value"))
		}
	}
	require.Equal(t, joinerKeyCount, valueCount)
}

func TestWatchFetchesPreviousValuesOfPendingBatchesTogether(t *testing.T) {
	j := newJoiner(t)
	firstCursor := j.journal.GetCursor() + 1
	var expected, delivered []byte
	for i := range joinerKeyCount {
		require.NoError(t, j.Store.Apply(j.journal.BuildBatch(batchtest.Write{Key: fmt.Sprint("key/", i)})))
		expected = fmt.Appendf(expected, "value %d;", i)
	}
	watch := openWatch(t, j.Instance, service.WatchOptions{Keys: allKeys, FirstCursor: firstCursor, Format: previousValueFormat})
	for _, update := range watch.collectThrough(t, j.journal.GetCursor()) {
		for _, events := range update.Encoded {
			delivered = append(delivered, events.Buffer.Data...)
		}
	}
	require.Equal(t, string(expected), string(delivered))
	require.Equal(t, 1, j.fetchCount)
}

func TestReadThatMustNotWaitFetchesNoValue(t *testing.T) {
	j := newJoiner(t)
	_, _, err := getValue(t.Context(), j.Instance, "key/1", service.ReadOptions{NoWait: true})
	require.ErrorIs(t, err, service.ErrUnavailable)
	require.Zero(t, j.fetchCount)
}

func TestWatchReportsChangesThatASnapshotSkipped(t *testing.T) {
	node := testnode.Start(t, testnode.Options{})
	watch := openWatch(t, node, service.WatchOptions{Keys: allKeys})
	node.Writer.SetPaused(true)

	peer, journal := openStore(t), batchtest.NewJournal()
	for range node.Store.GetHead().Index + 1 {
		require.NoError(t, peer.Apply(journal.BuildBatch(batchtest.Write{Key: "key", Value: []byte("skipped")})))
	}
	copyIndex(t, peer, node.Store)
	var err error
	for err == nil {
		var update service.Update
		update, err = watch.waitAndPoll()
		require.LessOrEqual(t, update.Cursor, uint64(1), "the watch must not advance past changes that it did not deliver")
	}
	require.Equal(t, &store.TrimmedError{TrimCursor: journal.GetCursor()}, err)
}
