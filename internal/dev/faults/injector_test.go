package faults

import (
	"context"
	"encoding/json"
	"net"
	"net/http/httptest"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/dev/netfault"
	"github.com/dosmark/tidemark/internal/dev/topology"
	"github.com/dosmark/tidemark/internal/platform/vfs"
)

var east, west, westNeighbor = Peer{"east-1", "us-east"}, Peer{"west-1", "us-west"}, Peer{"west-2", "us-west"}

type fixture struct {
	*Injector
	t           *testing.T
	httpAddress string
}

// newFixture returns the injector of a replica in us-east, with an empty plan.
func newFixture(t *testing.T) fixture {
	path := filepath.Join(t.TempDir(), "faults.json")
	require.NoError(t, os.WriteFile(path, []byte("{}"), 0o600))
	injector, err := NewInjector(path, east, false)
	require.NoError(t, err)
	server := httptest.NewServer(injector)
	t.Cleanup(server.Close)
	return fixture{injector, t, server.Listener.Addr().String()}
}

func (f fixture) writePlan(plan Plan) {
	content, err := json.Marshal(plan)
	require.NoError(f.t, err)
	require.NoError(f.t, os.WriteFile(f.planPath, content, 0o600))
}

func (f fixture) sendCommand(command Command) {
	require.NoError(f.t, SendCommand(f.t.Context(), f.httpAddress, nil, command))
}

func TestPartitionDirections(t *testing.T) {
	for _, partition := range []Partition{
		{Members: []string{"us-west"}, BlockOutbound: true, BlockInbound: true},
		{Members: []string{"us-west"}, BlockOutbound: true},
		{Members: []string{"west-1", "west-2"}, BlockInbound: true},
	} {
		plan := Plan{Partitions: []Partition{partition}}
		require.Equal(t, partition.BlockOutbound, plan.isBlocked(west, east))
		require.Equal(t, partition.BlockInbound, plan.isBlocked(east, west))
		require.False(t, plan.isBlocked(west, westNeighbor))
		require.False(t, plan.isBlocked(east, Peer{"east-2", "us-east"}))
	}
}

func TestDialLearnsNewPeersAndObeysPartitions(t *testing.T) {
	f := newFixture(t)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	plan := Plan{Topology: topology.GetDefault(), Peers: map[string]Peer{listener.Addr().String(): west}}
	f.writePlan(plan)

	start := time.Now()
	connection, err := f.DialContext(t.Context(), "tcp", listener.Addr().String())
	require.NoError(t, err)
	require.GreaterOrEqual(t, time.Since(start), 80*time.Millisecond)
	require.NoError(t, connection.Close())

	plan.Partitions = []Partition{{Members: []string{west.Name}, BlockOutbound: true}}
	f.writePlan(plan)
	f.sendCommand(CommandReload)
	ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
	defer cancel()
	_, err = f.DialContext(ctx, "tcp", listener.Addr().String())
	require.ErrorIs(t, err, context.DeadlineExceeded)
}

func TestDiskAndClockFaultsBeginAndEnd(t *testing.T) {
	f := newFixture(t)
	file, err := f.GetFS().OpenFile(filepath.Join(t.TempDir(), "file"), vfs.ModeCreate)
	require.NoError(t, err)
	defer file.Close()

	f.sendCommand(CommandFailSync)
	require.ErrorIs(t, file.Sync(), syscall.EIO)

	f.writePlan(Plan{Nodes: map[string]NodeFaults{east.Name: {ClockSkew: time.Hour, DiskFull: true}}})
	f.sendCommand(CommandReload)
	_, err = file.WriteAt([]byte{1}, 0)
	require.ErrorIs(t, err, syscall.ENOSPC)
	require.WithinDuration(t, time.Now().Add(time.Hour), f.GetWallTime(), time.Minute)

	f.sendCommand(CommandFailSync)
	f.writePlan(Plan{})
	f.sendCommand(CommandHeal)
	_, err = file.WriteAt([]byte{1}, 0)
	require.NoError(t, err)
	require.NoError(t, file.Sync())
	require.WithinDuration(t, time.Now(), f.GetWallTime(), time.Minute)
}

func TestUnknownCommandIsRefused(t *testing.T) {
	require.ErrorContains(t, SendCommand(t.Context(), newFixture(t).httpAddress, nil, "other"), `unknown fault command "other"`)
}

func TestImpairmentsAddUpAndApplyOnlyBetweenRegions(t *testing.T) {
	plan := Plan{Impairments: []Impairment{{Members: []string{west.Region}, LossPercent: 1}, {Members: []string{west.Name}, BandwidthMbit: 50}}}
	require.Equal(t, netfault.Conditions{LossPercent: 1, BandwidthMbit: 50}, plan.getConditions(east, west))
	require.Equal(t, netfault.Conditions{LossPercent: 1}, plan.getConditions(westNeighbor, east))
	require.Zero(t, plan.getConditions(west, westNeighbor))
}

func TestDatagramsToADialedPeerAreDelayed(t *testing.T) {
	f := newFixture(t)
	var sockets [2]net.PacketConn
	for index := range sockets {
		socket, err := net.ListenPacket("udp", "127.0.0.1:0")
		require.NoError(t, err)
		defer socket.Close()
		sockets[index] = socket
	}
	peerAddress := sockets[1].LocalAddr()
	f.writePlan(Plan{Topology: topology.GetDefault(), Peers: map[string]Peer{peerAddress.String(): west}})
	_, err := f.findLink(peerAddress.String())
	require.NoError(t, err)
	require.Same(t, sockets[1], f.WrapPacketConn(sockets[1]), "a node's own socket")

	wrapped, sentAt := f.WrapPacketConn(sockets[0]), time.Now()
	defer wrapped.Close()
	_, err = wrapped.WriteTo([]byte{1}, peerAddress)
	require.NoError(t, err)
	_, _, err = sockets[1].ReadFrom(make([]byte, 1))
	require.NoError(t, err)
	require.GreaterOrEqual(t, time.Since(sentAt), 40*time.Millisecond)
}
