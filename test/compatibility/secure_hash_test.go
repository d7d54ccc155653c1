package compatibility

import (
	"errors"
	"io"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/node"
	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/platform/vfs"
	"github.com/dosmark/tidemark/internal/store"
)

func openUpgradedStore(t *testing.T, directory string) *store.Store {
	opened, err := store.Open(store.Options{FS: vfs.OS{}, Clock: new(clock.Manual), Directory: filepath.Join(directory, node.StoreDirectoryName)})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, opened.Close()) })
	head := opened.GetHead()
	builder := head.NewBuilder(head.ClusterID, head.Position, head.Epoch)
	builder.Upgrade(batch.FormatVersion5)
	require.NoError(t, opened.Apply(builder.Seal(nil)))
	require.EqualValues(t, len(expectedRecords), opened.GetHead().UnhashedValueCount)
	for hasMore := true; hasMore; {
		hasMore, err = opened.Maintain()
		require.NoError(t, err)
	}
	return opened
}

func TestBackfillHashesThePlainValuesOfEachRelease(t *testing.T) {
	runOnEachRelease(t, func(t *testing.T, directory string) {
		for _, name := range []string{"voter-1", replicaDirectoryName} {
			source := openUpgradedStore(t, filepath.Join(directory, name))
			joiner, err := store.Open(store.Options{FS: vfs.OS{}, Clock: new(clock.Manual), Directory: t.TempDir()})
			require.NoError(t, err)
			export, err := source.ExportSnapshot(false)
			require.NoError(t, err)
			install := joiner.BeginInstall()
			for data, err := export.ReadChunk(); !errors.Is(err, io.EOF); data, err = export.ReadChunk() {
				require.NoError(t, errors.Join(err, install.AddChunk(data)))
			}
			expected, err := source.ComputeSnapshotHash(t.Context(), export.Head.Index)
			require.NoError(t, err)
			actual, err := install.ComputeSnapshotHash()
			require.NoError(t, err)
			require.Equal(t, expected, actual, name)

			require.NoError(t, install.Commit())
			for _, record := range expectedRecords {
				require.NoError(t, joiner.FillValues([]kv.Record{{Key: []byte(record.Key), Value: record.Value, Metadata: kv.Metadata{Version: record.Version}}}))
			}
			require.True(t, joiner.GetHead().IsComplete(), name)
			require.NoError(t, joiner.Close())
		}
	})
}

// The voter has replayed the journal, and the replica has installed a snapshot.
func TestStoresOfOneReleaseHaveTheSameSnapshotHash(t *testing.T) {
	runOnEachRelease(t, func(t *testing.T, directory string) {
		voter, replica := openUpgradedStore(t, filepath.Join(directory, "voter-1")), openUpgradedStore(t, filepath.Join(directory, replicaDirectoryName))
		batchIndex := min(voter.GetHead().Index, replica.GetHead().Index) - 1
		expected, err := voter.ComputeSnapshotHash(t.Context(), batchIndex)
		require.NoError(t, err)
		actual, err := replica.ComputeSnapshotHash(t.Context(), batchIndex)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	})
}
