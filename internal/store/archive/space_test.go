package archive

import (
	cryptorand "crypto/rand"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/model/batch/batchtest"
	"github.com/dosmark/tidemark/internal/platform/vfs"
	"github.com/dosmark/tidemark/internal/store"
)

// putLargeValues saves keyCount values of 64 KiB, and returns their deletes.
func (f *fixture) putLargeValues(prefix string, keyCount int) (deletes []batchtest.Write) {
	for index := range keyCount {
		key, value := fmt.Sprintf("%s/%03d", prefix, index), make([]byte, 64<<10)
		_, _ = cryptorand.Read(value)
		f.put(key, string(value))
		deletes = append(deletes, batchtest.Write{Key: key})
	}
	return deletes
}

// ageFiles makes the next changes copy the records that they replace.
func (f *fixture) ageFiles() {
	f.advanceTime(DefaultMaxAge / 2)
	f.sealBatch()
	f.runMaintenance()
}

// deleteAndTrim archives one transaction, after which the store no longer retains it.
func (f *fixture) deleteAndTrim(deletes []batchtest.Write) (cursor uint64) {
	cursor = f.appendTransaction("publisher", deletes...)
	f.sealBatch()
	require.NoError(f.t, f.runArchive())
	require.NoError(f.t, f.archive.flushFile())
	f.trimUnarchivedChanges()
	return cursor
}

func TestDeleteBeyondMinFreeBytesIsUndoneAndTakesItsSpaceFromTheOldestFiles(t *testing.T) {
	const availableSize = 32 << 20
	f := newFixture(t, 1, Options{MinFreeBytes: 1})
	f.space.AvailableSize = availableSize
	deletes := f.putLargeValues("deleted", 56)
	f.putLargeValues("other", 500)
	f.ageFiles()
	var peakSize int64
	getSpace := f.archive.options.GetSpace
	f.archive.options.GetSpace = func() (vfs.Space, error) {
		peakSize = max(peakSize, f.archive.computeSize())
		return getSpace()
	}
	f.checkChangesAfter(f.deleteAndTrim(deletes) - 1)
	require.Less(t, peakSize, int64(availableSize+2*followSize))
	require.Zero(t, f.archive.GetStats().TruncatedCursor)
}

func TestDeleteBeyondTheCopyLimitIsUndoneFromTheStoreAndThenReported(t *testing.T) {
	f := newFixture(t, 1, Options{MaxBytes: 4 << 20})
	deletes := f.putLargeValues("deleted", 16)
	for range 3 {
		f.ageFiles()
	}
	cursor := f.appendTransaction("publisher", deletes...)
	f.sealBatch()
	require.NoError(t, f.runArchive())
	require.NoError(t, f.archive.flushFile())
	f.checkChangesAfter(cursor - 1)

	f.trimUnarchivedChanges()
	_, err := f.undoChanges(cursor - 1)
	require.ErrorIs(t, err, ErrNotArchived)
	f.restartNode()
	require.Equal(t, cursor, f.archive.GetStats().TruncatedCursor)
	require.Contains(t, f.archive.GetStats().ListWarnings()[0], fmt.Sprint("may not undo all of the change at cursor ", cursor))
	f.ageFiles()
	f.ageFiles()
	require.Empty(t, f.archive.GetStats().ListWarnings())
}

func TestPurgeInterruptsTheArchivingOfALargeDelete(t *testing.T) {
	f := newFixture(t, 1, Options{})
	deletes := f.putLargeValues("deleted", 128)
	f.ageFiles()
	cursor := f.appendTransaction("publisher", deletes...)
	f.sealBatch()
	f.archive.options.GetSpace = func() (vfs.Space, error) {
		if f.archive.builder != nil && f.store.GetHead().GetPurgeCursor() == 0 {
			f.journal.ChangeState(store.NewPurgeRow(cursor))
			f.sealBatch()
		}
		return f.space, nil
	}
	writtenSize := f.archive.directory.GetWrittenBytes()
	require.NoError(t, f.runArchive())
	require.Empty(t, f.readFiles())
	require.Less(t, f.archive.directory.GetWrittenBytes()-writtenSize, int64(3*followSize))
}

func TestHistoryHasWhatTheStoreRetainsWhileTheDiskLeavesNoSpace(t *testing.T) {
	f := newFixture(t, 1, Options{})
	f.space.AvailableSize = 0
	f.put("0/000", "first")
	for round := range 20 {
		if round == 15 {
			f.space.AvailableSize = 1 << 40
		}
		for range 5 {
			f.writeRandomBatch()
			require.NoError(t, f.runArchive())
		}
		f.checkRandomQuery()
	}
	require.NotZero(t, f.archive.GetStats().EvictedCursorCount)

	f.advanceTime(time.Hour)
	f.runMaintenance()
	_, err := f.readAll(f.newQuery(allKeys, 1))
	require.ErrorIs(t, err, ErrNotArchived)
}

func TestDisabledArchiveListsNothingFromTheStore(t *testing.T) {
	f := newFixture(t, 1, Options{MaxBytes: -1})
	f.put("key", "value")
	_, err := f.readAll(f.newQuery(allKeys, 1))
	require.ErrorIs(t, err, ErrNotArchived)
	require.Empty(t, f.archive.GetStats().ListWarnings())
}
