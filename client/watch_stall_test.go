package client_test

import (
	"context"
	"errors"
	"net"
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
	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/transport/rpc"
)

var errWatchReopened = errors.New("the client has reopened the watch")

// singleWatchNode passes the first watch to serveWatch, and refuses every later one.
type singleWatchNode struct {
	*fakeNode
	serveWatch func(*api.WatchRequest, api.Tidemark_WatchServer) error
	hasWatch   atomic.Bool
}

func (n *singleWatchNode) Watch(request *api.WatchRequest, stream api.Tidemark_WatchServer) error {
	if n.hasWatch.Swap(true) {
		return status.Error(codes.InvalidArgument, errWatchReopened.Error())
	}
	return n.serveWatch(request, stream)
}

func startServer(t *testing.T, n api.TidemarkServer) *fakeNode {
	return startService(t, rpc.AddHeartbeats(api.Tidemark_ServiceDesc), n)
}

// startServerWithoutHeartbeats is for a node that is paused, or runs the previous release.
func startServerWithoutHeartbeats(t *testing.T, n api.TidemarkServer) *fakeNode {
	return startService(t, &api.Tidemark_ServiceDesc, n)
}

func startService(t *testing.T, description *grpc.ServiceDesc, n api.TidemarkServer) *fakeNode {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := rpc.NewServer()
	server.RegisterService(description, n)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	return &fakeNode{address: listener.Addr().String()}
}

// awaitFirstEvent returns the error of a watch that ends without an event.
func awaitFirstEvent(t *testing.T, node *fakeNode) error {
	for update, err := range connectClient(t, node).Watch(newContext(t, time.Minute), "", 1) {
		if err != nil || len(update.Events) > 0 {
			return err
		}
	}
	return nil
}

func TestWatchKeepsAStalledReplayUntilTheNodeEndsIt(t *testing.T) {
	t.Parallel()
	const stallDuration = 2500 * time.Millisecond // Any other stale stream is reopened after 2 s.
	node := singleWatchNode{fakeNode: newFakeCluster("a").startNode(t, fakeFaults{})}
	node.serveWatch = func(_ *api.WatchRequest, stream api.Tidemark_WatchServer) error {
		for range stallDuration / heartbeatInterval {
			if err := stream.Send(&api.WatchResponse{Header: &api.Header{ClusterId: "a", Cursor: 1, Stale: true, StaleReason: kv.StalledReplayReason}}); err != nil {
				return err
			}
			time.Sleep(heartbeatInterval)
		}
		return status.Error(codes.OutOfRange, "trimmed")
	}
	require.ErrorIs(t, awaitFirstEvent(t, startServer(t, &node)), client.ErrTrimmed)
}

// awaitSilenceNotice returns the stale reason of a watch whose node is paused after one live response.
func awaitSilenceNotice(t *testing.T, staleAfter time.Duration, silenceTimeoutMs *uint32) string {
	node := singleWatchNode{fakeNode: newFakeCluster("a").startNode(t, fakeFaults{})}
	node.serveWatch = func(_ *api.WatchRequest, stream api.Tidemark_WatchServer) error {
		err := stream.Send(&api.WatchResponse{
			Header: &api.Header{ClusterId: "a", Cursor: 1}, StaleAfterMs: new(uint32(staleAfter.Milliseconds())), SilenceTimeoutMs: silenceTimeoutMs,
		})
		<-stream.Context().Done()
		return err
	}
	getUpdate := startWatch(t, connectClient(t, startServer(t, &node)), 1)
	waitUntilLive(getUpdate)
	return getUpdate().StaleReason
}

func TestWatchTimesOutSoonerIfItsNodeIsAboutToBecomeStale(t *testing.T) {
	t.Parallel()
	for staleAfter, expectedTimeout := range map[time.Duration]string{100 * time.Millisecond: "700ms", time.Second: "1.5s"} {
		require.Equal(t, "no response from a node for "+expectedTimeout, awaitSilenceNotice(t, staleAfter, nil))
	}
}

