package client_test

import (
	"context"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"path"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/client"
)

// slowReader passes at most 400 KiB a second.
type slowReader struct{ net.Conn }

func (r slowReader) Read(buffer []byte) (int, error) {
	size, err := r.Conn.Read(buffer[:min(len(buffer), 4<<10)])
	time.Sleep(time.Duration(size) * time.Second / (400 << 10))
	return size, err
}

func TestListOutlastsTheSilenceTimeoutOnASlowLink(t *testing.T) {
	t.Parallel()
	cluster := newFakeCluster("a")
	value := strings.Repeat("v", 2<<20)
	cluster.putValue("key", value)
	slowLink := startProxy(t, func(backend net.Conn) net.Conn { return slowReader{backend} }, cluster.startNode(t, fakeFaults{}))
	for page, err := range connectClient(t, slowLink).List(newContext(t, testTimeout), "") {
		require.NoError(t, err)
		require.True(t, value == string(page.Records[0].Value))
	}
}

func TestWatchResumesAfterAnHTTP2ProxyResetsItsStream(t *testing.T) {
	t.Parallel()
	cluster := newFakeCluster("a")
	healthy, crashing := cluster.startNode(t, fakeFaults{}), cluster.startNode(t, fakeFaults{})
	getUpdate := startWatch(t, connectClient(t, startHTTP2Proxy(t, healthy, crashing, "Watch")), 1)
	waitUntilLive(getUpdate)
	crashing.server.Stop()
	cursor := cluster.putValue("key", "")
	require.Equal(t, []uint64{cursor}, collectEventCursors(getUpdate, cursor))
}

// startHTTP2Proxy routes the first stream of method to faulty, and every other stream to healthy.
func startHTTP2Proxy(t *testing.T, healthy, faulty *fakeNode, method string) *fakeNode {
	var protocols http.Protocols
	protocols.SetUnencryptedHTTP2(true)
	var hasRouted atomic.Bool
	proxy := httptest.NewUnstartedServer(&httputil.ReverseProxy{
		Transport: &http.Transport{Protocols: &protocols}, FlushInterval: -1, ErrorLog: log.New(io.Discard, "", 0),
		Rewrite: func(request *httputil.ProxyRequest) {
			request.Out.URL.Scheme, request.Out.URL.Host = "http", healthy.address
			if path.Base(request.In.URL.Path) == method && !hasRouted.Swap(true) {
				request.Out.URL.Host = faulty.address
			}
		},
	})
	proxy.Config.Protocols = &protocols
	proxy.Start()
	t.Cleanup(proxy.Close)
	return &fakeNode{address: proxy.Listener.Addr().String()}
}

func TestStreamsLeaveAFailedNodeBehindAnHTTP2Proxy(t *testing.T) {
	t.Parallel()
	for name, faults := range map[string]fakeFaults{"stale": {staleReason: "partitioned", frozenCursor: 1}, "silent": {silent: true}} {
		for _, method := range []string{"Watch", "StreamGets"} {
			t.Run(name+" "+method, func(t *testing.T) {
				t.Parallel()
				cluster := newFakeCluster("a")
				cursor := cluster.putValue("key", "")
				c := connectClient(t, startHTTP2Proxy(t, cluster.startNode(t, fakeFaults{}), cluster.startNode(t, faults), method))
				if method == "Watch" {
					require.Equal(t, []uint64{cursor}, collectEventCursors(startWatch(t, c, 1), cursor))
				} else {
					require.Eventually(t, func() bool { return areGetsLive(t, c) }, testTimeout, heartbeatInterval)
				}
			})
		}
	}
}

func TestUnaryReadLeavesAPausedNodeBehindAnHTTP2Proxy(t *testing.T) {
	t.Parallel()
	const readTimeout = 6 * time.Second // A silent stream is reopened after 4 s.
	cluster := newFakeCluster("a")
	c := connectClient(t, startHTTP2Proxy(t, cluster.startNode(t, fakeFaults{}), startServerWithoutHeartbeats(t, cluster.startNode(t, fakeFaults{silent: true})), "Get"))
	cursor := putValue(t, c, "key", "value")
	// gRPC would send a deadline to the fake node, which answers when that passes, unlike a paused process.
	ctx, cancel := context.WithCancel(t.Context())
	defer time.AfterFunc(readTimeout, cancel).Stop()
	_, err := c.Get(ctx, "key", client.WithMinCursor(cursor))
	require.NoError(t, err)
	waitUntilReadIsLive(t, c)
}

// intermittentWatchNode refuses the first watch as a node of another cluster does. It refuses the second
// after it has run for longer than the client accepts such refusals, and serves every later one.
type intermittentWatchNode struct {
	*fakeNode
	watchCount atomic.Int32
}

func (n *intermittentWatchNode) Watch(request *api.WatchRequest, stream api.Tidemark_WatchServer) error {
	const foreignClusterTimeout = 5 * time.Second
	switch n.watchCount.Add(1) {
	case 1:
	case 2:
		for endTime := time.Now().Add(foreignClusterTimeout); time.Now().Before(endTime); time.Sleep(heartbeatInterval) {
			if err := stream.Send(&api.WatchResponse{Header: &api.Header{ClusterId: "a", Cursor: 1}}); err != nil {
				return err
			}
		}
	default:
		return n.fakeNode.Watch(request, stream)
	}
	return status.Error(codes.FailedPrecondition, "the node serves cluster b instead of a")
}

