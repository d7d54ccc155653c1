package node_test

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/client"
	"github.com/dosmark/tidemark/internal/node"
	"github.com/dosmark/tidemark/internal/replica/roster"
	"github.com/dosmark/tidemark/internal/testing/testnode"
)

// outboundPartition fails every TCP write and drops every datagram that a node sends to blockedAddress, a string.
type outboundPartition struct {
	blockedAddress atomic.Value
	blocksAll      atomic.Bool
}

func (p *outboundPartition) blocksAddress(address string) bool {
	return p.blocksAll.Load() || p.blockedAddress.Load() == address
}

func (p *outboundPartition) DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	connection, err := new(net.Dialer).DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	return partitionedConnection{connection, p}, nil
}

type partitionedConnection struct {
	net.Conn
	partition *outboundPartition
}

func (c partitionedConnection) Write(data []byte) (int, error) {
	if c.partition.blocksAddress(c.RemoteAddr().String()) {
		c.Close()
	}
	return c.Conn.Write(data)
}

type partitionedSocket struct {
	net.PacketConn
	partition *outboundPartition
}

func (s partitionedSocket) WriteTo(datagram []byte, target net.Addr) (int, error) {
	if s.partition.blocksAddress(target.String()) {
		return len(datagram), nil
	}
	return s.PacketConn.WriteTo(datagram, target)
}

func TestRelayThatReceivesTheJournalStaysLiveWithoutAPathToTheWriter(t *testing.T) {
	t.Parallel()
	const evictionReason = "confirmations no longer wait for this node"
	c, partition := startRestartableCluster(t, 3), &outboundPartition{}
	c.environment.Dialer = partition
	c.environment.WrapPacketConn = func(socket net.PacketConn) net.PacketConn { return partitionedSocket{socket, partition} }
	settings := c.newStaleReplicaSettings() // The only replica of a region is its relay.
	waitUntilServing(t, c.runNode(node.OpenReplica(settings, c.environment)))
	relayClient, voterClient := c.connectClient("billing", settings.Listen), c.connectClient("billing", c.voters[0].Listen)

	for deadline := time.Now().Add(2 * roster.DefaultMemberTimeout); time.Now().Before(deadline); time.Sleep(500 * time.Millisecond) {
		status, err := voterClient.GetStatus(testnode.NewContext(t))
		require.NoError(t, err)
		for _, voter := range c.voters { // The partition follows a change of the writer.
			if voter.Name == status.Writer {
				partition.blockedAddress.Store(voter.Listen)
			}
		}
		cursor := c.putValue("billing/rule", "v")
		result, err := relayClient.Get(testnode.NewContext(t), "billing/rule", client.WithMinCursor(cursor))
		require.NoError(t, err)
		require.Equal(t, cursor, result.Version)
		require.NotContains(t, result.StaleReason, evictionReason) // Another reason can be transient, while the relay changes its source.
	}
}
