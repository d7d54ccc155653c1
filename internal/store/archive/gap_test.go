package archive

import (
	"errors"
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/batch/batchtest"
	"github.com/dosmark/tidemark/internal/store"
)

// newFixtureWithDamagedLog returns an archive of three changes, of which the second was durable only in a damaged log file.
// The node crashes after the store has dropped that file, or else before the damage, so that the archive has not read it.
func newFixtureWithDamagedLog(t *testing.T, crashesAfterTrim bool) *fixture {
	f := newFixture(t, 1, Options{})
	for _, key := range []string{"first", "second", "third"} {
		f.put(key, "value of "+key)
		_, err := f.store.Sync()
		require.NoError(t, err)
		if key == "first" {
			require.NoError(t, f.archive.Close())
		}
	}
	if !crashesAfterTrim {
		f.openNode() // This discards the unfinished file.
	}
	f.fs.SetUnreadable(f.fs.FindText("value of second")[0], 0, syscall.EIO)
	_, err := f.store.VerifyFiles(t.Context())
	require.NoError(t, err)
	if crashesAfterTrim {
		f.fs.Heal()
		f.openNode()
	}
	require.Equal(t, f.changes[1].Cursor, f.store.GetHead().TrimCursor)
	require.NoError(t, f.runArchive())
	return f
}

func TestNoQuerySkipsTheGapOfADamagedLogFile(t *testing.T) {
	f := newFixtureWithDamagedLog(t, false)
	query := f.newQuery(allKeys, 1)
	changes, err := f.readAll(query)
	require.ErrorIs(t, err, ErrNotArchived)
	require.Equal(t, f.changes[:1], changes)

	query.IsDescending, query.Since = true, f.now
	changes, err = f.readAll(query)
	require.ErrorIs(t, err, ErrNotArchived)
	require.NotErrorIs(t, err, ErrExpired, "no other voter would be asked")
	require.Equal(t, f.changes[2:], changes)

	_, err = f.undoChanges(f.changes[0].Cursor)
	require.ErrorIs(t, err, ErrNotArchived)
}

func TestCrashAfterDroppingADamagedLogFileLeavesNoGap(t *testing.T) {
	f := newFixtureWithDamagedLog(t, true)
	changes, err := f.readAll(f.newQuery(allKeys, 1))
	require.NoError(t, err)
	require.Equal(t, f.changes, changes)
}

func TestChangesThatTheStoreTrimmedWithoutAPinSurviveACrash(t *testing.T) {
	f, _ := newFixtureWithUnfinishedFile(t)
	f.store.PinUnarchived(0) // As after an error of Maintain.
	f.advanceTime(2 * time.Minute)
	f.runStore()
	require.Equal(t, f.changes[1].Cursor, f.store.GetHead().TrimCursor)
	require.Zero(t, f.archive.GetStats().DiskBytes)
	require.NoError(t, f.runArchive())
	require.NotZero(t, f.archive.GetStats().DiskBytes, "the file is finished")
}

func TestHistoryHasNoGapAfterADamagedLogFile(t *testing.T) {
	f := newFixtureWithDamagedLog(t, false)
	require.NoError(t, f.copyFiles(f.newPeer().archive))
	changes, err := f.readAll(f.newQuery(allKeys, 1))
	require.NoError(t, err)
	require.Equal(t, f.changes, changes)
}

// readSinceAcrossClockStep saves one change with a time before since, and returns the descending history from since on.
func (f *fixture) readSinceAcrossClockStep(since time.Time) ([]Change, error) {
	f.now = since.Add(-time.Second)
	f.put("key", "after the clock step")
	query := f.newQuery(allKeys, 1)
	query.IsDescending, query.Since = true, since
	return f.readAll(query)
}

func checkAbsenceIsReported(_ []Change, err error) error {
	if !errors.Is(err, ErrNotArchived) {
		return fmt.Errorf("the query returned %s, expected ErrNotArchived", fmt.Sprint(err))
	}
	return nil
}

func TestHistorySinceATimeReportsAGapAfterTheClockSteppedBack(t *testing.T) {
	for _, hasEarlierFile := range []bool{false, true} {
		f := newFixture(t, 1, Options{})
		since := f.now
		if hasEarlierFile {
			f.put("key", "before the gap")
		}
		f.writeGap(0)
		require.NoError(t, checkAbsenceIsReported(f.readSinceAcrossClockStep(since)), "hasEarlierFile is %v", hasEarlierFile)
	}
}

func TestHistorySinceATimeReportsRemovedChangesAfterTheClockSteppedBack(t *testing.T) {
	f := newFixture(t, 1, Options{})
	f.journal.ChangeState(store.NewPurgeRow(f.put("key", "purged")))
	require.NoError(t, checkAbsenceIsReported(f.readSinceAcrossClockStep(f.now)))
}

func TestHistorySinceATimeReportsRemovedChangesAfterAnUpgradeWithTheClockSteppedBack(t *testing.T) {
	f := newFixture(t, 1, Options{})
	f.journal.Builder = batch.Cluster{FormatVersion: batch.FormatVersion3}.NewBuilder(batchtest.ClusterID, batch.Genesis, 1)
	f.journal.ChangeState(store.NewPurgeRow(f.put("key", "purged")))
	f.sealBatch()
	f.journal.Upgrade(batch.FormatVersion4)
	require.NoError(t, checkAbsenceIsReported(f.readSinceAcrossClockStep(f.now)))
}

func TestHistorySinceATimeAfterAPurgeIsCompleteWithoutAnEarlierChange(t *testing.T) {
	f := newFixture(t, 1, Options{})
	f.journal.ChangeState(store.NewPurgeRow(f.put("key", "purged")))
	f.sealBatch()
	f.advanceTime(time.Second)
	f.put("key", "new")
	query := f.newQuery(allKeys, 1)
	query.IsDescending, query.Since = true, f.now
	for range 2 { // The bound comes first from the store, and then from a file.
		changes, err := f.readAll(query)
		require.NoError(t, err)
		require.Equal(t, f.changes[1:], changes)
		f.restartNode()
		f.trimUnarchivedChanges()
	}
}

func TestHistorySinceATimeIsExactAfterEveryChangeHasExpired(t *testing.T) {
	f := newFixture(t, 1, Options{MaxAge: time.Hour})
	f.put("key", "expired")
	query := f.newQuery(allKeys, 1)
	query.IsDescending, query.Since = true, f.now
	f.advanceTime(2 * time.Hour)
	f.sealBatch()
	f.runMaintenance()
	_, err := f.readAll(query)
	require.ErrorIs(t, err, ErrExpired)
	query.Since = query.Since.Add(time.Nanosecond)
	_, err = f.readAll(query)
	require.NoError(t, err)
}
