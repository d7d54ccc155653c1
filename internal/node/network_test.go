package node_test

import (
	"fmt"
	"net"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/client"
	"github.com/dosmark/tidemark/internal/config"
	"github.com/dosmark/tidemark/internal/node"
	"github.com/dosmark/tidemark/internal/serving/auth"
	"github.com/dosmark/tidemark/internal/testing/testnode"
)

// writerPath injects faults between a replica and the writer.
type writerPath struct {
	address string
	// dropsDatagrams applies to those that the replica sends.
	dropsDatagrams atomic.Bool
}

type filteredSocket struct {
	net.PacketConn
	path *writerPath
}

func (s filteredSocket) WriteTo(datagram []byte, target net.Addr) (int, error) {
	if s.path.dropsDatagrams.Load() && target.String() == s.path.address {
		return len(datagram), nil
	}
	return s.PacketConn.WriteTo(datagram, target)
}

// startRemoteReplica returns a client of a replica with the grants of "edge", in a region of its own.
func (c *testCluster) startRemoteReplica() (*client.Client, *writerPath) {
	path, environment := &writerPath{}, c.environment
	status, err := c.connectClient("billing", c.replica.Listen).GetStatus(testnode.NewContext(c.t))
	require.NoError(c.t, err)
	for _, voter := range c.voters {
		if voter.Name == status.Writer {
			path.address = voter.Listen
		}
	}
	environment.WrapPacketConn = func(socket net.PacketConn) net.PacketConn { return filteredSocket{socket, path} }
	settings := &config.Replica{Common: c.newSettings(auth.RoleReplica, "edge", testnode.ReserveAddress(c.t)), Region: "remote", Join: c.replica.Join}
	settings.Name, settings.DataDirectory = "remote", c.t.TempDir()
	replica := c.runNode(node.OpenReplica(settings, environment))
	testnode.WaitUntil(c.t, "the replica serves", func() bool { return replica.GetService().CheckServing() == nil })
	return c.connectClient("billing", settings.Listen), path
}

func TestStatusWarnsWhileUDPIsBlocked(t *testing.T) {
	t.Parallel()
	remote, path := startTestCluster(t).startRemoteReplica()
	for _, expected := range [][]string{{"the path to " + path.address + " uses TCP, because UDP does not pass"}, nil} {
		path.dropsDatagrams.Store(expected != nil)
		for ctx, actual := testnode.NewContext(t), ""; actual != fmt.Sprint(expected); {
			_, err := remote.Put(ctx, "billing/rule", []byte("v"))
			require.NoError(t, err)
			status, err := remote.GetStatus(ctx)
			require.NoError(t, err)
			actual = fmt.Sprint(status.Warnings)
		}
	}
}
