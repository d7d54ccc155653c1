package migration

import (
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/client"
	"github.com/dosmark/tidemark/internal/testing/testcluster"
	"github.com/dosmark/tidemark/internal/testing/testnode"
)

func TestOtherClientsCannotWriteUnderThePrefixUntilTheMigrationIsFinished(t *testing.T) {
	t.Parallel()
	sourceAddress := testnode.StartEtcd(t)
	cluster, err := testcluster.StartCluster(t.TempDir())
	require.NoError(t, err)
	f, ctx := connectFixture(t, sourceAddress, cluster), testnode.NewContext(t)
	f.writeSource(clientv3.OpPut("policy/alice", "deny"))
	m := f.newMigration()
	m.Prefix = "policy/"
	require.NoError(t, f.runMigration(m))

	for _, operation := range []client.Operation{
		client.NewPut("policy/alice", []byte("deny")), client.NewPut("policy/new", nil), client.NewDelete("policy/alice"), client.NewDeletePrefix("p"),
	} {
		_, err := f.destination.Transact(ctx, client.Transaction{Operations: []client.Operation{client.NewPut("other", []byte("1")), operation}})
		require.ErrorIs(t, err, client.ErrRefused)
		require.ErrorContains(t, err, "--finish")
	}
	_, err = testnode.ConnectEtcdClient(t, cluster.Endpoints[0]).Delete(ctx, "a", clientv3.WithRange("q"))
	require.ErrorContains(t, err, "migrate-etcd")
	require.Empty(t, f.listDifferentKeys())
	f.writeDestination(client.NewPut("other", nil))

	require.NoError(t, m.Abort(ctx))
	f.writeDestination(client.NewPut("policy/alice", []byte("allow")))
}

func TestRunAfterFinishLocksAndUndoesNothing(t *testing.T) {
	f := startFixture(t)
	f.writeSource(clientv3.OpPut("alice", "allow"), clientv3.OpPut("bob", "allow"))
	require.ErrorIs(t, f.migrate(func() {
		require.NoError(t, f.newMigration().Abort(t.Context()))
		f.writeDestination(client.NewDelete("alice"))
		f.writeSource(clientv3.OpPut("alice", "allow again"))
	}), ErrFinished)
	require.ErrorContains(t, f.migrate(), "must be empty")
	require.Empty(t, f.readDestination("alice"))
	f.writeDestination(client.NewDelete("bob"))
}

func TestRunWhoseProgressIsDeletedIsNotFinished(t *testing.T) {
	f := startFixture(t)
	f.writeSource(clientv3.OpPut("alice", "allow"))
	err := f.migrate(func() {
		_, err := f.destination.Transact(t.Context(), client.Transaction{Operations: []client.Operation{
			{Type: api.OperationType_OPERATION_TYPE_LOCK_PREFIX, Key: f.newMigration().Prefix}, client.NewDelete(f.newMigration().getStateKey()),
		}})
		require.NoError(t, err)
		f.writeSource(clientv3.OpPut("alice", "deny"))
	})
	require.NotErrorIs(t, err, ErrFinished)
	require.ErrorContains(t, err, "admin unlock")
}
