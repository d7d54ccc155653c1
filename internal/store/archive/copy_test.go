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
)

// newPeer returns another voter that has archived all of f's batches.
func (f *fixture) newPeer() *fixture {
	peer := newFixture(f.t, 2, Options{})
	for _, b := range f.batches {
		require.NoError(f.t, peer.store.Apply(b))
		require.NoError(f.t, peer.runArchive())
	}
	require.NoError(f.t, peer.archive.flushFile())
	return peer
}

func (f *fixture) copyFiles(sources ...Source) error {
	return f.archive.CopyFiles(f.t.Context(), sources)
}

func (f *fixture) restartNode() {
	require.NoError(f.t, errors.Join(f.archive.Close(), f.store.Close()))
	f.openNode()
	require.NoError(f.t, f.runArchive())
}

// checkChangesAfter compares the changes after cursor, and their undo, with the model.
func (f *fixture) checkChangesAfter(cursor uint64) {
	f.t.Helper()
	query := f.newQuery(allKeys, cursor)
	changes, err := f.readAll(query)
	require.NoError(f.t, err)
	require.Equal(f.t, f.listExpected(query), changes)
	state, err := f.undoChanges(cursor)
	require.NoError(f.t, err)
	require.Equal(f.t, f.getState(cursor), state)
}

// hookedSource calls beforeRead in ReadFile, and fails with its error.
type hookedSource struct {
	Source
	beforeRead func() error
}

func (s hookedSource) ReadFile(ctx context.Context, footer []byte, offset uint64) ([]byte, error) {
	if err := s.beforeRead(); err != nil {
		return nil, err
	}
	return s.Source.ReadFile(ctx, footer, offset)
}

// forbidReads returns a source that fails each ReadFile.
func forbidReads(peer *fixture) Source {
	return hookedSource{peer.archive, func() error { return errors.New("unexpected call of ReadFile") }}
}

type unreachableSource struct{ Source }

func (unreachableSource) ListFiles(context.Context, []Span) (Listing, error) {
	return Listing{}, context.DeadlineExceeded
}

// putOnPeers saves one change, which peers archive and f does not.
func (f *fixture) putOnPeers(key, value string, peers ...*fixture) uint64 {
	cursor := f.appendTransaction("publisher", batchtest.Write{Key: key, Value: []byte(value)})
	f.sealBatch()
	for _, peer := range peers {
		require.NoError(f.t, peer.store.Apply(f.batches[len(f.batches)-1]))
		require.NoError(f.t, peer.runArchive())
	}
	return cursor
}

// writeFilesInGap returns a peer with one file for each of fileCount changes that f lacks.
func (f *fixture) writeFilesInGap(fileCount int) (peer *fixture, cursors []uint64) {
	peer = f.newPeer()
	for index := range fileCount {
		cursors = append(cursors, f.putOnPeers(fmt.Sprint("key ", index), fmt.Sprint("value ", index), peer))
		require.NoError(f.t, peer.archive.flushFile())
	}
	f.trimUnarchivedChanges()
	return peer, cursors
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
			require.NoError(t, f.copyFiles(peer.archive))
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
	require.NoError(t, f.copyFiles(partialPeer.archive))
	changes, err := f.readAll(f.newQuery(allKeys, 1))
	require.ErrorIs(t, err, ErrNotArchived)
	require.Equal(t, f.changes[:partialCount], changes)

	require.NoError(t, f.archive.Close())
	require.NoError(t, f.store.Close())
	f.openNode()
	require.NoError(t, f.runArchive())
	require.NoError(t, f.copyFiles(f.newPeer().archive))
	changes, err = f.readAll(f.newQuery(allKeys, 1))
	require.NoError(t, err)
	require.Equal(t, f.changes, changes)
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
	require.NoError(t, f.copyFiles(peer.archive))
	require.Contains(t, string(f.readFiles()), "older")

	f.advanceTime(3 * time.Hour)
	f.sealBatch()
	require.NoError(t, f.runArchive())
	require.NoError(t, f.copyFiles(peer.archive))
	require.NotContains(t, string(f.readFiles()), "older")
	require.Contains(t, string(f.readFiles()), "newer")
}

func TestCopyReplacesACorruptFileWhole(t *testing.T) {
	f := newFixture(t, 1, Options{MaxBytes: 16 << 20})
	value := make([]byte, 8<<10)
	for index := 0; len(f.archive.files) < 3; index++ {
		_, _ = cryptorand.Read(value)
		f.put(fmt.Sprint("key ", index%64), string(value))
	}
	f.advanceTime(2 * time.Minute)
	f.runMaintenance()
	require.NoError(t, f.checkCorruptFileIsCopiedWhole(1))
}

