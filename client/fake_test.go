package client_test

import (
	"cmp"
	"context"
	"crypto/rand"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/client"
	"github.com/dosmark/tidemark/internal/testing/testnode"
	"github.com/dosmark/tidemark/internal/transport"
	"github.com/dosmark/tidemark/internal/transport/rpc"
)

const (
	heartbeatInterval = 20 * time.Millisecond
	forbiddenKey      = "forbidden"
	unavailableKey    = "unavailable"
)

// fakeCluster is a journal of puts that several fakeNodes serve.
type fakeCluster struct {
	id string

	mutex             sync.Mutex
	events            []*api.Event
	latest            map[string]*api.Event
	cursor            uint64
	cursorByRequestID map[string]uint64
	attempts          []*api.WriteOptions
}

func newFakeCluster(id string) *fakeCluster {
	return &fakeCluster{id: id, cursor: 1, latest: map[string]*api.Event{}, cursorByRequestID: map[string]uint64{}}
}

func (c *fakeCluster) applyWrite(write *api.TransactRequest) *api.WriteResponse {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.attempts = append(c.attempts, write.Options)
	for _, condition := range write.Conditions {
		if c.latest[string(condition.Key)].GetCursor() != condition.Version {
			return &api.WriteResponse{Outcome: api.Outcome_OUTCOME_REFUSED, Code: api.WriteCode_WRITE_CODE_CONDITION_FAILED, Cursor: c.cursor}
		}
	}
	if _, isRepeated := c.cursorByRequestID[write.Options.RequestId]; !isRepeated {
		c.cursor++
		c.cursorByRequestID[write.Options.RequestId] = c.cursor
		for _, operation := range write.Operations {
			event := &api.Event{Key: operation.Key, Value: operation.Value, Cursor: c.cursor}
			c.events, c.latest[string(operation.Key)] = append(c.events, event), event
		}
	}
	return &api.WriteResponse{Outcome: api.Outcome_OUTCOME_SAVED, Cursor: c.cursorByRequestID[write.Options.RequestId]}
}

// putValue saves a write of another client.
func (c *fakeCluster) putValue(key, value string) uint64 {
	put := &api.Operation{Key: []byte(key), Value: []byte(value)}
	return c.applyWrite(&api.TransactRequest{Operations: []*api.Operation{put}, Options: &api.WriteOptions{RequestId: rand.Text()}}).Cursor
}

func (c *fakeCluster) getAttempts() []*api.WriteOptions {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Clone(c.attempts)
}

// fakeFaults is the behaviour of a fakeNode. The zero value is healthy.
type fakeFaults struct {
	// frozenCursor, if not 0, is the newest state that the node has.
	frozenCursor uint64
	// lagCount is the number of the newest cursors that the node lacks.
	lagCount uint64
	// isFenced fails every read and watch as unavailable.
	isFenced bool
	// lacksWriter fails every barrier, and blocks a linearizable Get.
	lacksWriter bool
	trimCursor  uint64
	staleReason string
	// silent stops every response, as a paused process does.
	silent bool
	// pageEndOffset and pageEndError change the answer to a List with next_key_only.
	pageEndOffset int
	pageEndError  error
	// caller is the name that the node gives its clients.
	caller string
	// dropResults applies writes without reporting them.
	dropResults bool
	// result, if set, replaces the result of each applied write.
	result *api.WriteResponse
	// stallSplitTransaction stops a watch after the first part of a transaction.
	stallSplitTransaction bool
	// getBatchesPerStream, if not 0, fails a get stream after that many batches.
	getBatchesPerStream int
	// interceptGet, if set, runs before each Get. An error fails the call.
	interceptGet func() error
}

type fakeNode struct {
	api.UnimplementedTidemarkServer
	cluster *fakeCluster
	address string
	server  *grpc.Server
	// faults is guarded by cluster.mutex.
	faults fakeFaults

	barrierCount atomic.Int32
}

func (c *fakeCluster) startNode(t *testing.T, faults fakeFaults) *fakeNode {
	listener, err := net.Listen("tcp", testnode.ReserveAddress(t))
	require.NoError(t, err)
	node := &fakeNode{cluster: c, address: listener.Addr().String(), server: transport.NewServer(nil), faults: faults}
	node.server.RegisterService(rpc.AddHeartbeats(api.Tidemark_ServiceDesc), node)
	go func() { _ = node.server.Serve(listener) }()
	t.Cleanup(node.server.Stop)
	return node
}

