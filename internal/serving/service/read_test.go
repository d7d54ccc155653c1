package service_test

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/model/txn"
	"github.com/dosmark/tidemark/internal/serving/admission"
	"github.com/dosmark/tidemark/internal/serving/service"
	"github.com/dosmark/tidemark/internal/store"
	"github.com/dosmark/tidemark/internal/testing/testnode"
)

var allKeys = kv.NewPrefixRange(nil)

// shortTimeout ends a call that the test expects never to finish.
const shortTimeout = 50 * time.Millisecond

func newShortContext(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), shortTimeout)
	t.Cleanup(cancel)
	return ctx
}

func getValue(ctx context.Context, node *testnode.Instance, key string, options service.ReadOptions) (string, service.Header, error) {
	var record kv.Record
	header, err := node.Service.Read(ctx, options, func(view service.View) (err error) {
		record, err = view.Get([]byte(key), nil)
		return err
	})
	return string(record.Value), header, err
}

func startWithLimits(t *testing.T, limits admission.Limits) *testnode.Instance {
	return testnode.Start(t, testnode.Options{Limits: limits})
}

func TestNodeAnswersOnlyAfterABarrier(t *testing.T) {
	node := testnode.Start(t, testnode.Options{StartPaused: true})
	_, _, err := getValue(t.Context(), node, "key", service.ReadOptions{})
	require.ErrorIs(t, err, service.ErrUnavailable)
	_, err = node.Service.OpenWatch(t.Context(), service.WatchOptions{Keys: allKeys}, func() {})
	require.ErrorIs(t, err, service.ErrUnavailable)
	require.False(t, node.Service.GetStatus().IsServing)

	node.Writer.SetPaused(false)
	node.WaitUntilServing(t)
	_, header, err := getValue(t.Context(), node, "key", service.ReadOptions{})
	require.NoError(t, err)
	require.EqualValues(t, 1, header.Cursor)
}

func TestReadShowsOneCursorDespiteLaterWrites(t *testing.T) {
	node := testnode.Start(t, testnode.Options{})
	cursor := node.Put(t, "key", "old")
	var record kv.Record
	header, err := node.Service.Read(t.Context(), service.ReadOptions{}, func(view service.View) (err error) {
		node.Put(t, "key", "new")
		record, err = view.Get([]byte("key"), nil)
		return err
	})
	require.NoError(t, err)
	require.Equal(t, cursor, header.Cursor)
	require.Equal(t, "old", string(record.Value))
}

func TestMinCursorWaitsOrFails(t *testing.T) {
	node := testnode.Start(t, testnode.Options{})
	options := service.ReadOptions{MinCursor: 3}
	_, _, err := getValue(newShortContext(t), node, "key", options)
	require.ErrorIs(t, err, context.DeadlineExceeded)
	_, _, err = getValue(t.Context(), node, "key", service.ReadOptions{MinCursor: 3, NoWait: true})
	require.ErrorIs(t, err, service.ErrUnavailable)

	values := make(chan string)
	for range 2 {
		go func() {
			value, _, _ := getValue(testnode.NewContext(t), node, "key", options)
			values <- value
		}()
	}
	testnode.WaitUntil(t, "both reads wait", func() bool { return node.Service.GetStatus().WaitingReadCount == 2 })
	node.Put(t, "key", "at cursor 2")
	node.Put(t, "key", "at cursor 3")
	require.Equal(t, []string{"at cursor 3", "at cursor 3"}, []string{<-values, <-values})
}

func TestFreshnessOptionsNeedTheWriter(t *testing.T) {
	node := testnode.Start(t, testnode.Options{})
	node.Writer.SetPaused(true)
	time.Sleep(2 * time.Millisecond)
	for _, options := range []service.ReadOptions{{Linearizable: true}, {MaxStaleness: time.Millisecond}} {
		_, _, err := getValue(newShortContext(t), node, "key", options)
		require.ErrorIs(t, err, context.DeadlineExceeded, "%+v", options)
	}
	_, _, err := getValue(t.Context(), node, "key", service.ReadOptions{MaxStaleness: time.Hour, NoWait: true})
	require.NoError(t, err, "the barrier at startup is recent enough")

	node.Writer.SetPaused(false)
	_, _, err = getValue(testnode.NewContext(t), node, "key", service.ReadOptions{Linearizable: true, MaxStaleness: time.Millisecond})
	require.NoError(t, err)
}

func TestReadAtCursor(t *testing.T) {
	node := testnode.Start(t, testnode.Options{})
	first, second := node.Put(t, "key", "first"), node.Put(t, "key", "second")
	node.Put(t, "key", "third")
	node.Compact(t, second)

	value, header, err := getValue(t.Context(), node, "key", service.ReadOptions{AtCursor: second})
	require.NoError(t, err)
	require.Equal(t, "second", value)
	require.Equal(t, second, header.Cursor)
	_, _, err = getValue(t.Context(), node, "key", service.ReadOptions{AtCursor: first})
	require.Equal(t, &store.TrimmedError{TrimCursor: second}, err)
}

func TestInvalidReadsNameTheCause(t *testing.T) {
	node := testnode.Start(t, testnode.Options{})
	for message, call := range map[string]struct {
		key     string
		options service.ReadOptions
	}{
		"key is empty":             {},
		"key has 4097 bytes":       {key: strings.Repeat("k", kv.MaxKeySize+1)},
		"cursor 1 cannot also ask": {"key", service.ReadOptions{AtCursor: 1, Linearizable: true}},
		"cursor 2 cannot also ask": {"key", service.ReadOptions{AtCursor: 2, MinCursor: 3}},
		`names cluster "other"`:    {"key", service.ReadOptions{ClusterID: "other"}},
	} {
		_, _, err := getValue(t.Context(), node, call.key, call.options)
		require.ErrorContains(t, err, message)
	}
}

