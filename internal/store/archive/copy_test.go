package archive

import (
	"bytes"
	"context"
	cryptorand "crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/dev/faultfs"
	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/batch/batchtest"
	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/platform/vfs"
	"github.com/dosmark/tidemark/internal/store"
	"github.com/dosmark/tidemark/internal/testing/knownbug"
)

// newPeer returns another voter that has archived all of f's batches.
func (f *fixture) newPeer() *fixture {
	peer := newFixture(f.t, 2, Options{})
	for _, b := range f.batches {
		require.NoError(f.t, peer.store.Apply(b))
		require.NoError(f.t, peer.runArchive())
	}
	return peer
}

func (f *fixture) readPage(_ context.Context, query Query) (Page, error) {
	return f.archive.ReadPage(query)
}

// trimUnarchivedChanges leaves a gap from the archive's cursor through the store's.
func (f *fixture) trimUnarchivedChanges() {
	f.store.PinUnarchived(0)
	f.advanceTime(2 * time.Minute)
	f.runStore()
	require.Equal(f.t, f.journal.GetCursor(), f.store.GetHead().TrimCursor)
	require.NoError(f.t, f.runArchive())
}

func (f *fixture) writeGap(batchCount int) {
	for range batchCount {
		f.writeRandomBatch()
	}
	f.appendTransaction("publisher", batchtest.Write{Key: "gap", Value: []byte("value in the gap")})
	f.sealBatch()
	f.trimUnarchivedChanges()
}

func TestCopiedGapsMatchTheModelAcrossCrashes(t *testing.T) {
	for seed := range uint64(2) {
		f := newFixture(t, seed, Options{MaxBytes: 16 << 20, MaxAge: time.Hour})
		for round := range 4 {
			f.writeGap(1 + f.random.IntN(150))
			for range round % 2 * 10 {
				f.writeRandomBatch()
				f.runMaintenance()
			}
			peer := f.newPeer()
			require.NoError(t, f.archive.CopyGaps(t.Context(), func(ctx context.Context, query Query) (Page, error) {
				query.Limit = 1 + f.random.IntN(200) // Pages then end within transactions.
				return peer.readPage(ctx, query)
			}))
			for range 2 {
				for range 3 {
					f.checkRandomQuery()
				}
				_, err := f.store.Sync()
				require.NoError(t, err)
				require.NoError(t, f.fs.CutPower(faultfs.OutcomeVanish))
				f.openNode()
				require.NoError(t, f.runArchive())
			}
		}
		changes, err := f.readAll(f.newQuery(allKeys, 1))
		require.NoError(t, err)
		require.Equal(t, f.changes, changes)
	}
}

func TestCopyEndsAtThePeersGapAndContinuesAfterARestart(t *testing.T) {
	f := newFixture(t, 1, Options{})
	f.put("key", "first")
	f.writeGap(3)
	partialPeer, partialCount := f.newPeer(), len(f.changes)
	f.writeGap(3)
	f.put("key", "last")
	require.ErrorIs(t, f.archive.CopyGaps(t.Context(), partialPeer.readPage), ErrNotArchived)
	changes, err := f.readAll(f.newQuery(allKeys, 1))
	require.ErrorIs(t, err, ErrNotArchived)
	require.Equal(t, f.changes[:partialCount], changes)

	require.NoError(t, f.archive.Close())
	require.NoError(t, f.store.Close())
	f.openNode()
	require.NoError(t, f.runArchive())
	require.NoError(t, f.archive.CopyGaps(t.Context(), f.newPeer().readPage))
	changes, err = f.readAll(f.newQuery(allKeys, 1))
	require.NoError(t, err)
	require.Equal(t, f.changes, changes)
}

func TestGapThatNoPeerHasDoesNotBlockLaterGaps(t *testing.T) {
	f := newFixture(t, 1, Options{})
	f.writeGap(3)
	cursor := f.put("key", "value")
	f.writeGap(3)
	peer := f.newPeer()
	require.ErrorIs(t, f.archive.CopyGaps(t.Context(), func(ctx context.Context, query Query) (Page, error) {
		if query.Start.Cursor < cursor {
			return Page{}, ErrNotArchived
		}
		return peer.readPage(ctx, query)
	}), ErrNotArchived)
	query := f.newQuery(allKeys, cursor)
	changes, err := f.readAll(query)
	require.NoError(t, err)
	require.Equal(t, f.listExpected(query), changes)
}