func connectClient(t *testing.T, nodes ...*fakeNode) *client.Client {
	options := client.Options{GetConnections: 2}
	for _, node := range nodes {
		options.Endpoints = append(options.Endpoints, node.address)
	}
	c, err := client.New(options)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, c.Close()) })
	return c
}

func (n *fakeNode) setFaults(faults fakeFaults) {
	n.cluster.mutex.Lock()
	defer n.cluster.mutex.Unlock()
	n.faults = faults
}

// awaitState returns the node's state once it is not silent.
func (n *fakeNode) awaitState(ctx context.Context) (*api.Header, []*api.Event, fakeFaults) {
	for {
		n.cluster.mutex.Lock()
		faults, cursor, events := n.faults, n.cluster.cursor, n.cluster.events
		n.cluster.mutex.Unlock()
		cursor = cmp.Or(faults.frozenCursor, cursor-faults.lagCount)
		if !faults.silent || ctx.Err() != nil {
			header := &api.Header{ClusterId: n.cluster.id, Cursor: cursor, Stale: faults.staleReason != "", StaleReason: faults.staleReason}
			return header, events, faults
		}
		time.Sleep(heartbeatInterval)
	}
}

func findRecord(events []*api.Event, key []byte, cursor uint64) *api.Record {
	for _, event := range slices.Backward(events) {
		if event.Cursor <= cursor && string(event.Key) == string(key) {
			return &api.Record{Key: key, Value: event.Value, Version: event.Cursor}
		}
	}
	return &api.Record{Key: key}
}

