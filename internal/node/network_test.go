package node_test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/client"
	"github.com/dosmark/tidemark/internal/node"
	"github.com/dosmark/tidemark/internal/node/config"
	"github.com/dosmark/tidemark/internal/serving/auth"
	"github.com/dosmark/tidemark/internal/testing/netfault"
	"github.com/dosmark/tidemark/internal/testing/testnode"
)

// writerPath injects faults between a replica and the writer.
type writerPath struct {
	address string
	tcp     *netfault.Link
	// dropsDatagrams applies to those that the replica sends.
	dropsDatagrams atomic.Bool
}

func (p *writerPath) DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	if address == p.address {
		return p.tcp.DialContext(ctx, network, address)
	}
	return new(net.Dialer).DialContext(ctx, network, address)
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
	path, environment := &writerPath{tcp: netfault.NewLink(0)}, c.environment
	status, err := c.connectClient("billing", c.replica.Listen).GetStatus(testnode.NewContext(c.t))
	require.NoError(c.t, err)
	for _, voter := range c.voters {
		if voter.Name == status.Writer {
			path.address = voter.Listen
		}
	}
	environment.Dialer, environment.WrapPacketConn = path, func(socket net.PacketConn) net.PacketConn { return filteredSocket{socket, path} }
	settings := &config.Replica{Common: c.newSettings(auth.RoleReplica, "edge", testnode.ReserveAddress(c.t)), Region: "remote", Join: c.replica.Join}
	settings.Name, settings.DataDirectory = "remote", c.t.TempDir()
	replica := c.runNode(node.OpenReplica(settings, environment))
	testnode.WaitUntil(c.t, "the replica serves", func() bool { return replica.GetService().CheckServing() == nil })
	return c.connectClient("billing", settings.Listen), path
}

func TestStatusWarnsWhileUDPIsBlocked(t *testing.T) {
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

func TestDetourCarriesWritesWithTheRightsOfTheirForwarder(t *testing.T) {
	remote, path := startTestCluster(t).startRemoteReplica()
	ctx := testnode.NewContext(t)
	putDuringOutage := func(key string) error {
		path.dropsDatagrams.Store(true)
		defer path.dropsDatagrams.Store(false)
		path.tcp.SetBlocked(true, false)
		defer path.tcp.SetBlocked(false, false)
		outage, cancel := context.WithTimeout(ctx, 300*time.Millisecond)
		defer cancel()
		_, err := remote.Put(outage, key, []byte("v"))
		return err
	}
	for key, expected := range map[string]string{"billing/rule": "<nil>", "direct/rule": `replica "edge" may not write`} {
		err := putDuringOutage(key)
		// The detour opens only after an outage, and needs time to connect.
		for ; errors.Is(err, context.DeadlineExceeded) && ctx.Err() == nil; err = putDuringOutage(key) {
			time.Sleep(500 * time.Millisecond)
		}
		require.Contains(t, fmt.Sprint(err), expected)
	}
}
