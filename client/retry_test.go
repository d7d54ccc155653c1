package client_test

import (
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/client"
	"github.com/dosmark/tidemark/internal/testing/testnode"
)

// The delay after the fifth refusal is about 10 s. Each heartbeat of a live node limits it to about 0.5 s (K298).
func TestLiveHeartbeatShortensTheDelayOfARefusedRead(t *testing.T) {
	t.Parallel()
	const refusalCount = 5
	var attemptCount atomic.Int64
	node := newFakeCluster("cluster").startNode(t, fakeFaults{})
	node.setFaults(fakeFaults{staleReason: "no quorum", interceptGet: func() error {
		attemptCount.Add(1)
		return errUnavailable
	}})
	c, result := connectClient(t, node), make(chan error, 1)
	go func() {
		_, err := c.Get(newContext(t, time.Minute), "key", client.WithMinCursor(1))
		result <- err
	}()
	testnode.WaitUntil(t, "the node has refused the read 5 times", func() bool { return attemptCount.Load() >= refusalCount })

	node.setFaults(fakeFaults{})
	select {
	case err := <-result:
		require.NoError(t, err)
	case <-time.After(4 * time.Second):
		require.FailNow(t, "the read still waits although its node is live")
	}
}

func TestClientLeavesASilentAddressOfItsHost(t *testing.T) {
	t.Parallel()
	_, port, err := net.SplitHostPort(newFakeCluster("cluster").startNode(t, fakeFaults{}).address)
	require.NoError(t, err)
	silent, err := net.Listen("tcp", net.JoinHostPort("127.0.0.2", port))
	require.NoError(t, err)
	defer silent.Close()
	c := connectClient(t, &fakeNode{address: net.JoinHostPort(client.TwoAddressHost, port)})
	_, err = c.Get(newContext(t, 30*time.Second), "key")
	require.NoError(t, err)
}

func TestGetStatusLeavesASilentAddressOfItsHost(t *testing.T) {
	t.Parallel()
	_, port, err := net.SplitHostPort(newFakeCluster("cluster").startNode(t, fakeFaults{}).address)
	require.NoError(t, err)
	silent, err := net.Listen("tcp", net.JoinHostPort("127.0.0.2", port))
	require.NoError(t, err)
	defer silent.Close()
	c := connectClient(t, &fakeNode{address: net.JoinHostPort(client.TwoAddressHost, port)})
	_, err = c.GetStatus(newContext(t, 30*time.Second))
	require.NoError(t, err)
}
