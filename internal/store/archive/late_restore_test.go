package archive

import (
	"errors"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/batch/batchtest"
	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/model/lineage"
	"github.com/dosmark/tidemark/internal/store"
)

// openRestoredStore restores the state of the fixtures' cluster at sourceCursor, without its keys, into directory.
func (f *fixture) openRestoredStore(directory string, sourceCursor uint64) *store.Store {
	state := lineage.ApplyRestore(batchtest.ClusterID.String(), nil, false).ApplyChanges(lineage.Gap{SourceCursor: sourceCursor, StartCursor: 1000}.EncodeRow())
	options := store.Options{FS: f.fs, Directory: directory, Clock: f.clock}
	require.NoError(f.t, store.Restore(options, store.Content{
		Cursor: 1000, Cluster: batch.Cluster{FormatVersion: batch.LatestFormatVersion, State: state}, Records: func(func(kv.Record, error) bool) {},
	}))
	restored, err := store.Open(options)
	require.NoError(f.t, err)
	return restored
}

func TestVoterThatIsRestoredLateDropsTheHistoryOfDiscardedWrites(t *testing.T) {
	late := newFixture(t, 1, Options{})
	restoredCursor, discardedCursor := late.put("key", "restored"), late.put("key", "discarded")
	peer := late.newPeer()
	require.NoError(t, late.archive.Close())
	late.store = late.openRestoredStore("late", discardedCursor)
	late.options.Store = late.store
	var err error
	late.archive, err = Open(late.options)
	require.NoError(t, err)
	require.NoError(t, late.runArchive())
	require.Contains(t, string(late.readFiles()), "discarded")

	member := late.openRestoredStore("member", restoredCursor)
	head := member.GetHead()
	require.NoError(t, member.Apply(head.NewBuilder(batch.ClusterID{0xee}, head.Position, 1).Seal(nil)))
	export, err := member.ExportSnapshot(false)
	require.NoError(t, err)
	defer export.Close()
	install := late.store.BeginInstall()
	for chunk, err := export.ReadChunk(); !errors.Is(err, io.EOF); chunk, err = export.ReadChunk() {
		require.NoError(t, errors.Join(err, install.AddChunk(chunk)))
	}
	require.NoError(t, install.Commit())
	require.NoError(t, late.runArchive())
	require.NotContains(t, string(late.readFiles()), "discarded")

	require.NoError(t, late.copyFiles(peer.archive))
	require.NotContains(t, string(late.readFiles()), "discarded")
}
