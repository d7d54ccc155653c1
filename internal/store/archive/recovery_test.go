package archive

import (
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/store"
	"github.com/dosmark/tidemark/internal/testing/faultfs"
)

func TestReadErrorInTheStoresRecoveryRemovesNoHistory(t *testing.T) {
	f := newFixture(t, 1, Options{})
	f.put("key", "value")
	require.NoError(t, f.archive.Close())
	require.NoError(t, f.store.Close())
	paths := f.fs.ListFiles()
	for _, path := range paths {
		if strings.HasSuffix(path, ".log") {
			f.fs.SetUnreadable(path, 0, syscall.EIO)
		}
	}
	f.openNode()
	_, err := f.archive.Maintain()
	require.Equal(t, paths, f.fs.ListFiles())
	require.ErrorIs(t, err, syscall.EIO)

	f.fs.Heal()
	require.NoError(t, f.store.RetryRecovery())
	require.NoError(t, f.runArchive())
	require.Len(t, f.archive.files, 1)
}

// newFixtureWithUnreadFile returns an archive that could not read the first of its two files at its start.
func newFixtureWithUnreadFile(t *testing.T) (f *fixture, path string) {
	f = newFixture(t, 1, Options{})
	for _, value := range []string{"first", "second"} {
		f.put("key", value)
		require.NoError(t, f.archive.Close())
	}
	require.NoError(t, f.store.Close())
	path = archiveDirectory + "/" + f.archive.files[0].getName().String()
	f.fs.SetUnreadable(path, 0, syscall.EIO)
	f.openNode()
	require.NoError(t, f.runArchive())
	require.Len(t, f.archive.files, 1)
	return f, path
}

func TestHistoryFileOutlivesAPassingReadError(t *testing.T) {
	f, _ := newFixtureWithUnreadFile(t)
	f.fs.Heal()
	f.openNode()
	require.NoError(t, f.runArchive())
	changes, err := f.readAll(f.newQuery(allKeys, 1))
	require.NoError(t, err)
	require.Equal(t, f.changes, changes)
}

func TestPurgeRemovesAnUnreadFile(t *testing.T) {
	f, path := newFixtureWithUnreadFile(t)
	f.journal.ChangeState(store.NewPurgeRow(f.changes[0].Cursor))
	f.sealBatch()
	require.NoError(t, f.runArchive())
	require.NotContains(t, f.fs.ListFiles(), path)
}

// newFixtureWithUnfinishedFile returns an archive that has no finished file, and the path of the store's first log file.
func newFixtureWithUnfinishedFile(t *testing.T) (f *fixture, logPath string) {
	f = newFixture(t, 1, Options{})
	for _, key := range []string{"first", "second"} {
		f.put(key, "value of "+key)
		_, err := f.store.Sync()
		require.NoError(t, err)
	}
	return f, f.fs.FindText("value of first")[0]
}

func TestChangesOfADamagedLogFileSurviveACrash(t *testing.T) {
	f, logPath := newFixtureWithUnfinishedFile(t)
	f.fs.SetUnreadable(logPath, 0, syscall.EIO)
	_, err := f.store.VerifyFiles(t.Context())
	require.NoError(t, err)
	require.NoError(t, f.runArchive())

	f.fs.Heal()
	f.openNode()
	require.Equal(t, f.changes[0].Cursor, f.store.GetHead().TrimCursor)
	require.NoError(t, f.runArchive())
	changes, err := f.readAll(f.newQuery(allKeys, 1))
	require.NoError(t, err)
	require.Equal(t, f.changes, changes)
}

func TestPassingReadErrorTrimsNoUnarchivedChange(t *testing.T) {
	f, logPath := newFixtureWithUnfinishedFile(t)
	f.fs.SetUnreadable(logPath, 0, syscall.EIO)
	f.fs.SetHook(func(faultfs.Operation, string) error { return syscall.EIO })
	_, err := f.store.VerifyFiles(t.Context())
	require.ErrorIs(t, err, syscall.EIO)
	_, err = f.store.Sync()
	require.ErrorIs(t, err, syscall.EIO)

	f.fs.Heal()
	f.runStore()
	require.Zero(t, f.store.GetHead().TrimIndex)
}

// The crash precedes the next call of Maintain, which would finish a file whose changes the store has trimmed.
func TestExpiredChangesOfAnUnfinishedFileSurviveACrash(t *testing.T) {
	f, _ := newFixtureWithUnfinishedFile(t)
	f.advanceTime(2 * time.Minute) // This exceeds the store's MaxAge.
	f.runStore()
	for range 100 { // These exceed CheckpointInterval, and a checkpoint makes a trim durable.
		f.writeRandomBatch()
		f.runStore()
	}
	require.Zero(t, f.archive.GetStats().DiskBytes, "the file must be unfinished")

	require.NoError(t, f.fs.CutPower(faultfs.OutcomeVanish))
	f.openNode()
	require.NoError(t, f.runArchive())
	changes, err := f.readAll(f.newQuery(allKeys, 1))
	require.NoError(t, err)
	require.Equal(t, f.changes, changes)
}
