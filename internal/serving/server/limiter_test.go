package server_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/serving/admission"
	"github.com/dosmark/tidemark/internal/testing/testnode"
)

func TestRequestsPastALimitAreRefusedBeforeDecoding(t *testing.T) {
	node, ctx := testnode.Start(t, testnode.Options{}), testnode.NewContext(t)
	connection := node.Connect(t, nil)
	nativeClient, etcdClient := api.NewTidemarkClient(connection), pb.NewKVClient(connection)
	deepTransaction := &pb.TxnRequest{}
	for range 4000 {
		deepTransaction = &pb.TxnRequest{Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestTxn{RequestTxn: deepTransaction}}}}
	}
	stream, err := nativeClient.StreamWrites(ctx)
	require.NoError(t, err)
	require.NoError(t, stream.Send(&api.WriteBatch{Writes: slices.Repeat([]*api.TransactRequest{{}}, 1<<20)}))
	for err == nil {
		_, err = stream.Recv()
	}

	for _, test := range []struct {
		err             error
		expectedMessage string
	}{
		{err, "more than 131072 fields"},
		{keepError(nativeClient.MultiGet(ctx, &api.MultiGetRequest{Keys: make([][]byte, 1<<20)})), "more than 131072 fields"},
		{keepError(etcdClient.Txn(ctx, deepTransaction)), "more than 100 messages deep"},
		{keepError(nativeClient.Put(ctx, &api.PutRequest{Key: []byte("key"), Value: make([]byte, 8<<20)})), "larger than max"},
	} {
		require.Equal(t, codes.ResourceExhausted, status.Code(test.err))
		require.ErrorContains(t, test.err, test.expectedMessage)
	}
	require.EqualValues(t, 1, node.Store.GetHead().Cursor)
}

func TestCallsPastTheLimitAreRefusedUntilOneEnds(t *testing.T) {
	limits := admission.Limits{UnaryCallCount: 1, StreamingCallCount: 1}
	node, ctx := testnode.Start(t, testnode.Options{Limits: limits}), testnode.NewContext(t)
	connection := node.Connect(t, nil)
	client, key := api.NewTidemarkClient(connection), []byte("key")
	openWatch := func(ctx context.Context) error {
		stream, err := client.Watch(ctx, &api.WatchRequest{})
		if err != nil {
			return err
		}
		return keepError(stream.Recv())
	}

	holdContext, release := context.WithCancel(ctx)
	defer release()
	require.NoError(t, openWatch(holdContext))
	go func() {
		_, _ = client.Get(holdContext, &api.GetRequest{Key: key, Options: &api.ReadOptions{MinCursor: 100}})
	}()
	testnode.WaitUntil(t, "the read waits", func() bool { return node.Service.GetStatus().WaitingReadCount == 1 })
	require.ErrorContains(t, openWatch(ctx), "limit of 1 streaming calls")
	require.ErrorContains(t, keepError(client.Get(ctx, &api.GetRequest{Key: key})), "limit of 1 unary calls")
	require.ErrorIs(t, keepError(pb.NewKVClient(connection).Put(ctx, &pb.PutRequest{Key: key})), rpctypes.ErrGRPCRequestTooManyRequests)

	release()
	for microseconds := range 200 { // Some of these end between admission and handler.
		shortContext, cancel := context.WithTimeout(ctx, time.Duration(microseconds)*time.Microsecond)
		_, _ = client.Get(shortContext, &api.GetRequest{Key: key})
		cancel()
	}
	testnode.WaitUntil(t, "calls are admitted again", func() bool {
		return keepError(client.Get(ctx, &api.GetRequest{Key: key})) == nil && openWatch(ctx) == nil
	})
}

