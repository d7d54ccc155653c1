package archive

import (
	"errors"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/batch/batchtest"
	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/store"
)

func TestVoterThatIsRestoredLateJoinsAtALowerCursor(t *testing.T) {
	source, late := newFixture(t, 1, Options{}), newFixture(t, 2, Options{})
	joinCursor := source.put("key", "before")
	require.NoError(t, store.Restore(store.Options{FS: late.fs, Directory: "store", Clock: late.clock}, store.Content{
		Cursor: 1000, Cluster: batch.Cluster{FormatVersion: batch.LatestFormatVersion}, Records: func(func(kv.Record, error) bool) {},
	}))
	late.openNode()
	require.NoError(t, late.runArchive())

	export, err := source.store.ExportSnapshot(false)
	require.NoError(t, err)
	defer export.Close()
	install := late.store.BeginInstall()
	for chunk, err := export.ReadChunk(); !errors.Is(err, io.EOF); chunk, err = export.ReadChunk() {
		require.NoError(t, errors.Join(err, install.AddChunk(chunk)))
	}
	require.NoError(t, install.Commit())

	late.journal = source.journal
	late.put("key", "after")
	changes, err := late.readAll(late.newQuery(allKeys, joinCursor))
	require.NoError(t, err)
	require.Equal(t, late.changes, changes)
}

// restoreEmptyBackup restores a backup whose highest change time is maxChangeTime.
func (f *fixture) restoreEmptyBackup(maxChangeTime int64) {
	cluster := batch.Cluster{FormatVersion: batch.LatestFormatVersion, MaxChangeTime: maxChangeTime}
	require.NoError(f.t, store.Restore(store.Options{FS: f.fs, Directory: "store", Clock: f.clock}, store.Content{
		Cursor: 1000, Cluster: cluster, Records: func(func(kv.Record, error) bool) {},
	}))
	f.openNode()
	f.journal.Builder = cluster.NewBuilder(batchtest.ClusterID, f.store.GetHead().Position, 1)
}

func TestHistorySinceATimeReportsARestoreOfABackupWithoutAChangeTime(t *testing.T) {
	f := newFixture(t, 1, Options{})
	f.restoreEmptyBackup(0)
	require.NoError(t, checkAbsenceIsReported(f.readSinceAcrossClockStep(f.now)))
}

func TestHistorySinceATimeIsCompleteAfterARestore(t *testing.T) {
	f := newFixture(t, 1, Options{})
	f.restoreEmptyBackup(f.now.UnixNano())
	f.put("key", "old")
	f.advanceTime(time.Second)
	f.put("key", "new")
	query := f.newQuery(allKeys, 1)
	query.IsDescending, query.Since = true, f.now
	changes, err := f.readAll(query)
	require.NoError(t, err)
	require.Equal(t, f.changes[1:], changes)
}
