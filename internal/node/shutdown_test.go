package node_test

import (
	"context"
	"io"
	"log/slog"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"

	"github.com/dosmark/tidemark/internal/config"
	"github.com/dosmark/tidemark/internal/dev/faultfs"
	"github.com/dosmark/tidemark/internal/node"
	"github.com/dosmark/tidemark/internal/testing/testnode"
)

// startNode runs n, and returns a function that requests its shutdown and returns the result of Run.
func startNode(t *testing.T, n *node.Node) (stopNode func() error) {
	ctx, cancel := context.WithCancel(t.Context())
	result := make(chan error, 1)
	go func() { result <- n.Run(ctx) }()
	return func() error {
		cancel()
		select {
		case err := <-result:
			return err
		case <-time.After(time.Minute):
			return context.DeadlineExceeded
		}
	}
}

func TestUnfinishedHandshakeDoesNotDelayAShutdown(t *testing.T) {
	t.Parallel()
	settings := &config.Replica{Common: config.Common{DataDirectory: t.TempDir(), Listen: testnode.ReserveAddress(t)}, Region: "south", Join: []string{testnode.ReserveAddress(t)}}
	opened, err := node.OpenReplica(settings, node.Environment{Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	stopNode := startNode(t, opened)
	dialTime := time.Now()
	socket, err := net.Dial("tcp", settings.Listen)
	require.NoError(t, err)
	defer socket.Close()
	const settingsHeaderWithoutPayload = "\x00\x00\x06\x04\x00\x00\x00\x00\x00"
	_, err = io.WriteString(socket, http2.ClientPreface+settingsHeaderWithoutPayload)
	require.NoError(t, err)
	_, err = socket.Read(make([]byte, 1)) // The server sends its own settings before it reads the client's.
	require.NoError(t, err)
	require.NoError(t, stopNode())
	const handshakeTimeout = 5 * time.Second
	require.Less(t, time.Since(dialTime), handshakeTimeout, "the shutdown waited for the handshake's timeout")
}

func TestShutdownEndsOnAHungDisk(t *testing.T) {
	t.Parallel()
	c, disk := startTestCluster(t), faultfs.NewMemory(0)
	settings := &config.Replica{Common: c.replica.Common, Region: "south", Join: c.replica.Join}
	settings.Name, settings.DataDirectory, settings.Listen, settings.HTTPListen = "hung", t.TempDir(), testnode.ReserveAddress(t), ""
	opened, err := node.OpenReplica(settings, node.Environment{Logger: slog.New(slog.DiscardHandler), FS: disk})
	require.NoError(t, err)
	stopNode := startNode(t, opened)
	testnode.WaitUntil(t, "the replica serves", func() bool { return opened.GetService().CheckServing() == nil })

	disk.SetHook(func(faultfs.Operation, string) error {
		<-t.Context().Done()
		return nil
	})
	writer := c.connectClient("billing", settings.Listen)
	_, err = writer.Put(testnode.NewContext(t), "billing/key", nil)
	require.NoError(t, err)
	require.ErrorIs(t, stopNode(), node.ErrShutdownTimeout)
}
