package server_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/dosmark/tidemark/internal/model/txn"
	"github.com/dosmark/tidemark/internal/store"
	"github.com/dosmark/tidemark/internal/testing/testnode"
)

func TestBlockedWatchersShareOneCopyOfATransaction(t *testing.T) {
	const watcherCount, eventCount = 40, 500 // The copies would total ten times transitLimit.
	node := startTransitNode(t)
	ctx, cancel := context.WithCancel(testnode.NewContext(t))
	defer cancel()
	client, streams := pb.NewWatchClient(connectWithSmallWindow(t, node)), make([]pb.Watch_WatchClient, watcherCount)
	create := &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: []byte("key/"), RangeEnd: []byte{0}}}
	for i := range streams {
		stream, err := client.Watch(ctx)
		require.NoError(t, err)
		require.NoError(t, stream.Send(&pb.WatchRequest{RequestUnion: create}))
		require.NoError(t, keepError(stream.Recv()))
		streams[i] = stream
	}
	var operations []*txn.Operation
	for i := range eventCount {
		operations = append(operations, txn.NewPut(fmt.Append(nil, "key/", i), largeValue[:4000]))
	}
	node.Write(t, operations...)
	testnode.WaitUntil(t, "the node holds events", func() bool { return node.Admission.Transit.GetSize() > 256<<10 })
	for _, stream := range streams {
		response, err := stream.Recv()
		require.NoError(t, err)
		require.Len(t, response.Events, eventCount)
	}
	cancel()
	node.WaitUntilReleased(t)
}

// This also shows that gRPC asks for a segment only when it can send it.
func TestStreamedRangeFailsIfItsStateIsTrimmed(t *testing.T) {
	node := testnode.Start(t, testnode.Options{Store: store.Options{Retention: store.Retention{MinAge: time.Second / 2, MaxChanges: 1}}})
	var cursor uint64
	for i := range 5 {
		cursor = node.Put(t, fmt.Sprint("key/", i), string(largeValue))
	}
	stream, err := connectWithSmallWindow(t, node).NewStream(testnode.NewContext(t), &grpc.StreamDesc{}, pb.KV_Range_FullMethodName)
	require.NoError(t, err)
	require.NoError(t, stream.SendMsg(&pb.RangeRequest{Key: []byte("key/"), RangeEnd: []byte{0}}))
	require.NoError(t, keepError(stream.Header()))
	testnode.WaitUntil(t, "the store trims", func() bool { return node.Put(t, "other", "") > 0 && node.Store.GetHead().TrimCursor > cursor })

	require.Equal(t, codes.Unavailable, status.Code(stream.RecvMsg(new(pb.RangeResponse))))
	node.WaitUntilReleased(t)
}
