package migration

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/dosmark/tidemark/client"
	"github.com/dosmark/tidemark/internal/testing/testcluster"
	"github.com/dosmark/tidemark/internal/testing/testnode"
)

// fixture is an etcd and a Tidemark cluster.
type fixture struct {
	t           *testing.T
	source      *clientv3.Client
	destination *client.Client
}

func newFixture(t *testing.T, sourceAddress string) *fixture {
	cluster, err := testcluster.StartCluster(t.TempDir())
	require.NoError(t, err)
	return connectFixture(t, sourceAddress, cluster)
}

// connectFixture stops cluster when t ends.
func connectFixture(t *testing.T, sourceAddress string, cluster *testcluster.Cluster) *fixture {
	t.Cleanup(func() { require.NoError(t, cluster.Stop()) })
	destination, err := client.New(client.Options{Endpoints: cluster.Endpoints})
	require.NoError(t, err)
	t.Cleanup(func() { destination.Close() })
	return &fixture{t, testnode.ConnectEtcdClient(t, sourceAddress), destination}
}

func startFixture(t *testing.T) *fixture {
	t.Parallel()
	return newFixture(t, testnode.StartEtcd(t))
}

func (f *fixture) writeSource(operations ...clientv3.Op) (revision int64) {
	for chunk := range slices.Chunk(operations, 128) {
		response, err := f.source.Txn(testnode.NewContext(f.t)).Then(chunk...).Commit()
		require.NoError(f.t, err)
		revision = response.Header.Revision
	}
	return revision
}

// fillSource puts count keys, which are prefix and a number of six digits.
func (f *fixture) fillSource(prefix string, count int) {
	var puts []clientv3.Op
	for i := range count {
		puts = append(puts, clientv3.OpPut(fmt.Sprintf("%s%06d", prefix, i), "allow"))
	}
	f.writeSource(puts...)
}

func (f *fixture) compactSource(revision int64) {
	_, err := f.source.Compact(testnode.NewContext(f.t), revision)
	require.NoError(f.t, err)
}

func (f *fixture) writeDestination(operations ...client.Operation) {
	_, err := f.destination.Transact(testnode.NewContext(f.t), client.Transaction{Operations: operations})
	require.NoError(f.t, err)
}

// readDestination returns an empty string for an absent key.
func (f *fixture) readDestination(key string) string {
	result, err := f.destination.Get(testnode.NewContext(f.t), key, client.WithLinearizability())
	require.NoError(f.t, err)
	return string(result.Value)
}

// newMigration shares nothing with an earlier one but the two clusters.
func (f *fixture) newMigration() *Migration {
	return &Migration{
		Source: f.source, Destination: f.destination, StatePrefix: DefaultStatePrefix,
		ReportRestart: func(cause error) { f.t.Log(cause) },
	}
}

// runMigration calls each of steps once m reports a lag of 0, and stops m at the report after the last.
func (f *fixture) runMigration(m *Migration, steps ...func()) error {
	ctx, cancel := context.WithCancel(testnode.NewContext(f.t))
	defer cancel()
	m.ReportProgress = func(progress Progress) {
		switch {
		case progress.Lag != 0:
		case len(steps) == 0:
			cancel()
		default:
			steps[0]()
			steps = steps[1:]
		}
	}
	err := m.Run(ctx)
	if errors.Is(err, context.Canceled) {
		return nil
	}
	return err
}

func (f *fixture) migrate(steps ...func()) error { return f.runMigration(f.newMigration(), steps...) }

func (f *fixture) requireOverwriteMakesSidesEqual() {
	m := f.newMigration()
	m.Overwrites = true
	require.NoError(f.t, f.runMigration(m))
	require.Empty(f.t, f.listDifferentKeys())
}

func (f *fixture) listDifferentKeys() (keys []string) {
	for pair, err := range f.newMigration().ListPairs(testnode.NewContext(f.t), &Snapshot{Source: f.source}) {
		require.NoError(f.t, err)
		if !pair.IsEqual() {
			keys = append(keys, pair.Key)
		}
	}
	return keys
}