func TestWatchOutlastsSeparateRefusalsByAnotherCluster(t *testing.T) {
	t.Parallel()
	cluster := newFakeCluster("a")
	cluster.putValue("key", "")
	require.NoError(t, awaitFirstEvent(t, startServer(t, &intermittentWatchNode{fakeNode: cluster.startNode(t, fakeFaults{})})))
}

// laggingGetNode fails every batch of gets, as a node does that is behind the client's cursor.
type laggingGetNode struct{ *fakeNode }

func (laggingGetNode) StreamGets(stream api.Tidemark_StreamGetsServer) (err error) {
	for err == nil {
		if _, err = stream.Recv(); err == nil {
			err = stream.Send(&api.GetResultBatch{Failed: true})
		}
	}
	return err
}

func TestGetStreamLeavesANodeThatFailsEveryBatchBehindAnHTTP2Proxy(t *testing.T) {
	t.Parallel()
	healthy := newFakeCluster("a").startNode(t, fakeFaults{interceptGet: func() error { return status.Error(codes.InvalidArgument, "the get is unary") }})
	c := connectClient(t, startHTTP2Proxy(t, healthy, startServer(t, laggingGetNode{healthy}), "StreamGets"))
	require.Eventually(t, func() bool {
		_, err := c.Get(t.Context(), "key")
		return err == nil
	}, testTimeout, heartbeatInterval)
}

// fleetNode confirms every cursor and plans an empty revert, unless isPaused.
type fleetNode struct {
	*fakeNode
	isPaused bool
}

func (n fleetNode) WaitFleet(ctx context.Context, _ *api.WaitFleetRequest) (*api.FleetConfirmation, error) {
	if n.isPaused {
		<-ctx.Done()
	}
	return &api.FleetConfirmation{Confirmed: true}, ctx.Err()
}

func (n fleetNode) PlanRevert(ctx context.Context, _ *api.PlanRevertRequest) (*api.PlanRevertResponse, error) {
	if n.isPaused {
		<-ctx.Done()
	}
	return &api.PlanRevertResponse{}, ctx.Err()
}

func TestWaitFleetAndPlanRevertLeaveAPausedNodeBehindAnHTTP2Proxy(t *testing.T) {
	t.Parallel()
	for _, method := range []string{"WaitFleet", "PlanRevert"} {
		t.Run(method, func(t *testing.T) {
			t.Parallel()
			backend := newFakeCluster("a").startNode(t, fakeFaults{})
			c := connectClient(t, startHTTP2Proxy(t, startServer(t, fleetNode{backend, false}), startServerWithoutHeartbeats(t, fleetNode{backend, true}), method))
			_, err := c.WaitFleet(newContext(t, testTimeout), 1)
			require.NoError(t, err)
			_, err = c.PlanRevert(newContext(t, testTimeout), "", 1)
			require.NoError(t, err)
		})
	}
}

// slowFleetNode answers every wait once confirmed is closed.
type slowFleetNode struct {
	*fakeNode
	callCount, waitingCount atomic.Int64
	confirmed               chan struct{}
}

func (n *slowFleetNode) WaitFleet(ctx context.Context, _ *api.WaitFleetRequest) (*api.FleetConfirmation, error) {
	n.callCount.Add(1)
	n.waitingCount.Add(1)
	defer n.waitingCount.Add(-1)
	select {
	case <-n.confirmed:
	case <-ctx.Done():
	}
	return &api.FleetConfirmation{Confirmed: true}, ctx.Err()
}

func TestLongWaitForTheFleetIsNotRepeated(t *testing.T) {
	t.Parallel()
	const waitCount, waitDuration = 600, 6 * time.Second // A silent call is repeated after 4 s.
	node := &slowFleetNode{fakeNode: newFakeCluster("a").startNode(t, fakeFaults{}), confirmed: make(chan struct{})}
	c, ctx := connectClient(t, startServer(t, node)), newContext(t, 2*time.Minute)
	var waits errgroup.Group
	for index := range int64(waitCount) {
		waits.Go(func() error {
			_, err := c.WaitFleet(ctx, 1)
			return err
		})
		// On a busy machine, a burst of all calls can delay their first heartbeats past the timeout.
		if index%50 == 0 || index == waitCount-1 {
			require.Eventually(t, func() bool { return node.waitingCount.Load() > index }, testTimeout, time.Millisecond)
		}
	}
	time.Sleep(waitDuration)
	require.EqualValues(t, waitCount, node.callCount.Load())
	close(node.confirmed)
	require.NoError(t, waits.Wait())
}

// A node of the previous release sends no heartbeats. A new wait would count a silent member's staleness bound from its own start.
func TestLongWaitOnANodeWithoutHeartbeatsContinues(t *testing.T) {
	t.Parallel()
	node := &slowFleetNode{fakeNode: newFakeCluster("a").startNode(t, fakeFaults{}), confirmed: make(chan struct{})}
	c, ctx := connectClient(t, startServerWithoutHeartbeats(t, node)), newContext(t, testTimeout)
	var wait errgroup.Group
	wait.Go(func() error {
		_, err := c.WaitFleet(ctx, 1)
		return err
	})
	require.Eventually(t, func() bool { return node.callCount.Load() == 2 }, testTimeout, heartbeatInterval)
	require.Never(t, func() bool { return node.waitingCount.Load() < 2 }, 200*time.Millisecond, 50*time.Millisecond)
	close(node.confirmed)
	require.NoError(t, wait.Wait())
}
