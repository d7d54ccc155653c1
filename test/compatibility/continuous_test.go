package compatibility

import (
	"context"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/client"
	"github.com/dosmark/tidemark/internal/cli/backup"
	"github.com/dosmark/tidemark/internal/cli/backup/continuous"
	"github.com/dosmark/tidemark/internal/cli/backup/objectstore"
	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/node"
	"github.com/dosmark/tidemark/internal/testing/testcluster"
	"github.com/dosmark/tidemark/internal/testing/testnode"
	"github.com/dosmark/tidemark/internal/transport"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

// continuousDirectoryName is absent from the archives of releases without a continuous backup.
const continuousDirectoryName = "continuous"

// startFollower returns once the backup has a snapshot. stop first waits for lastCursor.
func startFollower(t *testing.T, endpoint, directory string) (stop func(lastCursor uint64)) {
	require.NoError(t, os.MkdirAll(directory, 0o700))
	objects, err := objectstore.Open(directory)
	require.NoError(t, err)
	connection, err := transport.Network{Dialer: new(net.Dialer)}.Connect(endpoint)
	require.NoError(t, err)
	useSource := func(_ context.Context, clusterID string, use func(backup.Source) error) error {
		return use(backup.Source{Node: api.NewTidemarkClient(connection), ClusterID: clusterID, Timeout: time.Minute, Progress: func(int) {}})
	}
	const century = 100 * 365 * 24 * time.Hour
	follower := continuous.NewFollower(continuous.Options{
		Objects: objects, UseSource: useSource, EndpointCount: 1, Retention: century, SnapshotInterval: century, Logger: slog.Default(),
	})
	ctx, cancel := context.WithCancel(t.Context())
	result := make(chan error, 1)
	go func() { result <- follower.Run(ctx) }()
	testnode.WaitUntil(t, "the backup has a snapshot", func() bool { return follower.GetStatus().Cursor > 0 })
	return func(lastCursor uint64) {
		defer connection.Close()
		defer cancel()
		testnode.WaitUntil(t, "the backup has the last cursor", func() bool { return follower.GetStatus().Cursor >= lastCursor })
		cancel()
		require.NoError(t, <-result)
	}
}

// raiseFormatVersion omits the checks of admin upgrade, since an archive's roster has the addresses of its recording.
func raiseFormatVersion(t *testing.T, endpoint string) {
	connection, err := transport.Network{Dialer: new(net.Dialer)}.Connect(endpoint)
	require.NoError(t, err)
	defer connection.Close()
	response, err := peerpb.NewAdminClient(connection).Upgrade(testnode.NewContext(t), &peerpb.UpgradeRequest{FormatVersion: batch.LatestFormatVersion})
	require.NoError(t, err)
	require.EqualValues(t, batch.LatestFormatVersion, response.FormatVersion)
}

func TestContinuousBackupIsContinuedAndOpensWhole(t *testing.T) {
	checkedCount := 0
	runOnEachRelease(t, func(t *testing.T, directory string) {
		url, lastCursor := filepath.Join(directory, continuousDirectoryName), uint64(len(transactions)+1)
		if _, err := os.Stat(url); err != nil {
			return
		}
		checkedCount++
		requireRestored := func(target continuous.Target) {
			objects, err := objectstore.Open(url)
			require.NoError(t, err)
			restored, err := continuous.Replay(t.Context(), continuous.ReplayOptions{
				Objects: objects, Target: target, ScratchDirectory: t.TempDir(), History: node.NewArchiveOptions(t.TempDir(), testcluster.History),
			})
			require.NoError(t, err)
			var records []client.Record
			for record, err := range restored.ReadRecords {
				require.NoError(t, err)
				records = append(records, convertRecord(record))
			}
			require.Equal(t, expectedRecords, records)
			require.EqualValues(t, 1, restored.HistoryCursor)
		}
		requireRestored(continuous.Target{})

		cluster, err := testcluster.NewCluster(directory)
		require.NoError(t, err)
		require.NoError(t, cluster.Start())
		defer func() { require.NoError(t, cluster.Stop()) }()
		stopFollower := startFollower(t, cluster.Endpoints[0], url)
		writer, ctx := connectClient(t, cluster.Endpoints), testnode.NewContext(t)
		_, err = writer.Put(ctx, "next", nil)
		require.NoError(t, err)
		raiseFormatVersion(t, cluster.Endpoints[0])
		cursor, err := writer.Transact(ctx, client.Transaction{Operations: []client.Operation{client.NewDelete("next")}})
		require.NoError(t, err)
		stopFollower(cursor)
		requireRestored(continuous.Target{Cursor: lastCursor})
		requireRestored(continuous.Target{Cursor: cursor}) // Its batches have both format versions.
	})
	require.Positive(t, checkedCount)
}
