package cli

import (
	"context"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/client"
	"github.com/dosmark/tidemark/internal/testing/testnode"
)

// recoveringHistoryNode is stale at cursor 3 for the first page of a history, and live at cursor 4 for the second.
type recoveringHistoryNode struct {
	api.UnimplementedTidemarkServer
}

func (recoveringHistoryNode) StreamWrites(stream api.Tidemark_StreamWritesServer) error {
	err := stream.Send(&api.WriteResultBatch{Header: &api.Header{ClusterId: "a", Cursor: 4}})
	<-stream.Context().Done()
	return err
}

func (recoveringHistoryNode) ListHistory(_ context.Context, request *api.ListHistoryRequest) (*api.ListHistoryResponse, error) {
	if request.PageToken != "" {
		return &api.ListHistoryResponse{Header: &api.Header{ClusterId: "a", Cursor: 4}, Events: []*api.Event{{Key: request.Key, Cursor: 2}}}, nil
	}
	header := &api.Header{ClusterId: "a", Cursor: 3, Stale: true, StaleReason: "no upstream"}
	return &api.ListHistoryResponse{Header: header, Events: []*api.Event{{Key: request.Key, Cursor: 3}}, NextPageToken: "second"}, nil
}

func TestHistoryThatBeginsOnAStaleNodeSaysSo(t *testing.T) {
	t.Parallel()
	endpoint := serveFakeNode(t, recoveringHistoryNode{})
	for _, flag := range []string{"--limit=0", "--limit=1", "-o=json"} {
		output := runWithoutTLS(t, exitSuccess, "history", "key", "--allow-stale", flag, "--endpoint", endpoint)
		require.Equal(t, 1, strings.Count(output, "cursor 3 (stale: no upstream)"), output)
	}

	c, err := client.New(client.Options{Endpoints: []string{endpoint}})
	require.NoError(t, err)
	defer c.Close()
	var headers []client.Header
	for page, err := range c.ListHistory(testnode.NewContext(t), client.HistoryQuery{Key: "key"}) {
		require.NoError(t, err)
		headers = append(headers, page.Header)
	}
	expected := client.Header{ClusterID: "a", Cursor: 3, Stale: true, StaleReason: "no upstream"}
	require.Equal(t, []client.Header{expected, expected}, headers)
}
