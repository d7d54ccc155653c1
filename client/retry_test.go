package client_test

import (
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
