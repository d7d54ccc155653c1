package cli

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/cli/backup"
	"github.com/dosmark/tidemark/internal/node/voternode"
	"github.com/dosmark/tidemark/internal/store"
	"github.com/dosmark/tidemark/internal/testing/testcluster"
)

func TestOneFastClockDoesNotAdvanceARestoredCluster(t *testing.T) {
	original := startTestShell(t)
	original.runWrite("put a kept")
	backupPath := filepath.Join(t.TempDir(), "backup")
	original.runCommand("backup "+backupPath, "", exitSuccess)

	const fastCursor = 3_600_000_000
	cluster, err := testcluster.NewCluster(t.TempDir())
	require.NoError(t, err)
	data, err := os.ReadFile(backupPath)
	require.NoError(t, err)
	for index, cursor := range []uint64{fastCursor, 1000, 2000} {
		source, err := backup.Open(bytes.NewReader(data))
		require.NoError(t, err)
		require.NoError(t, voternode.RestoreVoter(cluster.Voters[index], func() (store.Content, error) {
			return store.Content{Cursor: cursor, Cluster: source.Cluster, Records: source.ReadRecords}, nil
		}))
	}
	require.NoError(t, cluster.Start())
	require.Less(t, newTestShell(t, cluster).runWrite("put b 1"), uint64(fastCursor))
	fast := testShell{t: t, endpoint: cluster.Endpoints[0]}
	require.Contains(t, fast.runCommand("get a --linearizable", "", exitSuccess), "kept")
}
