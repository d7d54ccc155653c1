package compatibility

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/node"
	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/platform/vfs"
	"github.com/dosmark/tidemark/internal/store"
)

func TestUpgradeRetiresDictionariesAndKeepsTheirValues(t *testing.T) {
	runOnEachRelease(t, func(t *testing.T, directory string) {
		for _, name := range []string{"voter-1", replicaDirectoryName} {
			manual := new(clock.Manual)
			options := store.Options{FS: vfs.OS{}, Clock: manual, Directory: filepath.Join(directory, name, node.StoreDirectoryName)}
			opened, err := store.Open(options)
			require.NoError(t, err)
			head := opened.GetHead()
			builder := head.NewBuilder(head.ClusterID, head.Position, head.Epoch)
			builder.Upgrade(batch.LatestFormatVersion)
			for range 20 {
				require.NoError(t, opened.Apply(builder.Seal(nil)))
				manual.Advance(10 * time.Minute)
				_, err := opened.Maintain()
				require.NoError(t, err)
			}
			require.NoError(t, opened.Close())

			opened, err = store.Open(options)
			require.NoError(t, err)
			require.Empty(t, opened.GetHead().Dictionaries, name)
			record, err := opened.Get([]byte("policy"), store.HeadCursor, nil)
			require.NoError(t, err)
			require.Equal(t, policyValue, record.Value, name)
			require.NoError(t, opened.Close())
		}
	})
}
