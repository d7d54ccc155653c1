package migration

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
)

func TestTakeoverAfterAnEarlierRunSavedANewerRevisionReportsNoRestore(t *testing.T) {
	f := startFixture(t)
	earlier := f.newMigration()
	require.NoError(t, f.runMigration(earlier))
	// The earlier run saves a revision between the new run's reads of etcd's revision and of the state.
	err := f.runMigration(f.newMigrationWithCallback(false, func() {
		f.copyPut(earlier, "policy", "deny", f.writeSource(clientv3.OpPut("policy", "deny")))
	}))
	require.NoError(t, err)
	require.Empty(t, f.listDifferentKeys())
}

func TestTakeoverTimesOutIfTheEarlierRunWritesDuringEveryAttempt(t *testing.T) {
	f := startFixture(t)
	earlier := f.newMigration()
	require.NoError(t, f.runMigration(earlier))
	f.source.KV = interceptingKV{f.source.KV, func(string) {
		f.copyPut(earlier, "policy", "deny", f.writeSource(clientv3.OpPut("policy", "deny")))
	}}
	m := f.newMigration()
	m.CallTimeout = 4 * time.Second
	require.ErrorContains(t, f.runMigration(m), "during every takeover attempt")
}

func TestTakeoverAfterAnEarlierRunSavedAChunkOfANewerRevisionReportsNoRestore(t *testing.T) {
	f := startFixture(t)
	f.writeSource(clientv3.OpPut("policy", "deny"))
	earlier := f.newMigration()
	require.NoError(t, f.runMigration(earlier))

	require.NoError(t, f.runMigration(f.newMigrationWithCallback(false, func() {
		f.writeSource(clientv3.OpPut("policy", "allow"), clientv3.OpPut("other", "1"))
		f.copyPutAsChunk(earlier, "policy", "allow")
	})))
	require.Empty(t, f.listDifferentKeys())
}