func TestPageWithoutDetailsIsNotCopied(t *testing.T) {
	f := newFixture(t, 1, Options{})
	f.writeGap(3)
	peer := f.newPeer()
	require.ErrorContains(t, f.archive.CopyGaps(t.Context(), func(ctx context.Context, query Query) (Page, error) {
		query.WithDetails = false
		return peer.readPage(ctx, query)
	}), "0 details")
	require.Empty(t, f.readFiles())
}

func TestPurgeDuringACopyRemovesItsFile(t *testing.T) {
	f := newFixture(t, 1, Options{})
	f.writeGap(3)
	peer := f.newPeer()
	require.NoError(t, f.archive.CopyGaps(t.Context(), func(ctx context.Context, query Query) (Page, error) {
		f.journal.ChangeState(store.NewPurgeRow(f.journal.GetCursor()))
		f.sealBatch()
		require.NoError(t, f.runArchive())
		return peer.readPage(ctx, query)
	}))
	require.Empty(t, f.readFiles())
}

func TestCopiedChangesExpireByTheirOwnAgeAndAreNotCopiedAgain(t *testing.T) {
	f := newFixture(t, 1, Options{MaxAge: 10 * time.Hour})
	for _, value := range []string{"older", "newer"} {
		f.appendTransaction("publisher", batchtest.Write{Key: value, Value: []byte(value)})
		f.sealBatch()
		f.advanceTime(4 * time.Hour)
		f.sealBatch()
	}
	f.trimUnarchivedChanges()
	peer := f.newPeer()
	require.NoError(t, f.archive.CopyGaps(t.Context(), peer.readPage))
	require.Contains(t, string(f.readFiles()), "older")

	f.advanceTime(3 * time.Hour)
	f.sealBatch()
	require.NoError(t, f.runArchive())
	require.NoError(t, f.archive.CopyGaps(t.Context(), peer.readPage))
	require.NotContains(t, string(f.readFiles()), "older")
	require.Contains(t, string(f.readFiles()), "newer")
}

func TestCopiedFileEndsBetweenTransactionsAtItsSize(t *testing.T) {
	f := newFixture(t, 1, Options{MaxBytes: 32 << 20})
	for transactionIndex := range 3 {
		var writes []batchtest.Write
		for i := range 1500 {
			writes = append(writes, batchtest.Write{Key: fmt.Sprintf("%04d", i), Value: bytes.Repeat([]byte{byte(transactionIndex)}, 2<<10)})
		}
		f.appendTransaction("publisher", writes...)
		f.sealBatch()
	}
	f.trimUnarchivedChanges()
	f.archive.maxSize = 16 << 10 * minFilesRetained
	require.NoError(t, f.archive.CopyGaps(t.Context(), f.newPeer().readPage))
	require.Len(t, f.archive.files, 3)
	changes, err := f.readAll(f.newQuery(allKeys, 1))
	require.NoError(t, err)
	require.Equal(t, f.changes, changes)
}

func TestUndoOfCopiedChangesTakesARecordWithALeaseAsAbsent(t *testing.T) {
	f := newFixture(t, 1, Options{})
	putLeased := func(key string) uint64 {
		record, cursor := kv.Record{Key: []byte(key), Value: []byte("temporary")}, f.journal.GetCursor()+1
		record.Metadata = record.ApplyPut(cursor, record.Value)
		record.Lease = 7
		f.journal.AppendEntry(batch.Entry{RequestResult: batch.RequestResult{Cursor: cursor}}, []batch.Change{{Record: record}})
		f.journal.Records[key] = record
		f.sealBatch()
		return cursor
	}
	putLeased("before the gap")
	f.trimUnarchivedChanges()
	require.NoError(t, f.store.Close())
	f.openNode()
	f.archive.startCursor = f.journal.GetCursor() // No local file has the first record.
	require.NoError(t, f.runArchive())
	cursor := putLeased("in the gap")
	f.appendTransaction("publisher", batchtest.Write{Key: "before the gap", Value: []byte("new")}, batchtest.Write{Key: "in the gap", Value: []byte("new")})
	f.sealBatch()
	f.trimUnarchivedChanges()
	require.NoError(t, f.archive.CopyGaps(t.Context(), f.newPeer().readPage))

	query := f.newQuery(allKeys, cursor)
	query.UndoCursor = cursor
	changes, err := f.readAll(query)
	require.NoError(t, err)
	require.Len(t, changes, 2)
	require.False(t, slices.ContainsFunc(changes, func(change Change) bool { return !change.IsDelete }))
}

