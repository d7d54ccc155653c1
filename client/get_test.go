package client_test

import (
	"bytes"
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/client"
	"github.com/dosmark/tidemark/internal/testing/testnode"
)

func TestGetsOfAnUnavailableKeyDoNotBlockOtherKeys(t *testing.T) {
	const refusedGetCount = 300 // It exceeds maxConcurrentGetRetries.
	cluster := newFakeCluster("cluster")
	version := cluster.putValue("key", "value")
	c := connectClient(t, cluster.startNode(t, fakeFaults{}))
	ctx, cancel := context.WithCancel(testnode.NewContext(t))
	defer cancel()
	for range refusedGetCount {
		c.GetAsync(ctx, unavailableKey, func(client.GetResult, error) {})
		result, err := c.Get(ctx, "key")
		require.NoError(t, err)
		require.Equal(t, version, result.Version)
	}
}

func TestRefusedReadsAreRetriedAtALimitedRate(t *testing.T) {
	t.Parallel()
	// Two attempts of each read are not limited. The other 8,000 take 4 s at 2,000 a second.
	const readCount, attemptCount, minDuration = 1000, 10_000, 2500 * time.Millisecond
	var refusalCount atomic.Int64
	c := connectClient(t, newFakeCluster("cluster").startNode(t, fakeFaults{interceptGet: func() error {
		if refusalCount.Add(1) <= attemptCount {
			return errUnavailable
		}
		return nil
	}}))
	ctx, startTime := newContext(t, time.Minute), time.Now()
	var reads errgroup.Group
	for range readCount {
		reads.Go(func() error {
			_, err := c.Get(ctx, "key", client.WithMinCursor(1))
			return err
		})
	}
	require.NoError(t, reads.Wait())
	require.Greater(t, time.Since(startTime), minDuration)
}

// blockingGetNode fails each batch with unavailableKey, and leaves every unary get unanswered.
type blockingGetNode struct {
	*fakeNode
	// streamedCount counts the received keys that are unavailableKey, and unaryCount the unary gets.
	streamedCount, unaryCount atomic.Int64
}

type countingGetStream struct {
	api.Tidemark_StreamGetsServer
	node *blockingGetNode
}

func (s countingGetStream) Recv() (*api.GetBatch, error) {
	batch, err := s.Tidemark_StreamGetsServer.Recv()
	s.node.streamedCount.Add(int64(bytes.Count(batch.GetKeys(), []byte(unavailableKey))))
	return batch, err
}

func (n *blockingGetNode) StreamGets(stream api.Tidemark_StreamGetsServer) error {
	return n.fakeNode.StreamGets(countingGetStream{stream, n})
}

func (n *blockingGetNode) Get(ctx context.Context, _ *api.GetRequest) (*api.GetResponse, error) {
	n.unaryCount.Add(1)
	<-ctx.Done()
	return nil, ctx.Err()
}

// getBehindUnansweredRetries returns the error of a get, within timeout, after startGet has begun one more get than can be retried at once.
func getBehindUnansweredRetries(t *testing.T, timeout time.Duration, startGet func(context.Context, *client.Client)) error {
	const retrySlotCount = 256
	node := blockingGetNode{fakeNode: newFakeCluster("cluster").startNode(t, fakeFaults{})}
	c, err := client.New(client.Options{Endpoints: []string{startServer(t, &node).address}, GetConnections: 1})
	require.NoError(t, err)
	defer c.Close()
	for range retrySlotCount {
		startGet(t.Context(), c)
	}
	testnode.WaitUntil(t, "every retry slot is in use", func() bool { return node.unaryCount.Load() >= retrySlotCount })
	startGet(t.Context(), c)
	testnode.WaitUntil(t, "the last get is sent", func() bool { return node.streamedCount.Load() > retrySlotCount })
	_, err = c.Get(newContext(t, timeout), "key")
	return err
}

func TestUnansweredRetriesOfGetDoNotBlockOtherKeys(t *testing.T) {
	t.Parallel()
	var gets sync.WaitGroup
	defer gets.Wait()
	require.NoError(t, getBehindUnansweredRetries(t, testTimeout, func(ctx context.Context, c *client.Client) {
		gets.Go(func() { _, _ = c.Get(ctx, unavailableKey) })
	}))
}

func TestUnansweredRetriesOfGetAsyncDoNotBlockOtherKeys(t *testing.T) {
	t.Parallel()
	err := getBehindUnansweredRetries(t, 2*time.Second, func(ctx context.Context, c *client.Client) {
		c.GetAsync(ctx, unavailableKey, func(client.GetResult, error) {})
	})
	require.NoError(t, err)
}
