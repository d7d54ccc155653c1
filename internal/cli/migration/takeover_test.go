package migration

import (
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/dosmark/tidemark/internal/testing/knownbug"
)

func TestTakeoverAfterAnEarlierRunSavedANewerRevisionReportsNoRestore(t *testing.T) {
	f := startFixture(t)
	earlier := f.newMigration()
	require.NoError(t, f.runMigration(earlier))
	// The earlier run saves a revision between the new run's reads of etcd's revision and of the state.
	err := f.runMigration(f.newMigrationWithCallback(false, func() {
		f.copyPut(earlier, "policy", "deny", f.writeSource(clientv3.OpPut("policy", "deny")))
	}))
	knownbug.ExpectFailure(t, "K342", err, "etcd was restored from an older copy")
	require.NoError(t, f.migrate(), "a retry must succeed without Overwrites")
	require.Empty(t, f.listDifferentKeys())
}