// The copy also holds each replaced value, so it is larger than the file whose ID it takes.
func TestCopyReplacesACorruptFileWhole(t *testing.T) {
	f := newFixture(t, 1, Options{MaxBytes: 16 << 20})
	value := make([]byte, 8<<10)
	for index := 0; len(f.archive.files) < 3; index++ {
		_, _ = cryptorand.Read(value)
		f.put(fmt.Sprint("key ", index%64), string(value))
	}
	require.NoError(t, f.checkCorruptFileIsCopiedWhole(1))
}

// A voter that catches up archives many batches before it checks the duration of the file.
func TestCopyReplacesACorruptFileOfAnyDuration(t *testing.T) {
	f := newFixture(t, 1, Options{MaxAge: 1000 * time.Hour})
	for range 3 {
		for range 4 * lastFileLimitFactor {
			f.advanceTime(f.archive.getMaxFileDuration() * 2 / 3)
			f.appendTransaction("publisher", batchtest.Write{Key: "key", Value: []byte("value")})
			f.sealBatch()
		}
		f.runMaintenance()
	}
	require.Len(t, f.archive.files, 3)
	for range 4 { // The store trims the changes of those files.
		f.advanceTime(2 * time.Minute)
		f.put("key", strings.Repeat("v", 32<<10))
	}
	require.GreaterOrEqual(t, f.store.GetHead().TrimCursor, f.archive.files[1].lastCursor)
	require.NoError(t, f.checkCorruptFileIsCopiedWhole(1))
}

func TestCopyReplacesACorruptOldestFile(t *testing.T) {
	f := newFixture(t, 1, Options{})
	for len(f.archive.files) < 2 || f.store.GetHead().TrimCursor < f.archive.files[1].lastCursor {
		f.advanceTime(2 * time.Minute)
		f.put("key", strings.Repeat("v", 32<<10))
	}
	require.NoError(t, f.checkCorruptFileIsCopiedWhole(0))
}

// checkCorruptFileIsCopiedWhole corrupts the footer of the file at fileIndex, and returns the error of a query of all changes after CopyGaps.
func (f *fixture) checkCorruptFileIsCopiedWhole(fileIndex int) error {
	t := f.t
	peer, corrupt := f.newPeer(), f.archive.files[fileIndex].getName().String()
	require.NoError(t, f.archive.Close())
	require.NoError(t, f.store.Close())
	paths := f.fs.ListFiles()
	path := paths[slices.IndexFunc(paths, func(path string) bool { return strings.HasSuffix(path, corrupt) })]
	content, err := vfs.ReadFile(f.fs, path)
	require.NoError(t, err)
	require.NoError(t, f.fs.FlipBit(path, 8*uint64(len(content)-1)))
	f.openNode()
	require.NoError(t, f.runArchive())
	_, err = f.readAll(f.newQuery(allKeys, 1))
	require.ErrorIs(t, err, ErrNotArchived)

	require.NoError(t, f.archive.CopyGaps(t.Context(), func(ctx context.Context, query Query) (Page, error) {
		query.Limit = 10
		return peer.readPage(ctx, query)
	}))
	changes, err := f.readAll(f.newQuery(allKeys, 1))
	if err == nil {
		require.Equal(t, f.changes, changes)
	}
	return err
}

// The peer's archive begins after the first cursor, as after a restore, an upgrade or an expiry.
func TestNewVoterCopiesFromThePeersOldestChange(t *testing.T) {
	for _, unusedIDCount := range []uint32{reservedIDCount, minSplitIDCount} {
		peer, f := newFixture(t, 1, Options{}), newFixture(t, 2, Options{})
		peer.writeGap(3)
		startCursor := peer.journal.GetCursor()
		for index := range 3 {
			peer.put("key", fmt.Sprint(index))
			require.NoError(t, peer.archive.flushFile())
		}
		f.journal = peer.journal
		for _, b := range peer.batches {
			require.NoError(t, f.store.Apply(b))
		}
		f.trimUnarchivedChanges()
		f.archive.lastID = unusedIDCount
		require.NoError(t, f.archive.CopyGaps(t.Context(), peer.readPage))
		query := peer.newQuery(allKeys, startCursor)
		changes, err := f.readAll(query)
		require.NoError(t, err)
		require.Equal(t, peer.listExpected(query), changes)
	}
}