func TestPagesCoverTheRangeWithinBothLimits(t *testing.T) {
	node := testnode.Start(t, testnode.Options{})
	var expectedKeys []string
	for i := range 20 {
		expectedKeys = append(expectedKeys, fmt.Sprintf("key/%02d", i))
		node.Put(t, expectedKeys[i], strings.Repeat("v", i%2*kv.MaxValueSize/2))
	}
	node.Put(t, "other", "")
	for _, test := range []struct {
		limit, expectedPageCount int
		withValues               bool
	}{{0, 1, false}, {7, 3, false}, {5, 4, true}, {0, 3, true}} {
		var listedKeys []string
		pageCount := 0
		for keys := kv.NewPrefixRange([]byte("key/")); keys.Key != nil; pageCount++ {
			_, err := node.Service.Read(t.Context(), service.ReadOptions{}, func(view service.View) error {
				page, err := view.ListPage(keys, test.limit, test.withValues)
				for _, record := range page.Records {
					listedKeys = append(listedKeys, string(record.Key))
					require.True(t, !test.withValues || kv.HashValue(record.Value) == record.ValueHash)
				}
				nextKey, findError := view.FindPageEnd(keys, test.limit, test.withValues)
				require.NoError(t, findError)
				require.Equal(t, page.NextKey, nextKey)
				keys.Key = page.NextKey
				return err
			})
			require.NoError(t, err)
		}
		require.Equal(t, expectedKeys, listedKeys)
		require.Equal(t, test.expectedPageCount, pageCount, "%+v", test)
	}
}

func TestWaitingReadsAreLimited(t *testing.T) {
	node := startWithLimits(t, admission.Limits{WaitingReadCount: 1})
	waitError := make(chan error)
	go func() {
		_, _, err := getValue(testnode.NewContext(t), node, "key", service.ReadOptions{MinCursor: 100})
		waitError <- err
	}()
	testnode.WaitUntil(t, "the read waits", func() bool { return node.Service.GetStatus().WaitingReadCount == 1 })
	_, _, err := getValue(t.Context(), node, "key", service.ReadOptions{Linearizable: true})
	require.ErrorIs(t, err, service.ErrOverloaded)
	_, _, err = getValue(t.Context(), node, "key", service.ReadOptions{})
	require.NoError(t, err, "a read that does not wait is not limited")

	node.StopService()
	require.ErrorIs(t, <-waitError, service.ErrUnavailable)
}

func TestLargeReadsQueueForMemory(t *testing.T) {
	node := startWithLimits(t, admission.Limits{ResponseMemorySize: 3 << 20})
	node.Write(t, txn.NewPut([]byte("large"), bytes.Repeat([]byte("v"), kv.MaxValueSize)), txn.NewPut([]byte("small"), []byte("v")))
	readCopies := func(ctx context.Context, key string, count int) (*admission.Call, error) {
		call, _ := node.Admission.BeginCall(node.Admission.UnaryCalls, "client")
		_, err := node.Service.Read(admission.WithCall(ctx, call), service.ReadOptions{}, func(view service.View) error {
			_, err := view.GetAll(slices.Repeat([][]byte{[]byte(key)}, count))
			return err
		})
		return call, err
	}
	_, err := readCopies(t.Context(), "large", service.MaxReadSize/kv.MaxValueSize+1)
	require.ErrorIs(t, err, service.ErrInvalid)
	holder, err := readCopies(t.Context(), "large", 2)
	require.NoError(t, err)
	_, err = readCopies(newShortContext(t), "large", 2)
	require.ErrorIs(t, err, service.ErrOverloaded)

	queuedError := make(chan error)
	go func() {
		_, err := readCopies(t.Context(), "large", 2)
		queuedError <- err
	}()
	node.WaitUntilQueued(t, "bytes of responses")
	_, err = readCopies(t.Context(), "small", 2)
	require.NoError(t, err)
	holder.End()
	require.NoError(t, <-queuedError)
}

func TestReadWithoutReservedMemoryWaitsForNoTurn(t *testing.T) {
	node := testnode.Start(t, testnode.Options{})
	node.Put(t, "large", strings.Repeat("v", kv.MaxValueSize))
	call, err := node.Admission.BeginCall(node.Admission.StreamingCalls, "client")
	require.NoError(t, err)
	_, err = node.Service.Read(admission.WithCall(t.Context(), call), service.ReadOptions{}, func(view service.View) error {
		return view.VisitRecords(bytes.Fields([]byte("large large")), func(kv.Record) bool { return true })
	})
	require.NoError(t, err)
	reports := node.Admission.GetReports()
	require.Empty(t, reports[slices.IndexFunc(reports, func(pool admission.Report) bool { return pool.Name == "steps of bulk work" })].Clients)
}

// K1342
func TestReplacedNodeStaysComplete(t *testing.T) {
	node := testnode.Start(t, testnode.Options{})
	node.Put(t, "key", "value")
	node.Service.SetReplaced("its cluster was restored")
	status := node.Service.GetStatus()
	require.False(t, status.IsServing)
	require.True(t, status.IsComplete)
}
