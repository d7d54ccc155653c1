package native_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/internal/testing/testnode"
	"github.com/dosmark/tidemark/internal/testing/testtls"
)

func TestBackupThatWouldOmitTheClusterStateIsRefused(t *testing.T) {
	node, ctx := testnode.Start(t, testnode.Options{}), testnode.NewContext(t)
	client := api.NewTidemarkClient(node.Connect(t, testtls.GetClientConfig()))
	base, err := client.List(ctx, &api.ListRequest{})
	require.NoError(t, err)
	// Release 0.1.0 starts the final section with this request.
	request := &api.ListRequest{KeysOnly: true, Limit: 4096, Options: &api.ReadOptions{ClusterId: base.Header.ClusterId, MinCursor: base.Header.Cursor}}
	_, err = client.List(ctx, request)
	require.ErrorContains(t, err, "would lack this cluster's grants")
	// Later releases start with this one, and take Unimplemented for a cluster without such state.
	_, err = client.GetClusterState(ctx, &api.GetClusterStateRequest{})
	require.Equal(t, codes.FailedPrecondition, status.Code(err))

	request.Options.AtCursor = base.Header.Cursor
	_, err = client.List(ctx, request)
	require.NoError(t, err)
}

// An export asks the writer about each lease, so it would wait for the paused one (K1291).
func TestClusterStateIsRefusedBeforeItsExport(t *testing.T) {
	node, ctx := testnode.Start(t, testnode.Options{}), testnode.NewContext(t)
	connection := node.Connect(t, testtls.GetClientConfig())
	_, err := pb.NewLeaseClient(connection).LeaseGrant(ctx, &pb.LeaseGrantRequest{TTL: 30})
	require.NoError(t, err)
	node.Writer.SetPaused(true)
	_, err = api.NewTidemarkClient(connection).GetClusterState(ctx, &api.GetClusterStateRequest{})
	require.Equal(t, codes.FailedPrecondition, status.Code(err), "%v", err)
}
