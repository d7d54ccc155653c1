package etcd_test

import (
	"context"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/model/txn"
	"github.com/dosmark/tidemark/internal/store"
	"github.com/dosmark/tidemark/internal/store/archive"
	"github.com/dosmark/tidemark/internal/testing/testnode"
)

func TestCreatedResponseIsSafeToResumeFrom(t *testing.T) {
	node, client, ctx := startClient(t)
	revision := int64(node.Put(t, "key", "first"))
	node.Put(t, "key", "second")
	created := <-client.Watch(ctx, "key", clientv3.WithRev(revision), clientv3.WithCreatedNotify())
	require.True(t, created.Created)
	require.Equal(t, revision-1, created.Header.Revision)
}

func TestIdleWatchIsToldItsRevisionBeforeAStaleNodeEndsIt(t *testing.T) {
	t.Parallel()
	node := testnode.Start(t, testnode.Options{})
	stream := openWatchStream(t, node, &pb.WatchCreateRequest{Key: []byte("key")})
	idle := &pb.WatchCreateRequest{Key: []byte("key"), WatchId: 7, Filters: []pb.WatchCreateRequest_FilterType{pb.WatchCreateRequest_NOPUT}}
	require.NoError(t, stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: idle}}))
	created, err := stream.Recv()
	require.NoError(t, err)
	for range 3 { // The other watch's later events prove that the idle one has passed the first.
		node.Put(t, "key", "")
		_, err = stream.Recv()
		require.NoError(t, err)
	}
	node.Liveness.SetFault("test", "upstream lost")
	progress, err := stream.Recv()
	require.NoError(t, err)
	require.Equal(t, idle.WatchId, progress.WatchId)
	require.Greater(t, progress.Header.Revision, created.Header.Revision)
	_, err = stream.Recv()
	require.ErrorContains(t, err, "this node is stale")
}

func TestWatchWithoutAStartRevisionResumesAfterItsCreation(t *testing.T) {
	t.Parallel()
	node, client, ctx := startClient(t)
	revision := node.Put(t, "key", "before the watch")
	watch := client.Watch(ctx, "key")
	node.Liveness.SetFault("test", "upstream lost")
	response := <-watch
	require.Empty(t, response.Events)
	require.True(t, response.IsProgressNotify())
	require.EqualValues(t, revision, response.Header.Revision)
}

func TestIdleWatchResumesFromBeforeTheHistoryOfANode(t *testing.T) {
	t.Parallel()
	node := testnode.Start(t, testnode.Options{HasArchive: true, Store: store.Options{Retention: store.Retention{MaxAge: time.Nanosecond}}})
	client, ctx := testnode.ConnectEtcdClient(t, node.Address), testnode.NewContext(t)
	resumeRevision := clientv3.WithRev(int64(node.Put(t, "idle", "before the watch") + 1))
	node.Put(t, "changed", "")
	revision := node.Put(t, "other", "")
	testnode.WaitUntil(t, "the store has trimmed", func() bool { return node.Store.GetHead().TrimCursor == revision })

	require.EqualValues(t, revision+1, (<-client.Watch(ctx, "changed", resumeRevision)).CompactRevision)
	idle := client.Watch(ctx, "idle", resumeRevision)
	require.NoError(t, client.RequestProgress(ctx))
	progress := <-idle
	require.NoError(t, progress.Err())
	require.EqualValues(t, revision, progress.Header.Revision)
}

func TestWatchCanStartAtTheOldestReadableRevision(t *testing.T) {
	t.Parallel()
	node := testnode.Start(t, testnode.Options{HasArchive: true, Store: store.Options{Retention: store.Retention{MaxAge: time.Nanosecond}}})
	client, ctx := testnode.ConnectEtcdClient(t, node.Address), testnode.NewContext(t)
	node.Write(t, txn.NewPut([]byte("key/a"), nil), txn.NewPut([]byte("key/b"), nil))
	revision := node.Write(t, txn.NewDelete(kv.Range{Key: []byte("key/a")}), txn.NewPut([]byte("key/b"), []byte("second")), txn.NewPut([]byte("other"), nil))
	testnode.WaitUntil(t, "the store has trimmed", func() bool { return node.Store.GetHead().TrimCursor == revision })
	current, err := client.Get(ctx, "key/b")
	require.NoError(t, err)

	watch := client.Watch(ctx, "key/", clientv3.WithPrefix(), clientv3.WithRev(current.Header.Revision))
	first := <-watch
	require.NoError(t, first.Err())
	require.Len(t, first.Events, 2)
	require.Equal(t, clientv3.EventTypeDelete, first.Events[0].Type)
	require.Equal(t, current.Kvs[0].String(), first.Events[1].Kv.String())
	require.EqualValues(t, node.Put(t, "key/c", ""), (<-watch).Events[0].Kv.ModRevision)
}

