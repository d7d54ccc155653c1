package client_test

import (
	"net"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/internal/testing/testnode"
)

// A session needs two connections, and the node never admits two in a row.
func TestClientKeepsItsWriteConnectionWhileItDialsForReads(t *testing.T) {
	t.Parallel()
	const dialsPerAdmission = 3
	cluster, dialCount := newFakeCluster("a"), 0
	c := connectClient(t, startProxy(t, func(backend net.Conn) net.Conn {
		if dialCount++; dialCount%dialsPerAdmission != 0 {
			backend.Close()
		}
		return backend
	}, cluster.startNode(t, fakeFaults{})))
	_, err := c.MultiGet(testnode.NewContext(t), []string{"key"})
	require.NoError(t, err)
}

// overloadedWatchNode ends its first watch after one response, and refuses the second as overloaded.
type overloadedWatchNode struct {
	*fakeNode
	watchCount atomic.Int32
}

func (n *overloadedWatchNode) Watch(request *api.WatchRequest, stream api.Tidemark_WatchServer) error {
	switch n.watchCount.Add(1) {
	case 1:
		return stream.Send(&api.WatchResponse{Header: &api.Header{ClusterId: n.cluster.id, Cursor: request.AfterCursor}})
	case 2:
		return status.Error(codes.ResourceExhausted, "node is overloaded")
	}
	return n.fakeNode.Watch(request, stream)
}

func TestOnlyAWatchThatWasOpenRetriesAnOverloadedNode(t *testing.T) {
	t.Parallel()
	cluster := newFakeCluster("a")
	afterCursor, eventCursor := cluster.putValue("key", "first"), cluster.putValue("key", "second")
	node := &overloadedWatchNode{fakeNode: &fakeNode{cluster: cluster}}
	c := connectClient(t, startServer(t, node))
	receiveEvent := func() (uint64, error) {
		for update, err := range c.Watch(testnode.NewContext(t), "key", afterCursor) {
			if err != nil || len(update.Events) > 0 {
				return update.Cursor, err
			}
		}
		return 0, nil
	}
	cursor, err := receiveEvent()
	require.NoError(t, err)
	require.Equal(t, eventCursor, cursor)

	node.watchCount.Store(1)
	_, err = receiveEvent()
	require.ErrorContains(t, err, "node is overloaded")
}
