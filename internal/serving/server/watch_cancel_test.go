package server_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/dosmark/tidemark/internal/serving/auth"
	"github.com/dosmark/tidemark/internal/testing/testnode"
)

func TestWithdrawnPermissionFailsOnlyItsEtcdWatch(t *testing.T) {
	node, ctx := startSecuredNode(t), testnode.NewContext(t)
	connection := node.Connect(t, node.newClientConfig(auth.Identity{Role: auth.RoleClient, Name: "reader"}))
	client := clientv3.NewWatchFromWatchClient(pb.NewWatchClient(connection), clientv3.NewCtxClient(ctx))
	defer client.Close()
	withdrawn := client.Watch(ctx, "team/a", clientv3.WithCreatedNotify())
	retained := client.Watch(ctx, "team/b", clientv3.WithCreatedNotify())
	require.True(t, (<-withdrawn).Created && (<-retained).Created)

	require.NoError(t, os.WriteFile(node.authority.GetPermissionsFile(), []byte(`grants = [{client = "reader", read = ["team/b"]}]`), 0o600))
	require.NoError(t, node.Permissions.ReloadFile())
	node.Put(t, "team/a", "written after the withdrawal")
	node.Put(t, "team/b", "value")
	response := <-withdrawn
	require.ErrorContains(t, response.Err(), "permission denied")
	require.Empty(t, response.Events)
	require.Len(t, (<-retained).Events, 1)
}
