package client_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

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
