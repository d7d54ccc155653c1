package node_test

import (
	"fmt"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/dosmark/tidemark/internal/config"
	"github.com/dosmark/tidemark/internal/node"
	"github.com/dosmark/tidemark/internal/serving/auth"
	"github.com/dosmark/tidemark/internal/testing/testnode"
	"github.com/dosmark/tidemark/internal/transport"
)

// readDuringShutdown begins a RangeStream on a new replica, and sends its request only after that replica's GOAWAY.
func (c *testCluster) readDuringShutdown(name string) error {
	t, ctx := c.t, testnode.NewContext(c.t)
	settings := &config.Replica{Common: c.newSettings(auth.RoleReplica, name, testnode.ReserveAddress(t)), Region: "south", Join: c.replica.Join}
	opened, err := node.OpenReplica(settings, c.environment)
	require.NoError(t, err)
	stopNode := startNode(t, opened)
	testnode.WaitUntil(t, "the replica serves", func() bool { return opened.GetService().CheckServing() == nil })
	network := transport.Network{Dialer: &net.Dialer{}, TLS: c.issueCredentials(auth.RoleClient, "billing").NewClientConfig(nodeRoles...)}
	connection, err := network.Connect(settings.Listen)
	require.NoError(t, err)
	defer connection.Close()
	stream, err := connection.NewStream(ctx, &pb.KV_ServiceDesc.Streams[0], pb.KV_RangeStream_FullMethodName)
	require.NoError(t, err)
	request := &pb.RangeRequest{Key: []byte("billing/key"), Serializable: true}
	_, err = pb.NewKVClient(connection).Range(ctx, request) // The replica has then accepted the earlier stream.
	require.NoError(t, err)

	readyState, stopped := connection.GetState(), make(chan error, 1)
	go func() { stopped <- stopNode() }()
	defer func() { require.NoError(t, <-stopped) }()
	require.True(t, connection.WaitForStateChange(ctx, readyState))
	const networkDelay = 50 * time.Millisecond
	time.Sleep(networkDelay)
	if err := stream.SendMsg(request); err != nil {
		return err
	}
	return stream.RecvMsg(new(pb.RangeStreamResponse))
}

// A node waits only briefly for such a call, so a loaded machine may need several attempts.
func TestStoppingNodeAnswersAStreamThatCrossedItsGoAway(t *testing.T) {
	t.Parallel()
	const maxAttemptCount = 10
	c := startTestCluster(t)
	var err error
	for attempt := range maxAttemptCount {
		err = c.readDuringShutdown(fmt.Sprint("stopping-", attempt))
		if err == nil {
			break
		}
	}
	require.NoError(t, err)
}