// corruptValue flips a bit of value in the history file that holds it.
func (f *fixture) corruptValue(value string) {
	require.NoError(f.t, f.archive.flushFile())
	for _, path := range f.fs.ListFiles() {
		content, err := vfs.ReadFile(f.fs, path)
		require.NoError(f.t, err)
		if offset := bytes.Index(content, []byte(value)); offset >= 0 && strings.HasSuffix(path, ".history") {
			require.NoError(f.t, f.fs.FlipBit(path, 8*uint64(offset)))
			return
		}
	}
	f.t.Fatalf("no history file has value %q", value)
}

func TestQueryCombinesArchivesWithDifferentCorruptValues(t *testing.T) {
	f := newFixture(t, 1, Options{})
	f.put("a", "first value")
	f.put("b", "second value")
	peer := f.newPeer()
	f.corruptValue("first value")
	peer.corruptValue("second value")
	for _, isDescending := range []bool{false, true} {
		query := f.newQuery(allKeys, 1)
		query.IsDescending = isDescending
		expected := f.listExpected(query)
		var changes []Change
		for !query.IsFinished() {
			page, err := f.archive.ReadPage(query)
			if err != nil {
				page, err = peer.archive.ReadPage(query)
			}
			require.NoError(t, err)
			changes = append(changes, page.Changes...)
			query.Advance(page)
		}
		require.Equal(t, expected, changes)
	}
}

func TestCorruptValueIsCopiedAgain(t *testing.T) {
	f := newFixture(t, 1, Options{})
	f.put("a", "first value")
	f.corruptValue("first value")
	_, err := f.readAll(f.newQuery(allKeys, 1))
	require.Error(t, err)
	require.NoError(t, f.runArchive())
	require.NoError(t, f.archive.CopyGaps(t.Context(), f.newPeer().readPage))
	_, err = f.readAll(f.newQuery(allKeys, 1))
	knownbug.ExpectFailure(t, "K314", err, "does not match its checksum")
}

// writeDeletesInGap deletes, in one transaction and one file of peer for each element of keyCounts,
// that many keys of 32 KiB whose puts are purged. The prefix of the keys is the element's index.
func (f *fixture) writeDeletesInGap(keyCounts ...int) (peer *fixture, afterCursor uint64) {
	deletes := make([][]batchtest.Write, len(keyCounts))
	for prefix, keyCount := range keyCounts {
		for index := range keyCount {
			key, value := fmt.Sprintf("%d/%03d", prefix, index), make([]byte, 32<<10)
			_, _ = cryptorand.Read(value)
			f.appendTransaction("publisher", batchtest.Write{Key: key, Value: value})
			deletes[prefix] = append(deletes[prefix], batchtest.Write{Key: key})
		}
		f.sealBatch()
	}
	afterCursor = f.journal.GetCursor()
	f.journal.ChangeState(store.NewPurgeRow(afterCursor))
	f.sealBatch()
	peer = f.newPeer()
	peer.archive.options.MaxBytes = f.options.MaxBytes
	for _, writes := range deletes {
		f.advanceTime(time.Second)
		f.appendTransaction("publisher", writes...)
		f.sealBatch()
		require.NoError(f.t, peer.store.Apply(f.batches[len(f.batches)-1]))
		require.NoError(f.t, peer.runArchive())
		require.NoError(f.t, peer.archive.flushFile())
	}
	f.trimUnarchivedChanges()
	return peer, afterCursor
}

// checkUndoMatchesPeer compares the undo of the keys under prefix to cursor in both archives.
func (f *fixture) checkUndoMatchesPeer(peer *fixture, prefix string, cursor uint64) {
	query := f.newQuery(kv.NewPrefixRange([]byte(prefix)), cursor)
	query.UndoCursor = cursor
	expected, err := peer.readAll(query)
	require.NoError(f.t, err)
	require.NotEmpty(f.t, expected)
	changes, err := f.readAll(query)
	require.NoError(f.t, err)
	require.Equal(f.t, expected, changes)
}