func TestCopyReplacesACorruptOldestFile(t *testing.T) {
	f := newFixture(t, 1, Options{})
	for len(f.archive.files) < 2 || f.store.GetHead().TrimCursor < f.archive.files[1].LastCursor {
		f.advanceTime(2 * time.Minute)
		f.put("key", strings.Repeat("v", 32<<10))
	}
	require.NoError(t, f.checkCorruptFileIsCopiedWhole(0))
}

// checkCorruptFileIsCopiedWhole corrupts the footer of the file at fileIndex, and returns the error of a query of all changes after CopyGaps.
func (f *fixture) checkCorruptFileIsCopiedWhole(fileIndex int) error {
	t := f.t
	peer, corrupt := f.newPeer(), f.archive.files[fileIndex].name.String()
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

	require.NoError(t, f.copyFiles(peer.archive))
	changes, err := f.readAll(f.newQuery(allKeys, 1))
	if err == nil {
		require.Equal(t, f.changes, changes)
	}
	return err
}

// The peer's archive begins after the first cursor, as after a restore, an upgrade or an expiry.
func TestNewVoterCopiesFromThePeersOldestChange(t *testing.T) {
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
	require.NoError(t, f.copyFiles(peer.archive))
	query := peer.newQuery(allKeys, startCursor)
	changes, err := f.readAll(query)
	require.NoError(t, err)
	require.Equal(t, peer.listExpected(query), changes)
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

func TestVoterWithAClonedStoreCopiesTheHistory(t *testing.T) {
	f := newFixture(t, 1, Options{})
	f.writeGap(3)
	var err error
	f.archive, err = Open(f.options) // The store is trimmed, and the directory has no file.
	require.NoError(t, err)
	f.put("key", "value")
	require.NoError(t, f.copyFiles(f.newPeer().archive))
	changes, err := f.readAll(f.newQuery(allKeys, 1))
	require.NoError(t, err)
	require.Equal(t, f.changes, changes)
}

// The copy limit is 64 keys.
func TestCopyHasEveryReplacedRecordOfItsSource(t *testing.T) {
	f := newFixture(t, 1, Options{MaxBytes: 16 << 20})
	peer, cursor := f.writeDeletesInGap(36, 60, 60, 80, 1)
	require.NoError(t, f.copyFiles(peer.archive))
	require.True(t, bytes.Equal(peer.readFiles(), f.readFiles()), "the copies differ from their originals")
	for _, prefix := range []string{"0/", "1/", "2/", "4/"} {
		f.checkUndoMatchesPeer(peer, prefix, cursor)
	}
}

// The voter archives all deletes in one step. A file is full at 32 keys, and the copy limit is 64 keys.
func TestCopyLimitAppliesToEachTransaction(t *testing.T) {
	f, late := newFixture(t, 1, Options{MaxBytes: 16 << 20}), newFixture(t, 2, Options{MaxBytes: 16 << 20})
	peer, cursor := f.writeDeletesInGap(20, 60, 40, 40, 1)
	late.journal = f.journal
	for _, b := range f.batches {
		require.NoError(t, late.store.Apply(b))
	}
	require.NoError(t, errors.Join(late.runArchive(), late.archive.flushFile()))
	late.trimUnarchivedChanges()
	late.checkUndoMatchesPeer(peer, "", cursor)
}

func TestCopyTakesTheNewestFileFirstAndResumesAfterARestart(t *testing.T) {
	f := newFixture(t, 1, Options{})
	peer, cursors := f.writeFilesInGap(4)
	require.ErrorIs(t, f.copyFiles(hookedSource{peer.archive, func() error {
		if len(f.archive.files) == 2 {
			return context.DeadlineExceeded
		}
		return nil
	}}), context.DeadlineExceeded)
	f.restartNode()
	f.checkChangesAfter(cursors[1])
	_, err := f.readAll(f.newQuery(allKeys, 1))
	require.ErrorIs(t, err, ErrGap)
	require.True(t, f.archive.GetStats().HasPendingCopy)

	require.NoError(t, f.copyFiles(peer.archive))
	f.checkChangesAfter(1)
	require.False(t, f.archive.GetStats().HasPendingCopy)
}

func TestChangesThatOnlyAnUnreachableVoterHasAreCopiedAfterItRecovers(t *testing.T) {
	f := newFixture(t, 1, Options{})
	peer, cursors := f.writeFilesInGap(6)
	require.NoError(t, f.copyFiles(unreachableSource{}, hookedSource{peer.archive, func() error {
		peer.archive.options.MaxBytes = peer.archive.computeSize() - 1 // Each read loses the source's oldest file.
		return peer.runArchive()
	}}))
	f.checkChangesAfter(cursors[2])
	require.NoError(t, f.copyFiles(unreachableSource{}, peer.archive))
	require.Empty(t, f.archive.GetStats().Gaps, "the retention leaves no gap")

	f.restartNode()
	require.NoError(t, f.copyFiles(f.newPeer().archive, peer.archive))
	f.checkChangesAfter(1)
}

func TestCopyContinuesWithTheOverlappingFilesOfAnotherSource(t *testing.T) {
	f := newFixture(t, 1, Options{})
	near, far := f.newPeer(), f.newPeer()
	for index := range 12 {
		f.putOnPeers("key", fmt.Sprint(index), near, far)
		if index%3 == 2 {
			require.NoError(t, near.archive.flushFile())
		}
		if index%4 == 3 {
			require.NoError(t, far.archive.flushFile())
		}
	}
	f.trimUnarchivedChanges()
	require.Error(t, f.copyFiles(hookedSource{near.archive, func() error {
		if len(f.archive.files) == 2 {
			return context.DeadlineExceeded
		}
		return nil
	}}, far.archive))
	f.restartNode()
	require.Len(t, f.archive.files, 4)
	f.checkChangesAfter(1)
	for range 20 {
		f.checkRandomQuery()
	}
}

func TestFileThatTheRetentionWouldRemoveIsNotCopied(t *testing.T) {
	f := newFixture(t, 1, Options{MaxBytes: 30 << 10})
	peer, cursors := f.writeFilesInGap(6)
	require.NoError(t, f.copyFiles(peer.archive))
	require.LessOrEqual(t, f.archive.computeSize(), f.options.MaxBytes)
	f.restartNode()
	f.checkChangesAfter(cursors[2])
	require.NoError(t, f.copyFiles(forbidReads(peer)))
	require.False(t, f.archive.GetStats().HasPendingCopy)
}

func TestPurgeDuringACopyRemovesItsFile(t *testing.T) {
	f := newFixture(t, 1, Options{})
	peer, cursors := f.writeFilesInGap(1)
	require.NoError(t, f.copyFiles(hookedSource{peer.archive, func() error {
		f.journal.ChangeState(store.NewPurgeRow(cursors[0]))
		f.sealBatch()
		return f.runArchive()
	}}))
	require.Empty(t, f.readFiles())
}

func TestNothingIsCopiedFromAVoterThatHasNotAppliedThePurge(t *testing.T) {
	f := newFixture(t, 1, Options{})
	peer, cursors := f.writeFilesInGap(2)
	f.journal.ChangeState(store.NewPurgeRow(cursors[0]))
	f.sealBatch()
	require.NoError(t, f.runArchive())
	require.NoError(t, f.copyFiles(forbidReads(peer)))
	require.True(t, f.archive.GetStats().HasPendingCopy)
}

func TestPurgeThatPrecededACrashRemovesFilesAtTheStart(t *testing.T) {
	f := newFixture(t, 1, Options{})
	f.journal.ChangeState(store.NewPurgeRow(f.put("key", "secret")))
	f.sealBatch()
	f.restartNode()
	require.Empty(t, f.readFiles())
}

func TestGapOnEveryVoterIsReportedUntilAVoterFillsIt(t *testing.T) {
	f := newFixture(t, 1, Options{})
	peer, cursors := f.writeFilesInGap(3)
	require.NoError(t, peer.archive.removeFile(peer.archive.files[0]))
	require.NoError(t, peer.runArchive())
	for range 2 {
		require.NoError(t, f.copyFiles(peer.archive))
		f.checkChangesAfter(cursors[0])
		require.Equal(t, []string{"the history has a gap: no reachable voter has archived 1 of the cursors from 2 through 2"}, f.archive.GetStats().ListWarnings())
		f.restartNode()
	}
	require.NoError(t, f.copyFiles(peer.archive, f.newPeer().archive))
	require.Empty(t, f.archive.GetStats().ListWarnings())
}

// The previous release ignores any other name, so it would keep such a file after a purge.
func TestFilesAreNumberedInFormatVersion3(t *testing.T) {
	f := newFixture(t, 1, Options{})
	f.journal.Builder = batch.Cluster{FormatVersion: batch.FormatVersion3}.NewBuilder(batchtest.ClusterID, batch.Genesis, 1)
	for range 2 {
		f.put("key", "before")
		f.restartNode()
	}
	f.journal.Upgrade(batch.FormatVersion4)
	f.put("key", "after")
	f.restartNode()
	f.checkChangesAfter(1)
	require.Equal(t, "0000000002.history", f.archive.files[1].name.String())
	require.Regexp(t, `^0{19}3-0{19}4-[0-9a-f]{16}\.history$`, f.archive.files[2].name.String())
}

func TestSourceFinishesItsNewestFileForAVoterThatLacksItsChanges(t *testing.T) {
	f := newFixture(t, 1, Options{})
	peer := f.newPeer()
	f.putOnPeers("key", "value", peer)
	f.trimUnarchivedChanges()
	for range 2 {
		require.NoError(t, f.copyFiles(peer.archive))
		require.Empty(t, f.archive.GetStats().Gaps)
		require.NoError(t, peer.runArchive())
	}
	f.checkChangesAfter(1)
}
