package server_test

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/status"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/model/txn"
	"github.com/dosmark/tidemark/internal/serving/admission"
	"github.com/dosmark/tidemark/internal/serving/forward"
	"github.com/dosmark/tidemark/internal/serving/service"
	"github.com/dosmark/tidemark/internal/testing/testnode"
	"github.com/dosmark/tidemark/internal/transport"
)

const transitLimit = 8 * kv.MaxValueSize

var (
	largeKey   = []byte("large")
	largeValue = []byte(strings.Repeat("v", kv.MaxValueSize))
	largeGet   = &api.GetBatch{Keys: largeKey, KeySizes: []uint32{uint32(len(largeKey))}}
)

func startTransitNode(t *testing.T) *testnode.Instance {
	node := testnode.Start(t, testnode.Options{Limits: admission.Limits{TransitMemorySize: transitLimit}})
	node.Put(t, string(largeKey), string(largeValue))
	return node
}

func TestUnaryRequestsAreBoundedInSum(t *testing.T) {
	node := testnode.Start(t, testnode.Options{Limits: admission.Limits{RequestMemorySize: 3 * kv.MaxValueSize / 2}})
	connection, ctx := node.Connect(t, nil), testnode.NewContext(t)
	client, request := api.NewTidemarkClient(connection), &api.PutRequest{Key: largeKey, Value: largeValue}
	node.Writer.SetPaused(true)
	firstResult := make(chan error)
	go func() { firstResult <- keepError(client.Put(ctx, request)) }()
	testnode.WaitUntil(t, "the first put waits", node.Writer.HoldsTransaction)

	err := keepError(client.Put(ctx, request))
	require.Equal(t, codes.ResourceExhausted, status.Code(err))
	require.ErrorContains(t, err, "bytes of requests")
	require.ErrorIs(t, keepError(pb.NewKVClient(connection).Put(ctx, &pb.PutRequest{Key: largeKey, Value: largeValue})), rpctypes.ErrGRPCRequestTooManyRequests)
	require.NoError(t, keepError(client.Get(ctx, &api.GetRequest{Key: largeKey})), "a small request is exempt")

	node.Writer.SetPaused(false)
	require.NoError(t, <-firstResult)
	require.NoError(t, keepError(client.Put(ctx, request)))
}

func TestClientThatDoesNotReadIsDisconnected(t *testing.T) {
	for name, fillStreams := range map[string]func(context.Context, *testnode.Instance, *grpc.ClientConn){
		"native responses": func(ctx context.Context, _ *testnode.Instance, connection *grpc.ClientConn) {
			for range 2 * transitLimit / kv.MaxValueSize {
				if stream, err := api.NewTidemarkClient(connection).StreamGets(ctx); err == nil {
					_ = stream.Send(largeGet)
				}
			}
		},
		"native requests": func(ctx context.Context, _ *testnode.Instance, connection *grpc.ClientConn) {
			request := &api.GetBatch{Keys: append([]byte("large"), largeValue[:kv.MaxKeySize]...), KeySizes: []uint32{5, kv.MaxKeySize}}
			stream, err := api.NewTidemarkClient(connection).StreamGets(ctx)
			for err == nil {
				err = stream.Send(request)
			}
		},
		"etcd responses": func(ctx context.Context, node *testnode.Instance, connection *grpc.ClientConn) {
			for i := range 2 * transitLimit / kv.MaxValueSize {
				key := fmt.Append(nil, "unshared/", i)
				node.Service.Write(ctx, service.WriteRequest{Request: forward.Request{Transaction: txn.New(txn.NewPut(key, largeValue))}})
				create := &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: key, StartRevision: 1}}
				if stream, err := pb.NewWatchClient(connection).Watch(ctx); err == nil {
					_ = stream.Send(&pb.WatchRequest{RequestUnion: create})
				}
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			node, ctx := startTransitNode(t), testnode.NewContext(t)
			otherStream, err := api.NewTidemarkClient(node.Connect(t, nil)).StreamGets(ctx)
			require.NoError(t, err)
			connection := connectWithSmallWindow(t, node)
			require.NoError(t, keepError(api.NewTidemarkClient(connection).GetStatus(ctx, &api.GetStatusRequest{})))

			go fillStreams(ctx, node, connection)
			require.True(t, connection.WaitForStateChange(ctx, connectivity.Ready), "the connection stayed open")
			require.NoError(t, otherStream.Send(largeGet))
			require.NoError(t, keepError(otherStream.Recv()))
		})
	}
}