// A file is full at 32 keys, and the copy limit is 64 keys.
func TestCopyLimitAppliesToEachTransaction(t *testing.T) {
	for _, limit := range []int{0, 7} {
		f := newFixture(t, 1, Options{MaxBytes: 16 << 20})
		peer, cursor := f.writeDeletesInGap(20, 60, 40, 40, 1)
		require.NoError(t, f.archive.CopyGaps(t.Context(), func(ctx context.Context, query Query) (Page, error) {
			query.Limit = limit
			return peer.readPage(ctx, query)
		}))
		f.checkUndoMatchesPeer(peer, "", cursor)
	}
}

// The second delete exceeds the copy limit, so the peer lacks some of its records.
func TestMissingRecordDoesNotOmitThoseOfOtherFiles(t *testing.T) {
	f := newFixture(t, 1, Options{MaxBytes: 4 << 20})
	peer, cursor := f.writeDeletesInGap(1, 20, 1)
	require.NoError(t, f.archive.CopyGaps(t.Context(), func(ctx context.Context, query Query) (Page, error) {
		query.SkipsMissingRecords = false // The peer runs an earlier release.
		return peer.readPage(ctx, query)
	}))
	f.checkUndoMatchesPeer(peer, "0/", cursor)
	f.checkUndoMatchesPeer(peer, "2/", cursor)
}

// copyGapIntoTwoFiles copies the only gap with two unused file IDs, as after the removal of two adjacent corrupt files.
func (f *fixture) copyGapIntoTwoFiles(peer *fixture) {
	f.archive.lastID = 2
	require.NoError(f.t, f.archive.CopyGaps(f.t.Context(), func(ctx context.Context, query Query) (Page, error) {
		query.Limit = 7
		return peer.readPage(ctx, query)
	}))
	require.Len(f.t, f.archive.files, 2)
}

// getUndoError returns the error of an undo of the keys under prefix to cursor.
func (f *fixture) getUndoError(prefix string, cursor uint64) error {
	query := f.newQuery(kv.NewPrefixRange([]byte(prefix)), cursor)
	query.UndoCursor = cursor
	_, err := f.readAll(query)
	return err
}

// The first delete fills a file. The sum of the others exceeds the copy limit of 64 keys.
func TestCopyWithTheLastIDHasTheSameCopyLimit(t *testing.T) {
	f := newFixture(t, 1, Options{MaxBytes: 16 << 20})
	peer, cursor := f.writeDeletesInGap(36, 26, 50)
	f.copyGapIntoTwoFiles(peer)
	f.checkUndoMatchesPeer(peer, "", cursor)
}

// The sum of the last two deletes exceeds the copy limit of 64 keys plus the file size of 32 keys.
func TestCopyWithTheLastIDAppliesTheLimitToEachTransaction(t *testing.T) {
	f := newFixture(t, 1, Options{MaxBytes: 16 << 20})
	peer, cursor := f.writeDeletesInGap(36, 60, 60)
	f.copyGapIntoTwoFiles(peer)
	require.NoError(t, peer.getUndoError("2/", cursor))
	knownbug.ExpectFailure(t, "K326", f.getUndoError("2/", cursor), ErrNotArchived.Error())
}

func TestCopyOfMergedFilesHasTheRecordsAfterAMissingOne(t *testing.T) {
	firstCopy, secondCopy := newFixture(t, 1, Options{MaxBytes: 16 << 20}), newFixture(t, 2, Options{MaxBytes: 16 << 20})
	peer, cursor := firstCopy.writeDeletesInGap(1, 1)
	require.NoError(t, firstCopy.archive.CopyGaps(t.Context(), func(ctx context.Context, query Query) (Page, error) {
		page, err := peer.readPage(ctx, query)
		if query.UndoCursor != 0 && len(page.Changes) > 0 && string(page.Changes[0].Key) == "0/000" {
			return Page{}, ErrNotArchived // No voter has the record that the first delete replaced.
		}
		return page, err
	}))
	require.Len(t, firstCopy.archive.files, 1)
	firstCopy.checkUndoMatchesPeer(peer, "1/", cursor)

	secondCopy.journal = firstCopy.journal
	for _, b := range firstCopy.batches {
		require.NoError(t, secondCopy.store.Apply(b))
	}
	secondCopy.trimUnarchivedChanges()
	require.NoError(t, secondCopy.archive.CopyGaps(t.Context(), firstCopy.readPage))
	require.Len(t, secondCopy.archive.files, 1)
	secondCopy.checkUndoMatchesPeer(peer, "1/", cursor)
	require.ErrorIs(t, secondCopy.getUndoError("", cursor), ErrNotArchived)
}

