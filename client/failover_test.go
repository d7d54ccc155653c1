package client_test

import (
	"context"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/client"
)

// startLoadBalancer returns a node whose address passes each connection to the next of backends.
func startLoadBalancer(t *testing.T, backends ...*fakeNode) *fakeNode {
	return startProxy(t, func(backend net.Conn) net.Conn { return backend }, backends...)
}

// startProxy is startLoadBalancer, and reads responses through wrapBackend.
func startProxy(t *testing.T, wrapBackend func(net.Conn) net.Conn, backends ...*fakeNode) *fakeNode {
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
				go copyAndClose(accepted, wrapBackend(backend))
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

// getUnbatched reads through a unary call.
func getUnbatched(t *testing.T, c *client.Client) (client.GetResult, error) {
	return c.Get(newContext(t, testTimeout), "key", client.WithMinCursor(1))
}

func waitUntilReadIsLive(t *testing.T, c *client.Client) {
	require.Eventually(t, func() bool {
		result, err := getUnbatched(t, c)
		return err == nil && !result.Stale
	}, testTimeout, time.Millisecond)
}

func TestReadConnectionIsProbedAfterAGoAway(t *testing.T) {
	t.Parallel()
	cluster := newFakeCluster("a")
	live, draining := cluster.startNode(t, fakeFaults{}), cluster.startNode(t, fakeFaults{})
	c := connectClient(t, startLoadBalancer(t, live, draining, cluster.startNode(t, fakeFaults{staleReason: "partitioned"})))
	waitUntilReadIsLive(t, c)
	var isDrained atomic.Bool
	go func() {
		draining.server.GracefulStop()
		isDrained.Store(true)
	}()
	require.Eventually(t, func() bool {
		wasDrained := isDrained.Load()
		result, err := getUnbatched(t, c)
		return wasDrained && err == nil && !result.Stale
	}, testTimeout, heartbeatInterval)
}

func TestClientLeavesAStaleNodeThatStaysAheadOfTheLiveOne(t *testing.T) {
	t.Parallel()
	const lagCount = 200
	cluster := newFakeCluster("a")
	cluster.cursor += lagCount
	c := connectClient(t, cluster.startNode(t, fakeFaults{staleReason: "disk full"}), cluster.startNode(t, fakeFaults{lagCount: lagCount}))
	require.Eventually(t, func() bool {
		for range lagCount / 20 {
			cluster.putValue("key", "")
		}
		result, err := getUnbatched(t, c)
		return err == nil && !result.Stale
	}, testTimeout, heartbeatInterval)
}

func TestClientLeavesALiveNodeThatIsFenced(t *testing.T) {
	t.Parallel()
	cluster := newFakeCluster("a")
	nodes := []*fakeNode{cluster.startNode(t, fakeFaults{isFenced: true}), cluster.startNode(t, fakeFaults{isFenced: true}), cluster.startNode(t, fakeFaults{})}
	waitUntilReadIsLive(t, connectClient(t, nodes...))
	waitUntilLive(startWatch(t, connectClient(t, nodes...), 1))
}

func TestClientLeavesALiveNodeThatCannotReachTheWriter(t *testing.T) {
	t.Parallel()
	refusal := &api.WriteResponse{Outcome: api.Outcome_OUTCOME_REFUSED, Code: api.WriteCode_WRITE_CODE_UNAVAILABLE}
	for name, faults := range map[string]fakeFaults{"no result": {lacksWriter: true, dropResults: true}, "refusal": {lacksWriter: true, result: refusal}} {
		cluster := newFakeCluster("a")
		c := connectClient(t, cluster.startNode(t, faults), cluster.startNode(t, fakeFaults{}))
		require.Eventually(t, func() bool { return <-startPut(t.Context(), c) == nil }, testTimeout, heartbeatInterval, name)
	}
}

func TestClientResendsNoWriteWhileNoNodeReachesTheWriter(t *testing.T) {
	t.Parallel()
	cluster, faults := newFakeCluster("a"), fakeFaults{lacksWriter: true, dropResults: true}
	second := cluster.startNode(t, faults)
	startPut(t.Context(), connectClient(t, cluster.startNode(t, faults), second))
	require.Eventually(t, func() bool { return second.barrierCount.Load() >= 3 }, testTimeout, time.Millisecond)
	require.Len(t, cluster.getAttempts(), 1)
}

func TestEndpointOfAnotherClusterDoesNotEndTheClient(t *testing.T) {
	t.Parallel()
	own := newFakeCluster("a").startNode(t, fakeFaults{})
	c := connectClient(t, own, newFakeCluster("b").startNode(t, fakeFaults{}))
	putValue(t, c, "key", "value")
	own.setFaults(fakeFaults{silent: true})
	_, err := getUnbatched(t, c)
	require.ErrorIs(t, err, client.ErrClusterChanged)
	require.NotErrorIs(t, err, context.DeadlineExceeded)

	own.setFaults(fakeFaults{})
	waitUntilReadIsLive(t, c)
	putValue(t, c, "key", "value")
}

func TestReadsWithShortDeadlinesLeaveANodeThatCannotReachTheWriter(t *testing.T) {
	t.Parallel()
	cluster := newFakeCluster("a")
	c := connectClient(t, cluster.startNode(t, fakeFaults{lacksWriter: true}), cluster.startNode(t, fakeFaults{}))
	require.Eventually(t, func() bool {
		_, err := c.Get(newContext(t, time.Second), "key", client.WithLinearizability())
		return err == nil
	}, testTimeout, heartbeatInterval)
}

func TestClientStaysOnANodeThatPassesTheProbeAfterTheCandidate(t *testing.T) {
	t.Parallel()
	// The read times out until the candidate is probed, as if its minimum cursor were saved at that time.
	var localGetCount, candidateGetCount atomic.Int32
	cluster := newFakeCluster("a")
	local := cluster.startNode(t, fakeFaults{interceptGet: func() error {
		if candidateGetCount.Load() == 0 {
			return status.Error(codes.DeadlineExceeded, "min_cursor is not reached")
		}
		localGetCount.Add(1)
		return nil
	}})
	candidate := cluster.startNode(t, fakeFaults{interceptGet: func() error {
		if candidateGetCount.Add(1) > 1 {
			return status.Error(codes.Internal, "the client has moved to the candidate")
		}
		return nil
	}})
	c := connectClient(t, local, candidate)
	_, _ = getUnbatched(t, c) // It only schedules the probe.
	require.Eventually(t, func() bool { return localGetCount.Load() > 0 }, testTimeout, time.Millisecond)
	for range 10 {
		time.Sleep(heartbeatInterval)
		_, err := getUnbatched(t, c)
		require.NoError(t, err)
	}
}

func TestClientLeavesABackendOfAnotherCluster(t *testing.T) {
	t.Parallel()
	for name, foreignIndex := range map[string]int{"write connection": 0, "read connection": 1} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			own := newFakeCluster("a").startNode(t, fakeFaults{})
			backends := []*fakeNode{own, own, own, own, own}
			backends[foreignIndex] = newFakeCluster("b").startNode(t, fakeFaults{})
			c, err := client.New(client.Options{Endpoints: []string{startLoadBalancer(t, backends...).address}, ClusterID: "a"})
			require.NoError(t, err)
			defer c.Close()
			putValue(t, c, "key", "value")
			require.Eventually(t, func() bool {
				result, err := getUnbatched(t, c)
				return err == nil && result.ClusterID == "a"
			}, testTimeout, heartbeatInterval)
		})
	}
}

func TestReadIsRepeatedAfterABackendOfAnotherClusterRefusesIt(t *testing.T) {
	t.Parallel()
	own := newFakeCluster("a").startNode(t, fakeFaults{})
	// A silent node still checks the cluster ID of a Get, so its refusal precedes any answer to the probe.
	foreign := newFakeCluster("b").startNode(t, fakeFaults{silent: true})
	c := connectClient(t, startLoadBalancer(t, own, foreign, own, own, own))
	_, err := getUnbatched(t, c)
	require.NoError(t, err)

	foreign.setFaults(fakeFaults{})
	waitUntilReadIsLive(t, c)
}

// K1125.
func TestNewClientSendsNoWriteToAStaleNodeBehindALoadBalancer(t *testing.T) {
	t.Parallel()
	cluster := newFakeCluster("a")
	c := connectClient(t, startLoadBalancer(t, cluster.startNode(t, fakeFaults{staleReason: "isolated", dropResults: true}), cluster.startNode(t, fakeFaults{})))
	putValue(t, c, "key", "value")
	require.Len(t, cluster.getAttempts(), 1, "the writer closes the ID of a resend from an ended epoch")
}