func TestWatchCanStartAtALargeOldestRevision(t *testing.T) {
	t.Parallel()
	const putCount, valueSize = 25, 100_000
	node := testnode.Start(t, testnode.Options{HasArchive: true, Store: store.Options{Retention: store.Retention{MaxAge: time.Nanosecond}}})
	client, ctx := testnode.ConnectEtcdClient(t, node.Address), testnode.NewContext(t)
	var puts []*txn.Operation
	for index := range putCount {
		puts = append(puts, txn.NewPut([]byte("key/"+strconv.Itoa(index)), make([]byte, valueSize)))
	}
	revision := int64(node.Write(t, puts...))
	testnode.WaitUntil(t, "the store has trimmed", func() bool { return int64(node.Store.GetHead().TrimCursor) == revision })
	receiveFirstResponse := func() clientv3.WatchResponse {
		return <-client.Watch(ctx, "key/", clientv3.WithPrefix(), clientv3.WithRev(revision))
	}
	first := receiveFirstResponse()
	require.NoError(t, first.Err())
	require.Len(t, first.Events, len(puts))

	stream := openWatchStream(t, node, &pb.WatchCreateRequest{Key: []byte("key/"), RangeEnd: []byte("key0"), StartRevision: revision, Fragment: true})
	eventCount := 0
	for isFragment := true; isFragment; {
		response, err := stream.Recv()
		require.NoError(t, err)
		require.Less(t, len(response.Events), len(puts))
		eventCount, isFragment = eventCount+len(response.Events), response.Fragment
	}
	require.Equal(t, len(puts), eventCount)

	pool := node.Admission.ArchivedEvents
	testnode.WaitUntil(t, "the watches have released their memory", func() bool { return pool.GetUsedCount() == 0 })
	pool.SetCapacity(10 * valueSize)
	require.Equal(t, revision+1, receiveFirstResponse().CompactRevision)
	testnode.WaitUntil(t, "the compacted watch has released its memory", func() bool { return pool.GetUsedCount() == 0 })
}

// startNodeWithEmptyArchive returns a node that trims every change at once, and whose voters have archived none.
func startNodeWithEmptyArchive(t *testing.T) *testnode.Instance {
	options := testnode.Options{Store: store.Options{Retention: store.Retention{MaxAge: time.Nanosecond}}}
	options.Service.ReadArchive = func(context.Context, archive.Query) (archive.Page, error) { return archive.Page{}, archive.ErrExpired }
	return testnode.Start(t, options)
}

func TestWatchCanStartAtTheOldestRevisionWithoutAnArchive(t *testing.T) {
	t.Parallel()
	node := startNodeWithEmptyArchive(t)
	client, ctx := testnode.ConnectEtcdClient(t, node.Address), testnode.NewContext(t)
	node.Write(t, txn.NewPut([]byte("unchanged"), nil), txn.NewPut([]byte("key/deleted"), nil))
	revision := node.Write(t, txn.NewPut([]byte("key"), []byte("value")), txn.NewDelete(kv.Range{Key: []byte("key/deleted")}))
	testnode.WaitUntil(t, "the store has trimmed", func() bool { return node.Store.GetHead().TrimCursor == revision })
	startWatch := func(key string, options ...clientv3.OpOption) clientv3.WatchChan {
		return client.Watch(ctx, key, append(options, clientv3.WithRev(int64(revision)))...)
	}
	current, err := client.Get(ctx, "key")
	require.NoError(t, err)
	first := <-startWatch("key")
	require.NoError(t, first.Err())
	require.Len(t, first.Events, 1)
	require.Equal(t, current.Kvs[0].String(), first.Events[0].Kv.String())

	// The state shows neither the delete nor a previous record.
	for _, watch := range []clientv3.WatchChan{startWatch("key/deleted"), startWatch("key", clientv3.WithPrefix()), startWatch("key", clientv3.WithPrevKV())} {
		require.EqualValues(t, revision+1, (<-watch).CompactRevision)
	}

	unchanged := startWatch("unchanged", clientv3.WithPrevKV())
	require.NoError(t, client.RequestProgress(ctx))
	progress := <-unchanged
	require.NoError(t, progress.Err())
	require.True(t, progress.IsProgressNotify())
}