func TestUnsentResponseCountsAsReadMemory(t *testing.T) {
	limits := admission.Limits{ResponseMemorySize: 3 * kv.MaxValueSize / 2}
	node, ctx := testnode.Start(t, testnode.Options{Limits: limits}), testnode.NewContext(t)
	node.Put(t, "large", strings.Repeat("v", kv.MaxValueSize))
	request := &api.GetRequest{Key: []byte("large")}
	client := api.NewTidemarkClient(node.Connect(t, nil))
	getCode := func() codes.Code { return status.Code(keepError(client.Get(ctx, request))) }

	// This client sends a get as a stream, and does not read, so its window stops the response.
	stream, err := connectWithSmallWindow(t, node).NewStream(ctx, &grpc.StreamDesc{}, api.Tidemark_Get_FullMethodName)
	require.NoError(t, err)
	require.NoError(t, stream.SendMsg(request))
	_, err = stream.Header()
	require.NoError(t, err)
	queuedCode := make(chan codes.Code, 1)
	go func() { queuedCode <- getCode() }()
	node.WaitUntilQueued(t, "bytes of responses")

	require.NoError(t, stream.RecvMsg(&api.GetResponse{}))
	require.Equal(t, codes.OK, <-queuedCode)
	node.WaitUntilReleased(t)
}

func TestLargestValidTransactionIsAccepted(t *testing.T) {
	request := &api.TransactRequest{}
	for i := range kv.MaxOperationCount {
		key := fmt.Appendf(nil, "%04d", i)
		value := make([]byte, kv.MaxTransactionSize/kv.MaxOperationCount-2*len(key))
		request.Conditions = append(request.Conditions, &api.Condition{Key: key})
		request.Operations = append(request.Operations, &api.Operation{Type: api.OperationType_OPERATION_TYPE_PUT, Key: key, Value: value})
	}
	response, err := api.NewTidemarkClient(testnode.Start(t, testnode.Options{}).Connect(t, nil)).Transact(testnode.NewContext(t), request)
	require.NoError(t, err)
	require.Equal(t, api.Outcome_OUTCOME_SAVED, response.Outcome, response.Reason)
}

func TestMetadataPastTheLimitIsRefused(t *testing.T) {
	client, ctx := api.NewTidemarkClient(testnode.Start(t, testnode.Options{}).Connect(t, nil)), testnode.NewContext(t)
	getWithMetadata := func(size int) error {
		return keepError(client.Get(metadata.AppendToOutgoingContext(ctx, "padding", strings.Repeat("p", size)), &api.GetRequest{Key: []byte("key")}))
	}
	require.NoError(t, getWithMetadata(15<<10))
	require.ErrorContains(t, getWithMetadata(17<<10), "header list size")
}

func TestFullNodeRefusesOnlyItsBusiestClient(t *testing.T) {
	const callCount = 2000
	node, ctx := testnode.Start(t, testnode.Options{Limits: admission.Limits{UnaryCallCount: callCount * 9 / 8}}), testnode.NewContext(t)
	busyClient, otherClient := api.NewTidemarkClient(node.Connect(t, nil)), api.NewTidemarkClient(node.Connect(t, nil))
	request := &api.GetRequest{Key: []byte("key")}
	for range callCount {
		go func() {
			_, _ = busyClient.Get(ctx, &api.GetRequest{Key: request.Key, Options: &api.ReadOptions{MinCursor: 100}})
		}()
	}
	testnode.WaitUntil(t, "all reads wait", func() bool { return node.Service.GetStatus().WaitingReadCount == callCount })
	require.Equal(t, codes.ResourceExhausted, status.Code(keepError(busyClient.Get(ctx, request))))
	require.NoError(t, keepError(otherClient.Get(ctx, request)))
}

func TestCallsWaitWhileTooManyAreStarting(t *testing.T) {
	node := testnode.Start(t, testnode.Options{})
	client, ctx := api.NewTidemarkClient(node.Connect(t, nil)), testnode.NewContext(t)
	grant, err := node.Admission.StartingCalls.TryAcquire("other", node.Admission.StartingCalls.GetReport().Capacity)
	require.NoError(t, err)
	var callers errgroup.Group
	for range 3000 {
		callers.Go(func() error { return keepError(client.Get(ctx, &api.GetRequest{Key: []byte("key")})) })
	}
	node.WaitUntilQueued(t, "starting calls")
	grant.Release()
	require.NoError(t, callers.Wait())
	node.WaitUntilReleased(t)
}
