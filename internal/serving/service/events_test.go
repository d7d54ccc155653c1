package service_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/model/batch/batchtest"
	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/model/txn"
	"github.com/dosmark/tidemark/internal/serving/service"
	"github.com/dosmark/tidemark/internal/store"
	"github.com/dosmark/tidemark/internal/testing/testnode"
)

func appendEventText(buffer []byte, event *service.Event) []byte {
	return append(buffer, describeEvent(string(event.Key), event.Cursor)+" "...)
}

func pollTextThrough(t *testing.T, watch testWatch, cursor uint64) (text []byte) {
	for watch.GetCursor() < cursor {
		update, err := watch.PollThrough(cursor)
		require.NoError(t, err)
		for _, events := range update.Encoded {
			text = append(text, events.Buffer.Data...)
		}
	}
	return text
}

func TestEachEventIsEncodedOnceForAllWatches(t *testing.T) {
	const eventCount = 20_000
	j := newJoiner(t) // Its service does not run, so nothing expires.
	encodedCount, writes := 0, make([]batchtest.Write, eventCount)
	format := &service.EventFormat{AppendEvent: func(buffer []byte, _ *service.Event) []byte {
		encodedCount++
		return append(buffer, 0)
	}}
	for i := range writes {
		writes[i] = batchtest.Write{Key: fmt.Sprint("new/", i), Value: []byte("value")}
	}
	firstCursor := j.journal.GetCursor() + 1
	require.NoError(t, j.Store.Apply(j.journal.BuildBatch(writes...)))
	for _, prefix := range []string{"", "n", "new/", "new/"} {
		watch := openWatch(t, j.Instance, service.WatchOptions{Keys: kv.NewPrefixRange([]byte(prefix)), FirstCursor: firstCursor, Format: format})
		require.Len(t, pollTextThrough(t, watch, j.journal.GetCursor()), eventCount)
	}
	require.Equal(t, eventCount, encodedCount)
}

func TestWatchesDeliverExactlyTheirPartsOfLargeTransactions(t *testing.T) {
	node, random := testnode.Start(t, testnode.Options{}), rand.New(rand.NewPCG(1, 0))
	formatKey := func(index int) []byte { return fmt.Appendf(nil, "%03d", index) }
	var events []service.Event
	for round := range 10 {
		var operations []*txn.Operation
		for sortedIndex, shuffledIndex := range random.Perm(1 + random.IntN(1000)) {
			operations = append(operations, txn.NewPut(formatKey([]int{sortedIndex, shuffledIndex}[round%2]), make([]byte, 1000)))
		}
		node.Write(t, operations...)
	}
	batches, err := node.Store.ReadBatches(0, 1<<30)
	for ; err == nil && len(batches) > 0; batches, err = node.Store.ReadBatches(batches[0].GetIndex(), 0) {
		for entry := range batches[0].GetEntries() {
			for mutation := range entry.GetMutations() {
				events = append(events, service.Event{Record: kv.Record{Key: mutation.Key}, Cursor: entry.Cursor})
			}
		}
	}
	require.NoError(t, err)
	format := &service.EventFormat{AppendEvent: appendEventText}
	for i := range 90 {
		key := formatKey(random.IntN(1000))
		keys, firstCursor := []kv.Range{{Key: key}, {Key: key, End: formatKey(random.IntN(1000))}, {Key: key, End: []byte{0}}}[i%3], 2+random.Uint64N(10)
		var expected []byte
		for _, event := range events {
			if event.Cursor >= firstCursor && keys.ContainsKey(event.Key) {
				expected = appendEventText(expected, &event)
			}
		}
		watch := openWatch(t, node, service.WatchOptions{Keys: keys, FirstCursor: firstCursor, Format: format})
		require.Equal(t, string(expected), string(pollTextThrough(t, watch, 11)), "watch of %v from cursor %d", keys, firstCursor)
	}
}

func TestPagedListRetainsItsCursorWithinABound(t *testing.T) {
	const maxChangeCount = 20 // A put counts twice, as a key and as a batch.
	node := testnode.Start(t, testnode.Options{Store: store.Options{Retention: store.Retention{MinAge: time.Nanosecond, MaxChanges: maxChangeCount}}})
	listPage := func(cursor uint64) error {
		_, err := node.Service.Read(t.Context(), service.ReadOptions{AtCursor: cursor}, func(view service.View) error {
			_, err := view.ListPage(allKeys, 1, true)
			return err
		})
		return err
	}
	writeAndTrim := func(putCount int, expectedTrimCursor uint64) {
		for range putCount {
			node.Put(t, "b", "")
		}
		testnode.WaitUntil(t, "the store trims", func() bool { return node.Store.GetHead().TrimCursor >= expectedTrimCursor })
	}
	node.Put(t, "a", "")
	cursor := node.Put(t, "b", "")
	require.NoError(t, listPage(cursor))
	writeAndTrim(3*maxChangeCount/2, cursor)
	require.NoError(t, listPage(cursor))
	writeAndTrim(maxChangeCount, cursor+1)
	require.ErrorIs(t, listPage(cursor), store.ErrTrimmed)
}
