package migration

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/dosmark/tidemark/client"
)

func TestFinishDetectsAnOlderRevisionThatIsCopiedAfterItsComparison(t *testing.T) {
	f := startFixture(t)
	f.writeSource(clientv3.OpPut("policy", "deny"))
	running := f.newMigration()
	require.NoError(t, f.runMigration(running))
	allowRevision := f.writeSource(clientv3.OpPut("policy", "allow"))
	lastRevision := f.writeSource(clientv3.OpPut("policy", "deny"))

	errDifferent := errors.New("the sides differ")
	require.ErrorIs(t, f.newMigration().Finish(t.Context(), func() (int64, error) {
		if len(f.listDifferentKeys()) > 0 {
			return 0, errDifferent
		}
		return lastRevision, running.saveAtomically(t.Context(), []client.Operation{client.NewPut("policy", []byte("allow"))}, allowRevision)
	}), errDifferent)
	_, err := f.destination.Put(t.Context(), "policy", nil)
	require.ErrorContains(t, err, "--finish")
}

func TestFinishComparesOnceWhileARunRecordsLaterRevisions(t *testing.T) {
	f := startFixture(t)
	running := f.newMigration()
	require.NoError(t, f.runMigration(running))
	comparisonCount := 0
	require.NoError(t, f.newMigration().Finish(t.Context(), func() (int64, error) {
		comparisonCount++
		revision := f.writeSource(clientv3.OpPut("policy", "deny"))
		return revision, running.saveAtomically(t.Context(), []client.Operation{client.NewPut("policy", []byte("deny"))}, revision)
	}))
	require.Equal(t, 1, comparisonCount)
	f.writeDestination(client.NewDelete("policy"))
}
