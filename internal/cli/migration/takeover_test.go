package migration

import (
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/dosmark/tidemark/client"
)

func TestTakeoverWhileAnEarlierRunSavesNewerRevisionsReportsNoRestore(t *testing.T) {
	f := startFixture(t)
	earlier := f.newMigration()
	require.NoError(t, f.runMigration(earlier))
	var earlierError error
	f.source.KV = interceptingKV{f.source.KV, func(string) {
		if earlierError == nil {
			revision := f.writeSource(clientv3.OpPut("policy", "deny"))
			earlierError = earlier.saveAtomically(t.Context(), []client.Operation{client.NewPut("policy", []byte("deny"))}, revision)
		}
	}}
	require.NoError(t, f.migrate())
	require.ErrorIs(t, earlierError, errInterrupted)
	require.Empty(t, f.listDifferentKeys())
}