func TestVoterWithAClonedStoreCopiesTheHistory(t *testing.T) {
	f := newFixture(t, 1, Options{})
	f.writeGap(3)
	var err error
	f.archive, err = Open(f.options) // The store is trimmed, and the directory has no file.
	require.NoError(t, err)
	f.put("key", "value")
	require.NoError(t, f.archive.CopyGaps(t.Context(), f.newPeer().readPage))
	changes, err := f.readAll(f.newQuery(allKeys, 1))
	require.NoError(t, err)
	require.Equal(t, f.changes, changes)
}

func TestCopyContinuesAfterThePeersRemoveTheStartOfItsGap(t *testing.T) {
	f := newFixture(t, 1, Options{})
	f.put("key", "before the gap")
	f.writeGap(3)
	removedCursor := f.journal.GetCursor()
	f.writeGap(3)
	peer := f.newPeer()
	f.archive.lastID = minSplitIDCount // The gap has too few IDs for a split, like one of an earlier release.
	copyGaps := func(absence error) error {
		return f.archive.CopyGaps(t.Context(), func(ctx context.Context, query Query) (Page, error) {
			if query.GetNextCursor() <= removedCursor {
				return Page{}, absence
			}
			query.Start.Cursor = max(query.Start.Cursor, removedCursor+1)
			return peer.readPage(ctx, query)
		})
	}
	require.ErrorIs(t, copyGaps(ErrNotArchived), ErrNotArchived) // An unreachable voter may have the start.
	require.Len(t, f.archive.files, 1)

	require.NoError(t, copyGaps(ErrNotArchivedByAnyVoter))
	require.NoError(t, f.store.Close())
	f.openNode()
	require.NoError(t, f.runArchive())
	query := f.newQuery(allKeys, removedCursor)
	changes, err := f.readAll(query)
	require.NoError(t, err)
	require.Equal(t, f.listExpected(query), changes)
	_, err = f.readAll(f.newQuery(allKeys, 1))
	require.ErrorIs(t, err, ErrNotArchived)
}

// Each absence waits for an unresponsive voter, and meanwhile the other voter's retention removes its oldest change.
func TestNewVoterCopiesAFullArchiveWhileAVoterIsUnresponsive(t *testing.T) {
	f := newFixture(t, 1, Options{})
	f.writeGap(20)
	peer, removedCursor := f.newPeer(), uint64(2)
	err := f.archive.CopyGaps(t.Context(), func(ctx context.Context, query Query) (Page, error) {
		if query.GetNextCursor() <= removedCursor {
			removedCursor++
			return Page{}, ErrNotArchived
		}
		query.Start.Cursor = max(query.Start.Cursor, removedCursor+1)
		return peer.readPage(ctx, query)
	})
	require.NoError(t, err)
	query := f.newQuery(allKeys, (removedCursor+f.journal.GetCursor())/2)
	changes, err := f.readAll(query)
	require.NoError(t, err)
	require.NotEmpty(t, changes)
	require.Equal(t, f.listExpected(query), changes)

	require.NoError(t, f.archive.CopyGaps(t.Context(), peer.readPage))
	changes, err = f.readAll(f.newQuery(allKeys, 1))
	require.NoError(t, err)
	require.Equal(t, f.changes, changes)
}

// readPageAfter is readPage of an archive that lacks the changes through removedCursor, while another voter is unresponsive.
func (f *fixture) readPageAfter(removedCursor uint64, query Query) (Page, error) {
	if query.GetNextCursor() <= removedCursor {
		return Page{}, ErrNotArchived
	}
	query.Start.Cursor = max(query.Start.Cursor, removedCursor+1)
	return f.archive.ReadPage(query)
}

