package client_test

import (
	"io"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/client"
)

// startLoadBalancer returns a node whose address passes each connection to the next of backends.
func startLoadBalancer(t *testing.T, backends ...*fakeNode) *fakeNode {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	copyAndClose := func(target, source net.Conn) {
		_, _ = io.Copy(target, source)
		target.Close()
	}
	go func() {
		for index := 0; ; index++ {
			accepted, err := listener.Accept()
			if err != nil {
				return
			}
			if backend, err := net.Dial("tcp", backends[index%len(backends)].address); err == nil {
				go copyAndClose(backend, accepted)
				go copyAndClose(accepted, backend)
			}
		}
	}()
	return &fakeNode{address: listener.Addr().String()}
}

// areGetsLive makes enough concurrent gets to use every connection.
func areGetsLive(t *testing.T, c *client.Client) bool {
	var pending sync.WaitGroup
	var failureCount atomic.Int32
	for range 1000 {
		pending.Add(1)
		c.GetAsync(t.Context(), "key", func(result client.GetResult, err error) {
			defer pending.Done()
			if err != nil || result.Stale {
				failureCount.Add(1)
			}
		})
	}
	pending.Wait()
	return failureCount.Load() == 0
}

func TestEveryConnectionLeavesAFailedNodeBehindALoadBalancer(t *testing.T) {
	t.Parallel()
	stale, silent := fakeFaults{staleReason: "partitioned"}, fakeFaults{silent: true}
	for name, backendFaults := range map[string][]fakeFaults{
		"writes reach a stale node": {stale, {}}, "reads reach a stale node": {{}, stale},
		"some gets reach a stale node": {{}, {}, stale}, "reads reach a silent node": {{}, silent, {}, {}, {}, {}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := newFakeCluster("a")
			var backends []*fakeNode
			for _, faults := range backendFaults {
				backends = append(backends, cluster.startNode(t, faults))
			}
			c := connectClient(t, startLoadBalancer(t, backends...))
			liveCount := 0
			require.Eventually(t, func() bool {
				if liveCount++; !areGetsLive(t, c) {
					liveCount = 0
				}
				return liveCount == 10
			}, testTimeout, 20*time.Millisecond)
			putValue(t, c, "key", "value")
		})
	}
}

func TestReadOfTrimmedStateTriesTheOtherEndpoints(t *testing.T) {
	t.Parallel()
	cluster := newFakeCluster("a")
	stopped := cluster.startNode(t, fakeFaults{})
	c := connectClient(t, cluster.startNode(t, fakeFaults{trimCursor: 4}), stopped, cluster.startNode(t, fakeFaults{trimCursor: 3}))
	trimmed, retained := putValue(t, c, "key", "first"), putValue(t, c, "key", "second")
	putValue(t, c, "key", "third")
	stopped.server.Stop()

	result, err := c.Get(newContext(t, testTimeout), "key", client.WithExactCursor(retained))
	require.NoError(t, err)
	require.Equal(t, "second", string(result.Value))
	_, err = c.Get(newContext(t, testTimeout), "key", client.WithExactCursor(trimmed))
	require.ErrorIs(t, err, client.ErrTrimmed)
}
