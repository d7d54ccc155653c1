package migration

import (
	"context"
	"fmt"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/dosmark/tidemark/client"
	"github.com/dosmark/tidemark/internal/testing/testcluster"
	"github.com/dosmark/tidemark/internal/testing/testnode"
)

func TestMigrationFollowsResumesAndKeepsOtherKeys(t *testing.T) {
	source, ctx := testnode.ConnectEtcdClient(t, testnode.StartEtcd(t)), t.Context()
	cluster, err := testcluster.StartCluster(t.TempDir())
	require.NoError(t, err)
	defer func() { require.NoError(t, cluster.Stop()) }()
	destination, err := client.New(client.Options{Endpoints: cluster.Endpoints})
	require.NoError(t, err)
	defer destination.Close()
	_, err = destination.Put(ctx, "own", nil)
	require.NoError(t, err)
	lease, err := source.Grant(ctx, 600)
	require.NoError(t, err)

	writeSource := func(operations ...clientv3.Op) (revision int64) {
		response, err := source.Txn(ctx).Then(operations...).Commit()
		require.NoError(t, err)
		return response.Header.Revision
	}
	statePath := filepath.Join(t.TempDir(), "state.json")
	// runMigration calls each of steps once the migration has caught up, and stops it after the last.
	runMigration := func(overwrites bool, steps ...func()) error {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		return (&Migration{Source: source, Destination: destination, StatePath: statePath, Overwrites: overwrites, ReportProgress: func(progress Progress) {
			if progress.Lag == 0 && len(steps) == 0 {
				cancel()
			} else if progress.Lag == 0 {
				steps[0]()
				steps = steps[1:]
			}
		}}).Run(ctx)
	}
	listDifferences := func() (differences []client.Operation) {
		require.NoError(t, (&Snapshot{Source: source}).VisitDifferences(ctx, destination, func(operation client.Operation, _ int64) { differences = append(differences, operation) }))
		return differences
	}

	for group := range 25 {
		var puts []clientv3.Op
		for i := range 100 {
			puts = append(puts, clientv3.OpPut(fmt.Sprint(group, "/", i), "1"))
		}
		writeSource(puts...)
	}
	writeSource(clientv3.OpPut("lock", "", clientv3.WithLease(lease.ID)))
	require.Len(t, listDifferences(), 2501)
	require.ErrorIs(t, runMigration(false, func() {
		writeSource(clientv3.OpDelete("1", clientv3.WithPrefix()), clientv3.OpPut("3/3", "2"), clientv3.OpPut("4/4", "", clientv3.WithLease(lease.ID)))
	}), context.Canceled)
	require.Equal(t, []client.Operation{client.NewDelete("own")}, listDifferences())

	writeSource(clientv3.OpDelete("5/5"), clientv3.OpPut("3/3", "3"))
	require.ErrorIs(t, runMigration(false), context.Canceled)
	require.Equal(t, []client.Operation{client.NewDelete("own")}, listDifferences())

	_, err = destination.Put(ctx, "lock", nil)
	require.NoError(t, err)
	writeSource(clientv3.OpDelete("lock"))
	require.ErrorIs(t, runMigration(false), context.Canceled)
	require.Equal(t, []client.Operation{client.NewDelete("lock"), client.NewDelete("own")}, listDifferences())

	writeSource(clientv3.OpDelete("6/6"))
	_, err = source.Compact(ctx, writeSource(clientv3.OpPut("3/3", "4")))
	require.NoError(t, err)
	require.ErrorContains(t, runMigration(false), "has compacted")
	_, err = destination.Put(ctx, "7/7", []byte("revoked"))
	require.NoError(t, err)
	require.ErrorContains(t, runMigration(false), `"7/7" was changed in Tidemark`)
	require.Contains(t, listDifferences(), client.NewPut("7/7", []byte("1")))
	require.ErrorIs(t, runMigration(true), context.Canceled)
	require.Empty(t, listDifferences())
}
