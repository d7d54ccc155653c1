package archive

import (
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/dev/faultfs"
	"github.com/dosmark/tidemark/internal/store"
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
	path = archiveDirectory + "/" + f.archive.files[0].name.String()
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
	require.NoError(t, f.archive.flushFile())
	f.trimUnarchivedChanges()
	changes, err := f.readAll(f.newQuery(allKeys, 1))
	require.NoError(t, err)
	require.Equal(t, f.changes, changes)
}

func TestGapAfterAnUnreadNewestFileIsCopied(t *testing.T) {
	f := newFixture(t, 1, Options{})
	f.put("key", "in the finished file")
	require.NoError(t, f.archive.flushFile())
	f.advanceTime(2 * time.Minute)
	for range 4 { // These exceed CheckpointInterval, so the trim of the finished file's changes is durable.
		f.put("key", strings.Repeat("v", 32<<10))
	}
	require.Len(t, f.archive.files, 1)
	require.NoError(t, f.store.Close()) // The unfinished file is lost.
	f.fs.SetUnreadable(archiveDirectory+"/"+f.archive.files[0].name.String(), 0, syscall.EIO)
	f.openNode()
	f.put("key", "after the gap")
	require.Len(t, f.archive.unread, 1)

	require.NoError(t, f.archive.Close())
	require.NoError(t, f.store.Close())
	f.fs.Heal()
	f.openNode()
	require.NoError(t, f.runArchive())
	require.NoError(t, f.copyFiles(f.newPeer().archive))
	changes, err := f.readAll(f.newQuery(allKeys, 1))
	require.NoError(t, err)
	require.Equal(t, f.changes, changes)
}

func TestUnreadOldestFileThatAnEarlierPurgeRemovesIsCopied(t *testing.T) {
	f := newFixture(t, 1, Options{})
	purgeCursor := f.put("key", "purged")
	f.journal.ChangeState(store.NewPurgeRow(purgeCursor))
	for _, value := range []string{"first", "second"} {
		f.put("key", value)
		require.NoError(t, f.archive.flushFile())
	}
	f.advanceTime(2 * time.Minute)
	for range 4 { // These exceed CheckpointInterval, so the trim is durable.
		f.put("key", strings.Repeat("v", 32<<10))
	}
	require.NoError(t, f.archive.Close())
	require.NoError(t, f.store.Close())
	f.fs.SetUnreadable(archiveDirectory+"/"+f.archive.files[0].name.String(), 0, syscall.EIO)
	f.openNode()
	require.NoError(t, f.runArchive())
	f.fs.Heal()
	require.NoError(t, f.copyFiles(f.newPeer().archive))
	changes, err := f.readAll(f.newQuery(allKeys, purgeCursor))
	require.NoError(t, err)
	require.Equal(t, f.changes[1:], changes)
}

func TestUnreadFileIsNotReportedAsAbsent(t *testing.T) {
	f := newFixture(t, 1, Options{})
	f.writeGap(1)
	earlierGapCursor := f.journal.GetCursor()
	var cursors []uint64
	for _, value := range []string{"first", "second", "third"} {
		f.put("key", value)
		cursors = append(cursors, f.journal.GetCursor())
		require.NoError(t, f.archive.flushFile())
	}
	f.writeGap(1)
	laterGapCursor := f.journal.GetCursor()
	f.put("key", "fourth")
	require.NoError(t, f.archive.Close())
	require.NoError(t, f.store.Close())
	name := f.archive.files[1].name.String()
	f.fs.SetUnreadable(archiveDirectory+"/"+name, 0, syscall.EIO)
	f.openNode()
	require.NoError(t, f.runArchive())

	readChange := func(cursor, undoCursor uint64) error {
		_, err := f.archive.ReadPage(Query{Keys: allKeys, Start: Position{Cursor: cursor}, End: NewPositionAfter(cursor), UndoCursor: undoCursor})
		return err
	}
	for _, err := range []error{readChange(cursors[1], 0), readChange(cursors[2], cursors[1])} {
		require.NotErrorIs(t, err, ErrNotArchived)
		require.ErrorContains(t, err, name)
	}
	require.NoError(t, readChange(cursors[2], 0))
	require.ErrorIs(t, readChange(earlierGapCursor, 0), ErrNotArchived)
	require.ErrorIs(t, readChange(laterGapCursor, 0), ErrNotArchived)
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