// The source's retention removes its oldest change while the query for the replaced records waits for an unresponsive voter.
func TestNewVoterCopiesOverwritesWhileAVoterIsUnresponsive(t *testing.T) {
	f := newFixture(t, 1, Options{})
	f.writeGap(20)
	peer, removedCursor := f.newPeer(), uint64(2)
	err := f.archive.CopyGaps(t.Context(), func(_ context.Context, query Query) (Page, error) {
		if query.UndoCursor == removedCursor {
			removedCursor++
			return Page{}, errors.New("no voter has answered from its archive")
		}
		return peer.readPageAfter(removedCursor, query)
	})
	knownbug.ExpectFailure(t, "K328", err, "no voter has answered")
}

// The source's retention stops after the newer half is copied. Then the unresponsive voter, which has every change, recovers.
func TestChangesBeforeTheOlderHalfAreCopiedAfterTheirSourceRecovers(t *testing.T) {
	f := newFixture(t, 1, Options{})
	f.writeGap(20)
	peer, removedCursor := f.newPeer(), uint64(2)
	require.NoError(t, f.archive.CopyGaps(t.Context(), func(_ context.Context, query Query) (Page, error) {
		page, err := peer.readPageAfter(removedCursor, query)
		if errors.Is(err, ErrNotArchived) {
			removedCursor++
		}
		return page, err
	}))
	_ = f.archive.CopyGaps(t.Context(), func(_ context.Context, query Query) (Page, error) { // It may wait for that voter.
		return peer.readPageAfter(removedCursor, query)
	})
	require.NoError(t, f.archive.CopyGaps(t.Context(), peer.readPage))
	_, err := f.readAll(f.newQuery(allKeys, 1))
	knownbug.ExpectFailure(t, "K328", err, ErrNotArchived.Error())
}

// copySecondHalfOfGap writes a gap and copies its second half. A query of the first half fails with ascendingError or descendingError.
func (f *fixture) copySecondHalfOfGap(ascendingError, descendingError error) (peer *fixture) {
	f.writeGap(3)
	skippedCursor := f.journal.GetCursor()
	f.writeGap(3)
	peer = f.newPeer()
	require.NoError(f.t, f.archive.CopyGaps(f.t.Context(), func(ctx context.Context, query Query) (Page, error) {
		if query.GetNextCursor() > skippedCursor {
			query.Start.Cursor = max(query.Start.Cursor, skippedCursor+1)
			return peer.readPage(ctx, query)
		}
		if query.IsDescending {
			return Page{}, descendingError
		}
		return Page{}, ascendingError
	}))
	query := f.newQuery(allKeys, skippedCursor)
	changes, err := f.readAll(query)
	require.NoError(f.t, err)
	require.Equal(f.t, f.listExpected(query), changes)
	return peer
}

func TestSkippedChangesAreCopiedAfterTheirSourceRecovers(t *testing.T) {
	for name, test := range map[string]struct {
		isOldestGap                     bool
		ascendingError, descendingError error
	}{
		"new voter":                  {true, ErrNotArchived, ErrNotArchived},
		"no absence is confirmed":    {false, ErrNotArchived, ErrNotArchived},
		"the first one is confirmed": {false, ErrNotArchivedByAnyVoter, ErrNotArchived},
		"the last one is confirmed":  {false, ErrNotArchived, ErrNotArchivedByAnyVoter},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 1, Options{})
			if !test.isOldestGap {
				f.put("key", "before the gap")
			}
			peer := f.copySecondHalfOfGap(test.ascendingError, test.descendingError)
			if !test.isOldestGap {
				require.NoError(t, f.store.Close())
				f.openNode()
				require.NoError(t, f.runArchive())
			}
			require.NoError(t, f.archive.CopyGaps(t.Context(), peer.readPage))
			changes, err := f.readAll(f.newQuery(allKeys, 1))
			require.NoError(t, err)
			require.Equal(t, f.changes, changes)
		})
	}
}

func TestSplitGapBeforeTheOldestFileIsCopiedAfterARestart(t *testing.T) {
	f := newFixture(t, 1, Options{})
	peer := f.copySecondHalfOfGap(ErrNotArchived, ErrNotArchived)
	require.NoError(t, f.store.Close())
	f.openNode()
	f.archive.startCursor = f.journal.GetCursor() // Open sets this once a checkpoint has made the trim durable.
	require.NoError(t, f.runArchive())
	require.NoError(t, f.archive.CopyGaps(t.Context(), peer.readPage))
	changes, err := f.readAll(f.newQuery(allKeys, 1))
	require.NoError(t, err)
	require.Equal(t, f.changes, changes)
}