// Each kind of call moves several times the limit, so a leak in any would end the stream.
func TestEndedCallsReleaseTransitMemory(t *testing.T) {
	node, ctx := startTransitNode(t), testnode.NewContext(t)
	connection := connectWithSmallWindow(t, node)
	client := api.NewTidemarkClient(connection)
	gets, err := client.StreamGets(ctx)
	require.NoError(t, err)
	writes, err := client.StreamWrites(ctx)
	require.NoError(t, err)
	put := &api.Operation{Type: api.OperationType_OPERATION_TYPE_PUT, Key: largeKey, Value: largeValue}
	for range 3 * transitLimit / kv.MaxValueSize {
		require.NoError(t, keepError(client.Put(ctx, &api.PutRequest{Key: largeKey, Value: largeValue})))
		require.NoError(t, gets.Send(largeGet))
		require.NoError(t, keepError(gets.Recv()))
		require.NoError(t, writes.Send(&api.WriteBatch{Writes: []*api.TransactRequest{{Operations: []*api.Operation{put}}}}))
		for results := new(api.WriteResultBatch); len(results.Results) == 0; {
			require.NoError(t, writes.RecvMsg(results))
		}

		invalid, err := client.StreamGets(ctx)
		require.NoError(t, err)
		require.NoError(t, invalid.Send(&api.GetBatch{Keys: largeValue}))
		require.Equal(t, codes.InvalidArgument, status.Code(keepError(invalid.Recv())))

		canceledContext, cancel := context.WithCancel(ctx)
		unread, err := client.StreamGets(canceledContext)
		require.NoError(t, err)
		require.NoError(t, unread.Send(largeGet))
		require.NoError(t, keepError(unread.Header()))
		cancel()
	}
}

func TestUnsentHTTPResponsesAreBounded(t *testing.T) {
	// JSON takes six bytes for each of these, so the response exceeds the sockets' buffers.
	const keyCount, responseSize = 8, 8 * 6 * kv.MaxValueSize
	node := testnode.Start(t, testnode.Options{Limits: admission.Limits{ResponseMemorySize: (keyCount + 1) * kv.MaxValueSize, TransitMemorySize: 3 * responseSize / 2}})
	node.Put(t, "large", strings.Repeat("\x01", kv.MaxValueSize))
	sendRequest := func(path, timeout string) (*http.Response, error) {
		request, err := http.NewRequestWithContext(testnode.NewContext(t), http.MethodGet, node.URL+path, nil)
		require.NoError(t, err)
		request.Header.Set("Grpc-Timeout", timeout)
		return http.DefaultClient.Do(request)
	}
	multiGet := "/v1/multi-get?" + strings.Repeat("keys=large&", keyCount)
	unread, err := sendRequest(multiGet, "30S")
	require.NoError(t, err)
	defer unread.Body.Close()
	refused, err := sendRequest(multiGet, "1S")
	require.NoError(t, err)
	defer refused.Body.Close()
	require.Equal(t, http.StatusTooManyRequests, refused.StatusCode)

	// Responses of streams are never refused, so the largest holder is disconnected.
	client := api.NewTidemarkClient(connectWithSmallWindow(t, node))
	for i := range 2 * responseSize / 3 / kv.MaxValueSize {
		key := fmt.Sprint("unshared/", i, "/")
		stream, err := client.Watch(testnode.NewContext(t), &api.WatchRequest{Prefix: []byte(key), AfterCursor: node.Put(t, key, string(largeValue)) - 1})
		require.NoError(t, err)
		require.NoError(t, keepError(stream.Header()))
	}
	testnode.WaitUntil(t, "large reads succeed again", func() bool { return keepError(client.Get(t.Context(), &api.GetRequest{Key: largeKey})) == nil })
	require.Error(t, keepError(io.Copy(io.Discard, unread.Body)))
}

// connectWithSmallWindow returns a connection whose unread responses stay on the node.
func connectWithSmallWindow(t *testing.T, node *testnode.Instance) *grpc.ClientConn {
	connection, err := transport.Network{Dialer: &net.Dialer{}}.Connect(node.Address, grpc.WithStaticStreamWindowSize(64<<10))
	require.NoError(t, err)
	t.Cleanup(func() { connection.Close() })
	return connection
}
