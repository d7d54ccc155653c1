package client_test

import (
	"errors"
	"net"
	"strings"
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
	"github.com/dosmark/tidemark/internal/testing/knownbug"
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

func (n *singleWatchNode) startServer(t *testing.T) *fakeNode {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := grpc.NewServer()
	api.RegisterTidemarkServer(server, n)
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
	require.ErrorIs(t, awaitFirstEvent(t, node.startServer(t)), client.ErrTrimmed)
}

func TestWatchKeepsItsStreamDuringALargeResponseOnASlowLink(t *testing.T) {
	t.Parallel()
	cluster := newFakeCluster("a")
	cluster.putValue("key", strings.Repeat("v", 3<<20))
	backend := cluster.startNode(t, fakeFaults{})
	node := singleWatchNode{fakeNode: backend, serveWatch: backend.Watch}
	slowLink := startProxy(t, func(backend net.Conn) net.Conn { return slowReader{backend} }, node.startServer(t))
	knownbug.ExpectFailure(t, "K238", awaitFirstEvent(t, slowLink), errWatchReopened.Error())
}