func TestWatchIsStaleInTimeIfAReplicaWithAnOldProofIsPaused(t *testing.T) {
	t.Parallel()
	require.Equal(t, "no response from a node for 150ms", awaitSilenceNotice(t, 100*time.Millisecond, new(uint32(150))))
}

func TestWatchKeepsItsStreamDuringALargeResponseOnASlowLink(t *testing.T) {
	t.Parallel()
	cluster := newFakeCluster("a")
	cluster.putValue("key", strings.Repeat("v", 3<<20))
	backend := cluster.startNode(t, fakeFaults{})
	node := singleWatchNode{fakeNode: backend, serveWatch: backend.Watch}
	slowLink := startProxy(t, func(backend net.Conn) net.Conn { return slowReader{backend} }, startServer(t, &node))
	require.NoError(t, awaitFirstEvent(t, slowLink))
}

type listCountingNode struct {
	*fakeNode
	listCount, readAheadCount atomic.Int64
}

func (n *listCountingNode) List(ctx context.Context, request *api.ListRequest) (*api.ListResponse, error) {
	if len(request.StartKey) == 0 {
		n.listCount.Add(1)
	}
	if request.NextKeyOnly {
		n.readAheadCount.Add(1)
	}
	return n.fakeNode.List(ctx, request)
}

func TestListRequestsALargePageOnceOnASlowLink(t *testing.T) {
	t.Parallel()
	cluster := newFakeCluster("a")
	cluster.putValue("key", strings.Repeat("v", 2<<20))
	node := listCountingNode{fakeNode: cluster.startNode(t, fakeFaults{})}
	slowLink := startProxy(t, func(backend net.Conn) net.Conn { return slowReader{backend} }, startServer(t, &node))
	for _, err := range connectClient(t, slowLink).List(newContext(t, time.Minute), "") {
		require.NoError(t, err)
	}
	require.EqualValues(t, 1, node.listCount.Load())
}

func TestListRequestsOnePageAtATimeOnASlowLink(t *testing.T) {
	t.Parallel()
	cluster := newFakeCluster("a")
	cluster.putValue("a", strings.Repeat("v", 500<<10))
	cluster.putValue("b", "")
	node := listCountingNode{fakeNode: cluster.startNode(t, fakeFaults{})}
	slowLink := startProxy(t, func(backend net.Conn) net.Conn { return slowReader{backend} }, startServer(t, &node))
	var keys []string
	for page, err := range connectClient(t, slowLink).List(newContext(t, time.Minute), "") {
		require.NoError(t, err)
		keys = append(keys, page.Records[0].Key)
	}
	require.Equal(t, []string{"a", "b"}, keys)
	require.Zero(t, node.readAheadCount.Load())
}

func TestGetKeepsItsStreamDuringALargeResponseOnASlowLink(t *testing.T) {
	t.Parallel()
	cluster := newFakeCluster("a")
	cluster.putValue("key", strings.Repeat("v", 2<<20))
	node := cluster.startNode(t, fakeFaults{interceptGet: func() error { return status.Error(codes.InvalidArgument, "the client has repeated the get") }})
	slowLink := startProxy(t, func(backend net.Conn) net.Conn { return slowReader{backend} }, node)
	_, err := connectClient(t, slowLink).Get(newContext(t, time.Minute), "key")
	require.NoError(t, err)
}

func TestOtherTrafficDoesNotHideASilentWatchBehindAnHTTP2Proxy(t *testing.T) {
	t.Parallel()
	cluster := newFakeCluster("a")
	cursor := cluster.putValue("key", strings.Repeat("v", 64<<10))
	c := connectClient(t, startHTTP2Proxy(t, cluster.startNode(t, fakeFaults{}), cluster.startNode(t, fakeFaults{silent: true}), "Watch"))
	var reads sync.WaitGroup
	defer reads.Wait()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	reads.Go(func() {
		for clock.Sleep(ctx, 100*time.Millisecond) {
			_, _ = c.Get(ctx, "key", client.WithMinCursor(cursor)) // It shares the connection of the watch.
		}
	})
	require.Equal(t, []uint64{cursor}, collectEventCursors(startWatch(t, c, 1), cursor))
}