// The two histories have the same state at their last revision, and different events there. So "compacted" is the only answer that is true of both.
func TestPrefixWatchAtTheOldestRevisionIsCompactedWithoutAnArchive(t *testing.T) {
	t.Parallel()
	for _, deletedKeys := range [][]string{{"key/a", "key/b"}, {"key/b", "key/a"}} {
		node := startNodeWithEmptyArchive(t)
		client, ctx := testnode.ConnectEtcdClient(t, node.Address), testnode.NewContext(t)
		revision := node.Write(t, txn.NewPut([]byte("key/a"), nil), txn.NewPut([]byte("key/b"), nil))
		for _, key := range deletedKeys {
			revision = node.Write(t, txn.NewDelete(kv.Range{Key: []byte(key)}))
		}
		testnode.WaitUntil(t, "the store has trimmed", func() bool { return node.Store.GetHead().TrimCursor == revision })
		first := <-client.Watch(ctx, "key/", clientv3.WithPrefix(), clientv3.WithRev(int64(revision)))
		require.Empty(t, first.Events)
		require.EqualValues(t, revision+1, first.CompactRevision)

		resumed := client.Watch(ctx, "key/", clientv3.WithPrefix(), clientv3.WithRev(first.CompactRevision), clientv3.WithCreatedNotify())
		created := <-resumed
		require.NoError(t, created.Err())
	}
}

func TestKeyThatOneTransactionDeletesAndPutsHasItsPreviousRecord(t *testing.T) {
	node, client, ctx := startClient(t)
	node.Put(t, "policy/a", "allow")
	revision := node.Write(t, txn.NewDelete(kv.NewPrefixRange([]byte("policy/"))), txn.NewPut([]byte("policy/a"), []byte("deny")))
	response := <-client.Watch(ctx, "policy/a", clientv3.WithRev(int64(revision)), clientv3.WithPrevKV())
	require.Len(t, response.Events, 1)
	require.Equal(t, "allow", string(response.Events[0].PrevKv.GetValue()))
}

func TestHeaderOfAFragmentedResponseCoversItsEvents(t *testing.T) {
	const putCount = 30
	node, client, ctx := startClient(t)
	for range putCount {
		node.Write(t, txn.NewPut([]byte("key"), make([]byte, 100_000)))
	}
	response := <-client.Watch(ctx, "key", clientv3.WithRev(2), clientv3.WithFragment())
	require.Greater(t, len(response.Events), putCount/2, "the response must join several fragments")
	require.Equal(t, response.Events[len(response.Events)-1].Kv.ModRevision, response.Header.Revision)
}

func TestWatchThatNeedsAPreviousRecordAtTheOldestRevisionIsCompacted(t *testing.T) {
	t.Parallel()
	node := testnode.Start(t, testnode.Options{HasArchive: true, Store: store.Options{Retention: store.Retention{MaxAge: time.Nanosecond}}})
	client, ctx := testnode.ConnectEtcdClient(t, node.Address), testnode.NewContext(t)
	node.Write(t, txn.NewPut([]byte("deleted"), nil), txn.NewPut([]byte("replaced"), nil), txn.NewPut([]byte("recreated"), nil))
	revision := node.Write(t, txn.NewDelete(kv.Range{Key: []byte("deleted")}), txn.NewPut([]byte("replaced"), nil),
		txn.NewDelete(kv.NewPrefixRange([]byte("recreated"))), txn.NewPut([]byte("recreated"), nil))
	testnode.WaitUntil(t, "the store has trimmed", func() bool { return node.Store.GetHead().TrimCursor == revision })
	for _, key := range []string{"deleted", "replaced", "recreated"} {
		response := <-client.Watch(ctx, key, clientv3.WithRev(int64(revision)), clientv3.WithPrevKV())
		require.EqualValues(t, revision+1, response.CompactRevision, key)
	}
}
