package client_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/api"
)

// saturatedNode answers no request that only a read-ahead makes, as if the pages in flight took all bandwidth.
type saturatedNode struct{ *fakeNode }

func (n saturatedNode) List(ctx context.Context, request *api.ListRequest) (*api.ListResponse, error) {
	if request.NextKeyOnly {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	return n.fakeNode.List(ctx, request)
}

func TestListEndsAReadAheadThatDelaysItsNextPage(t *testing.T) {
	t.Parallel()
	cluster, expectedKeys := newFakeCluster("a"), []string{"a", "b", "c", "d"}
	for _, key := range expectedKeys {
		cluster.putValue(key, "")
	}
	address := startServer(t, saturatedNode{cluster.startNode(t, fakeFaults{})})
	var keys []string
	for page, err := range connectClient(t, address).List(newContext(t, testTimeout), "") {
		require.NoError(t, err)
		keys = append(keys, page.Records[0].Key)
	}
	require.Equal(t, expectedKeys, keys)
}
