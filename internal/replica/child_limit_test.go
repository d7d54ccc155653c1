package replica

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/replica/tree"
	"github.com/dosmark/tidemark/internal/store"
	"github.com/dosmark/tidemark/internal/transport"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

// attachStagnantChild reports a stagnant backlog to parent until the test ends, and attaches again after a failure.
func (c *testCluster) attachStagnantChild(parent *testNode, name string) {
	pool := transport.NewPool(transport.Network{Dialer: c})
	c.t.Cleanup(pool.Close)
	c.runUntilCleanup(func(ctx context.Context) {
		for ; ctx.Err() == nil; clock.Sleep(ctx, retryInterval) {
			_ = pool.UseConnection(parent.self.Address, func(connection *grpc.ClientConn) error {
				stream, err := peerpb.NewReplicationClient(connection).Attach(ctx)
				request := &peerpb.AttachRequest{Peer: &peerpb.Peer{Name: name, Address: name, Region: parent.self.Region}}
				for ; err == nil; request = (&peerpb.AttachRequest{HasStagnantBacklog: true}) {
					_ = stream.Send(request) // Recv returns the cause of a failure.
					_, err = stream.Recv()
				}
				return err
			})
		}
	})
}

func TestTwoChildrenWithStagnantBacklogsLowerTheLimitOfTheirParent(t *testing.T) {
	c := newTestCluster(t, 1, store.Retention{})
	parent := c.startReplica()
	c.waitUntilLive(parent)
	c.attachStagnantChild(parent, "first")
	c.waitUntil("the parent has the first child's report", func() bool {
		var state tree.LocalState
		parent.children.FillLocalState(&state)
		return state.StagnantChildCount == 1
	})
	time.Sleep(3 * tree.TickInterval)
	require.Zero(t, parent.buildNodeStatus().ChildLimit)

	c.attachStagnantChild(parent, "second")
	c.waitUntil("the limit is one child", func() bool { return parent.buildNodeStatus().ChildLimit == 1 })
}