// Get ignores min_cursor, so that only the client keeps reads from going back.
func (n *fakeNode) Get(ctx context.Context, request *api.GetRequest) (*api.GetResponse, error) {
	if string(request.Key) == forbiddenKey {
		return nil, status.Error(codes.PermissionDenied, "permission denied")
	}
	if expected := request.Options.ClusterId; expected != "" && expected != n.cluster.id {
		return nil, status.Errorf(codes.FailedPrecondition, "the node serves cluster %s instead of %s", n.cluster.id, expected)
	}
	header, events, faults := n.awaitState(ctx)
	if faults.isFenced || string(request.Key) == unavailableKey {
		return nil, errUnavailable
	}
	if faults.interceptGet != nil {
		if err := faults.interceptGet(); err != nil {
			return nil, err
		}
	}
	if faults.lacksWriter && request.Options.Linearizable {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	if header.Cursor = cmp.Or(request.Options.AtCursor, header.Cursor); header.Cursor < faults.trimCursor {
		return nil, status.Error(codes.OutOfRange, "trimmed")
	}
	return &api.GetResponse{Header: header, Record: findRecord(events, request.Key, header.Cursor)}, nil
}

var errUnavailable = status.Error(codes.Unavailable, "node is unavailable")

// MultiGet serves only as a barrier.
func (n *fakeNode) GetStatus(ctx context.Context, _ *api.GetStatusRequest) (*api.NodeStatus, error) {
	header, _, _ := n.awaitState(ctx)
	return &api.NodeStatus{ClusterId: header.ClusterId}, nil
}

func (n *fakeNode) MultiGet(ctx context.Context, request *api.MultiGetRequest) (*api.MultiGetResponse, error) {
	header, _, faults := n.awaitState(ctx)
	n.barrierCount.Add(1)
	if faults.lacksWriter && request.Options.Linearizable {
		return nil, errUnavailable
	}
	return &api.MultiGetResponse{Header: header}, nil
}

// List returns pages of one record.
func (n *fakeNode) List(ctx context.Context, request *api.ListRequest) (*api.ListResponse, error) {
	header, events, faults := n.awaitState(ctx)
	if request.Options.AtCursor != 0 {
		header.Cursor = request.Options.AtCursor
	}
	var keys []string
	for _, event := range events {
		if key := string(event.Key); event.Cursor <= header.Cursor && key >= string(request.StartKey) {
			keys = append(keys, key)
		}
	}
	slices.Sort(keys)
	keys = append(slices.Compact(keys), "")
	if request.NextKeyOnly {
		return &api.ListResponse{Header: header, NextKey: []byte(keys[min(1+faults.pageEndOffset, len(keys)-1)])}, faults.pageEndError
	}
	record := findRecord(events, []byte(keys[0]), header.Cursor)
	return &api.ListResponse{Header: header, Records: []*api.Record{record}, NextKey: []byte(keys[1])}, nil
}

// StreamGets answers at most 7 keys in a message, and fails at forbiddenKey and unavailableKey.
func (n *fakeNode) StreamGets(stream api.Tidemark_StreamGetsServer) error {
	for batchCount := 1; ; batchCount++ {
		request, err := stream.Recv()
		if err != nil {
			return err
		}
		if _, _, faults := n.awaitState(stream.Context()); faults.getBatchesPerStream != 0 && batchCount > faults.getBatchesPerStream {
			return status.Error(codes.Unavailable, "the stream broke")
		}
		for sizes := range slices.Chunk(request.KeySizes, 7) {
			header, events, _ := n.awaitState(stream.Context())
			result := &api.GetResultBatch{Header: header}
			for _, size := range sizes {
				record := findRecord(events, request.Keys[:size], header.Cursor)
				request.Keys = request.Keys[size:]
				result.Versions = append(result.Versions, record.Version)
				result.ValueSizes = append(result.ValueSizes, uint32(len(record.Value)))
				result.Values = append(result.Values, record.Value...)
				if string(record.Key) == forbiddenKey || string(record.Key) == unavailableKey {
					result = &api.GetResultBatch{Failed: true}
					break
				}
			}
			if err := stream.Send(result); err != nil {
				return err
			}
			if result.Failed {
				break
			}
		}
	}
}

// StreamWrites reports the results of each batch in reverse order.
func (n *fakeNode) StreamWrites(stream api.Tidemark_StreamWritesServer) error {
	ctx, batches := stream.Context(), make(chan *api.WriteBatch)
	go func() {
		defer close(batches)
		for batch, err := stream.Recv(); err == nil; batch, err = stream.Recv() {
			select {
			case batches <- batch:
			case <-ctx.Done():
			}
		}
	}()
	var batch *api.WriteBatch
	for sequence := uint64(0); ; {
		header, _, faults := n.awaitState(ctx)
		if ctx.Err() != nil {
			return ctx.Err()
		}
		message := &api.WriteResultBatch{Header: header, Epoch: fakeEpoch, Caller: faults.caller}
		for _, write := range batch.GetWrites() {
			if result := cmp.Or(faults.result, n.cluster.applyWrite(write)); !faults.dropResults {
				message.Sequences = slices.Insert(message.Sequences, 0, sequence)
				message.Results = slices.Insert(message.Results, 0, result)
			}
			sequence++
		}
		if err := stream.Send(message); err != nil {
			return err
		}
		select {
		case batch = <-batches:
			if batch == nil {
				return nil
			}
		case <-time.After(heartbeatInterval):
			batch = nil
		}
	}
}

// Watch sends one event in each response, so it splits every larger transaction.
func (n *fakeNode) Watch(request *api.WatchRequest, stream api.Tidemark_WatchServer) error {
	cursor := request.AfterCursor
	for ; ; time.Sleep(heartbeatInterval) {
		header, events, faults := n.awaitState(stream.Context())
		if faults.isFenced {
			return errUnavailable
		}
		if cursor = cmp.Or(cursor, header.Cursor); cursor < faults.trimCursor {
			return status.Error(codes.OutOfRange, "trimmed")
		}
		for _, event := range events {
			if event.Cursor <= cursor || event.Cursor > header.Cursor || !strings.HasPrefix(string(event.Key), string(request.Prefix)) {
				continue
			}
			part := &api.WatchResponse{Header: &api.Header{ClusterId: n.cluster.id, Cursor: event.Cursor - 1}, Events: []*api.Event{event}}
			if err := stream.Send(part); err != nil {
				return err
			}
			if faults.stallSplitTransaction {
				<-stream.Context().Done()
			}
		}
		cursor = max(cursor, header.Cursor)
		header.Cursor = cursor
		if err := stream.Send(&api.WatchResponse{Header: header}); err != nil {
			return err
		}
	}
}

const fakeEpoch = 7
