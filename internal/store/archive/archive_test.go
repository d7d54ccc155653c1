package archive

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/dev/faultfs"
	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/batch/batchtest"
	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/platform/vfs"
	"github.com/dosmark/tidemark/internal/store"
)

const archiveDirectory = "history"

var allKeys = kv.NewPrefixRange(nil)

// fixture is a store with an archive, and a model of all changes.
type fixture struct {
	t       *testing.T
	fs      *faultfs.Memory
	clock   *clock.Manual
	random  *rand.Rand
	options Options
	space   vfs.Space
	journal *batchtest.Journal
	batches []batch.Batch
	store   *store.Store
	archive *Archive
	now     time.Time
	changes []Change
}

func newFixture(t *testing.T, seed uint64, options Options) *fixture {
	f := &fixture{
		t: t, fs: faultfs.NewMemory(seed), clock: new(clock.Manual), random: rand.New(rand.NewPCG(seed, 0)), options: options,
		space: vfs.Space{TotalSize: 1 << 40, AvailableSize: 1 << 40}, journal: batchtest.NewJournal(), now: time.Unix(1_800_000_000, 0),
	}
	f.openNode()
	return f
}

// openNode opens the store and the archive, and applies the batches that the store lacks.
func (f *fixture) openNode() {
	var err error
	f.store, err = store.Open(store.Options{
		FS: f.fs, Directory: "store", Clock: f.clock, SegmentSize: 16 << 10, CheckpointInterval: 32 << 10,
		Retention: store.Retention{MaxAge: time.Minute}, MayHoldLastCopy: true,
	})
	require.NoError(f.t, err)
	f.options.Store, f.options.Directory = f.store, archiveDirectory
	f.options.GetSpace = func() (vfs.Space, error) {
		return vfs.Space{TotalSize: f.space.TotalSize, AvailableSize: f.space.AvailableSize - f.archive.computeSize()}, nil
	}
	f.archive, err = Open(f.options)
	require.NoError(f.t, err)
	for _, b := range f.batches[f.store.GetHead().Index:] {
		require.NoError(f.t, f.store.Apply(b))
	}
}

func (f *fixture) advanceTime(elapsed time.Duration) {
	f.now = f.now.Add(elapsed)
	f.clock.Advance(elapsed)
	f.journal.AdvanceTime(elapsed, f.now)
}

func (f *fixture) sealBatch() {
	f.batches = append(f.batches, f.journal.Seal(nil))
	require.NoError(f.t, f.store.Apply(f.batches[len(f.batches)-1]))
}

// appendTransaction adds writes to the open batch and to the model.
func (f *fixture) appendTransaction(author string, writes ...batchtest.Write) (cursor uint64) {
	f.journal.AdvanceTime(0, f.now)
	writes = slices.DeleteFunc(writes, func(write batchtest.Write) bool {
		return write.Value == nil && !f.journal.Records[write.Key].Exists()
	})
	cursor = f.journal.AppendTransaction(batch.Entry{Author: []byte(author)}, writes...)
	for _, write := range writes {
		f.changes = append(f.changes, Change{Key: []byte(write.Key), Value: write.Value, IsDelete: write.Value == nil, Cursor: cursor, Author: []byte(author), Time: f.now})
	}
	return cursor
}

func (f *fixture) put(key, value string) uint64 {
	cursor := f.appendTransaction("publisher", batchtest.Write{Key: key, Value: []byte(value)})
	f.sealBatch()
	f.runMaintenance()
	return cursor
}

func (f *fixture) drawKey() string {
	return fmt.Sprintf("%d/%03d", f.random.IntN(4), f.random.IntN(40))
}

// writeRandomBatch saves some transactions, with a wall time that may step back.
func (f *fixture) writeRandomBatch() {
	f.advanceTime(time.Duration(f.random.IntN(5000)) * time.Millisecond)
	f.now = f.now.Add(-time.Duration(f.random.IntN(3000)) * time.Millisecond)
	for range f.random.IntN(4) {
		values := map[string][]byte{}
		for range 1 + f.random.IntN(8) {
			values[f.drawKey()] = nil
		}
		var writes []batchtest.Write
		for _, key := range slices.Backward(slices.Sorted(maps.Keys(values))) {
			write := batchtest.Write{Key: key}
			if f.random.IntN(4) > 0 {
				write.Value = bytes.Repeat(fmt.Appendf(nil, "%d,", f.random.Uint32()), 1+f.random.IntN(30))
			}
			writes = append(writes, write)
		}
		f.appendTransaction(fmt.Sprint("author-", f.random.IntN(3)), writes...)
	}
	f.sealBatch()
}

func (f *fixture) runArchive() error {
	for {
		more, err := f.archive.Maintain()
		if !more {
			return err
		}
	}
}

func (f *fixture) runStore() {
	for more := true; more; {
		var err error
		more, err = f.store.Maintain()
		require.NoError(f.t, err)
	}
}

// runMaintenance runs twice, since each side acts on what the other did.
func (f *fixture) runMaintenance() {
	for range 2 {
		require.NoError(f.t, f.runArchive())
		f.runStore()
	}
}

func (f *fixture) newQuery(keys kv.Range, afterCursor uint64) Query {
	return Query{Keys: keys, Start: NewPositionAfter(afterCursor), End: NewPositionAfter(f.journal.GetCursor())}
}

func (f *fixture) readAll(query Query) (changes []Change, err error) {
	for !query.IsFinished() {
		page, err := f.archive.ReadPage(query)
		if err != nil {
			return changes, err
		}
		if query.Limit != 0 {
			require.LessOrEqual(f.t, len(page.Changes), query.Limit)
		}
		changes = append(changes, page.Changes...)
		query.Advance(page)
	}
	return changes, nil
}

func (f *fixture) listExpected(query Query) (expected []Change) {
	for _, change := range f.changes {
		isInSpan := change.Cursor >= query.Start.Cursor && change.Cursor < query.End.Cursor
		isInTime := !change.Time.Before(query.Since) && (query.Until.IsZero() || !change.Time.After(query.Until))
		if isInSpan && isInTime && query.Keys.ContainsKey(change.Key) {
			expected = append(expected, change)
		}
	}
	if query.IsDescending {
		slices.Reverse(expected)
	}
	return expected
}

func applyChange(state map[string]string, change Change) {
	if change.IsDelete {
		delete(state, string(change.Key))
	} else {
		state[string(change.Key)] = string(change.Value)
	}
}

func (f *fixture) getState(cursor uint64) map[string]string {
	state := map[string]string{}
	for _, change := range f.changes {
		if change.Cursor <= cursor {
			applyChange(state, change)
		}
	}
	return state
}

// undoChanges returns the current state after the archive's undo of all changes after cursor.
func (f *fixture) undoChanges(cursor uint64) (map[string]string, error) {
	query := f.newQuery(allKeys, cursor)
	query.UndoCursor, query.Limit = cursor, 1+f.random.IntN(100)
	changes, err := f.readAll(query)
	state := f.getState(f.journal.GetCursor())
	for _, change := range slices.Backward(changes) {
		applyChange(state, change)
	}
	return state, err
}

func (f *fixture) checkRandomQuery() {
	drawCursor := func() uint64 { return 1 + f.random.Uint64N(f.journal.GetCursor()) }
	key := []byte(f.drawKey())
	keys := []kv.Range{allKeys, {Key: key}, kv.NewPrefixRange(key[:2]), kv.NewPrefixRange(key[:4])}[f.random.IntN(4)]
	query := f.newQuery(keys, drawCursor())
	query.IsDescending, query.Limit = f.random.IntN(2) == 0, f.random.IntN(3)*f.random.IntN(50)
	if f.random.IntN(2) == 0 {
		query.End = NewPositionAfter(drawCursor())
	}
	if f.random.IntN(4) == 0 {
		query.Since = f.changes[f.random.IntN(len(f.changes))].Time
		query.Until = query.Since.Add(time.Minute)
	}
	changes, err := f.readAll(query)
	require.NoError(f.t, err)
	require.Equal(f.t, f.listExpected(query), changes, "%+v", query)

	cursor := drawCursor()
	state, err := f.undoChanges(cursor)
	require.NoError(f.t, err)
	require.Equal(f.t, f.getState(cursor), state, "undo to cursor %d", cursor)
}

func (f *fixture) readFiles() (content []byte) {
	names, err := f.fs.ListDirectory(archiveDirectory)
	require.NoError(f.t, err)
	for _, name := range names {
		if name == startMarkerName.String() {
			continue
		}
		data, err := vfs.ReadFile(f.fs, archiveDirectory+"/"+name)
		require.NoError(f.t, err)
		content = append(content, data...)
	}
	return content
}

// The store trims after a minute and checkpoints often, so only its pin lets the archive repeat what a crash loses.
func TestQueriesMatchTheModelAcrossCrashesAndRestarts(t *testing.T) {
	for seed := range uint64(4) {
		f := newFixture(t, seed, Options{})
		f.put("0/000", "first")
		for range 30 {
			for range f.random.IntN(20) {
				f.writeRandomBatch()
				if f.random.IntN(4) == 0 {
					require.NoError(t, f.runArchive())
				}
				f.runStore()
			}
			switch f.random.IntN(6) {
			case 0:
				require.NoError(t, f.fs.CutPower(faultfs.OutcomeVanish))
				f.openNode()
			case 1:
				require.NoError(t, f.archive.Close())
				require.NoError(t, f.store.Close())
				f.openNode()
			}
			require.NoError(t, f.runArchive())
			f.checkRandomQuery()
		}
		require.Greater(t, len(f.archive.files), 3)
		require.Greater(t, f.store.GetHead().TrimCursor, f.journal.GetCursor()/2)
	}
}

func TestLargeTransactionIsReadInBoundedPagesAndInOrder(t *testing.T) {
	f := newFixture(t, 1, Options{})
	var writes []batchtest.Write
	for _, number := range f.random.Perm(4000) {
		writes = append(writes, batchtest.Write{Key: fmt.Sprintf("key/%04d", number), Value: bytes.Repeat([]byte{byte(number)}, 2<<10)})
	}
	f.appendTransaction("publisher", writes...)
	f.sealBatch()
	require.NoError(t, f.runArchive())
	require.NoError(t, f.archive.Close())

	for _, isDescending := range []bool{false, true} {
		query := f.newQuery(allKeys, 1)
		query.IsDescending = isDescending
		page, err := f.archive.ReadPage(query)
		require.NoError(t, err)
		require.InDelta(t, maxPageSize/(2<<10), len(page.Changes), 100)
		changes, err := f.readAll(query)
		require.NoError(t, err)
		require.Equal(t, f.listExpected(query), changes)
	}
	for _, write := range writes[:200] { // The index has several blocks.
		changes, err := f.readAll(f.newQuery(kv.Range{Key: []byte(write.Key)}, 1))
		require.NoError(t, err)
		require.Len(t, changes, 1)
	}
}

func TestUndoRestoresARecordThatIsOlderThanTheArchive(t *testing.T) {
	f := newFixture(t, 1, Options{MaxAge: 80 * time.Minute})
	f.put("old", "written long ago")
	var cursors []uint64
	for minute := range 200 {
		f.advanceTime(time.Minute)
		cursors = append(cursors, f.put(fmt.Sprint("key/", f.random.IntN(12)), fmt.Sprint(minute)))
	}
	f.put("old", "overwritten")

	_, err := f.readAll(f.newQuery(allKeys, cursors[200-90]))
	require.ErrorIs(t, err, ErrExpired)
	_, err = f.readAll(f.newQuery(allKeys, cursors[200-80]))
	require.NoError(t, err)
	for _, cursor := range cursors[200-65:] { // That is seven eighths of the retention, less one file.
		state, err := f.undoChanges(cursor)
		require.NoError(t, err)
		require.Equal(t, f.getState(cursor), state)
	}
}

func TestHistorySinceATimeIsCompleteIfTheArchiveBeginsEarlier(t *testing.T) {
	f := newFixture(t, 1, Options{})
	f.journal.ChangeState(store.NewPurgeRow(f.put("key", "purged")))
	f.put("key", "old")
	f.advanceTime(time.Second)
	f.put("key", "new")
	query := f.newQuery(allKeys, 1)
	query.IsDescending, query.Since = true, f.now
	changes, err := f.readAll(query)
	require.NoError(t, err)
	require.Equal(t, f.changes[2:], changes)

	query.Since = f.now.Add(-time.Second)
	_, err = f.readAll(query)
	require.ErrorIs(t, err, ErrExpired)
}

// The archive first runs after the upgrade, while the store still has the batches of format version 1.
func TestValuesOfFormatVersion1NeedNoDictionaryInTheArchive(t *testing.T) {
	f := newFixture(t, 1, Options{})
	phrase := "a phrase that only the dictionary lets a value of this size compress, "
	f.journal = batchtest.NewVersion1Journal()
	f.journal.AddDictionary([]byte(phrase))
	firstCursor := f.appendTransaction("", batchtest.Write{Key: "key", Value: []byte(phrase + "1")})
	f.sealBatch()
	require.Less(t, f.store.GetHead().LiveBytes, int64(len(phrase)))
	f.journal.Upgrade(batch.FormatVersion3)
	f.put("other", "value")
	require.NoError(t, f.archive.Close())
	changes, err := f.readAll(f.newQuery(kv.Range{Key: []byte("key")}, 1))
	require.NoError(t, err)
	require.Equal(t, []Change{{Key: []byte("key"), Value: []byte(phrase + "1"), Cursor: firstCursor, Author: []byte{}}}, changes)

	f.journal.ChangeState(store.NewPurgeRow(f.journal.GetCursor()))
	cursor := f.put("key", "2")
	require.NoError(t, f.archive.Close())
	state, err := f.undoChanges(cursor - 1)
	require.NoError(t, err)
	require.Equal(t, phrase+"1", state["key"], "the file has a copy of the replaced value")
}

func TestUndoTakesARecordWithALeaseAsAbsent(t *testing.T) {
	f := newFixture(t, 1, Options{})
	leased := kv.Record{Key: []byte("grant"), Value: []byte("temporary")}
	leased.Metadata = leased.ApplyPut(2, leased.Value)
	leased.Lease = 7
	f.journal.AppendEntry(batch.Entry{RequestResult: batch.RequestResult{Cursor: 2}}, []batch.Change{{Record: leased}})
	f.journal.Records["grant"] = leased
	f.put("grant", "permanent")

	for range 2 { // First from the store, and then from a file.
		state, err := f.undoChanges(2)
		require.NoError(t, err)
		require.Empty(t, state)
		require.NoError(t, f.archive.Close())
	}
}

func TestArchiveStaysWithinItsSizeAndLeavesSpaceFree(t *testing.T) {
	const maxBytes = 400 << 10
	f := newFixture(t, 1, Options{MaxBytes: maxBytes})
	writeBatches := func() (size int) {
		for range 400 {
			f.writeRandomBatch()
			f.runMaintenance()
		}
		return len(f.readFiles())
	}
	require.InDelta(t, maxBytes*3/4, writeBatches(), maxBytes/4)
	_, err := f.readAll(f.newQuery(allKeys, 2))
	require.ErrorIs(t, err, ErrNotArchived)
	require.NotErrorIs(t, err, ErrExpired, "another voter may hold the same changes in fewer bytes")
	require.False(t, f.archive.GetStats().LacksSpace)

	f.space = vfs.Space{TotalSize: 1000 << 10, AvailableSize: 300 << 10}
	require.InDelta(t, 125<<10, writeBatches(), 75<<10)
	require.True(t, f.archive.GetStats().LacksSpace)

	f.space.AvailableSize = 100 << 10
	require.Zero(t, writeBatches())
	require.Greater(t, f.store.GetHead().TrimCursor, f.journal.GetCursor()-100, "an archive without space pins nothing")
	_, err = f.readAll(f.newQuery(allKeys, f.store.GetHead().TrimCursor-1))
	require.ErrorIs(t, err, ErrNotArchived)
	require.NotErrorIs(t, err, ErrExpired, "another voter may have space")
}

func TestLargeDeleteDoesNotFillTheDisk(t *testing.T) {
	f := newFixture(t, 1, Options{})
	f.space = vfs.Space{TotalSize: 4 << 20, AvailableSize: 1 << 20}
	var deletes []batchtest.Write
	for number := range 200 {
		value := make([]byte, 10<<10)
		_, _ = rand.NewChaCha8([32]byte{byte(number)}).Read(value)
		f.put(fmt.Sprint(number), string(value))
		deletes = append(deletes, batchtest.Write{Key: fmt.Sprint(number)})
	}
	cursor := f.appendTransaction("publisher", deletes...)
	f.sealBatch()
	_, err := f.archive.Maintain()
	require.NoError(t, err)
	require.Less(t, f.archive.computeSize(), f.space.AvailableSize)

	require.NoError(t, f.archive.Close())
	changes, err := f.readAll(f.newQuery(allKeys, cursor-1))
	require.NoError(t, err)
	require.Len(t, changes, len(deletes))
	f.trimUnarchivedChanges()
	_, err = f.undoChanges(cursor - 1)
	require.ErrorIs(t, err, ErrNotArchived)
}

func TestPurgeRemovesDeletedValuesButCompactionDoesNot(t *testing.T) {
	const secret = "the password"
	f := newFixture(t, 1, Options{})
	f.put("kept", "before")
	f.put("secret", secret)
	require.NoError(t, f.archive.Close())
	cursor := f.appendTransaction("publisher", batchtest.Write{Key: "secret"})
	f.journal.AppendEntry(batch.Entry{RequestResult: batch.RequestResult{Cursor: cursor}, CompactCursor: cursor}, nil)
	f.sealBatch()
	f.advanceTime(10 * time.Second)
	f.runMaintenance()
	require.Equal(t, cursor-1, f.store.GetHead().TrimCursor)
	changes, err := f.readAll(f.newQuery(allKeys, 1))
	require.NoError(t, err)
	require.Equal(t, f.changes, changes)
	require.Contains(t, string(f.readFiles()), secret)

	f.journal.ChangeState(store.NewPurgeRow(cursor))
	f.put("kept", "after")
	require.NoError(t, f.archive.Close())
	require.NotContains(t, string(f.readFiles()), secret)
	_, err = f.readAll(f.newQuery(allKeys, cursor-1))
	require.ErrorIs(t, err, ErrExpired)
	state, err := f.undoChanges(cursor)
	require.NoError(t, err)
	require.Equal(t, map[string]string{"kept": "before"}, state)
}

func TestPurgeTrimsTheStoreDespiteALongRead(t *testing.T) {
	f := newFixture(t, 1, Options{})
	readCursor := f.put("secret", "the password")
	purgeCursor := f.put("secret", "replaced")
	f.journal.ChangeState(store.NewPurgeRow(purgeCursor))
	f.sealBatch()
	f.advanceTime(10 * time.Second)
	f.store.RetainCursor(readCursor)
	f.runMaintenance()
	require.Equal(t, purgeCursor, f.store.GetHead().TrimCursor)
}

func TestFailedWriteIsRepeatedOrLeavesAGap(t *testing.T) {
	f := newFixture(t, 1, Options{})
	f.put("key", "1")
	f.fs.FailNextSync(faultfs.OutcomeVanish, nil)
	f.advanceTime(maxFileDuration)
	f.sealBatch()
	require.Error(t, f.runArchive())
	f.fs.Heal()
	f.runMaintenance()
	changes, err := f.readAll(f.newQuery(allKeys, 1))
	require.NoError(t, err)
	require.Equal(t, f.changes, changes)

	lostCursor := f.put("key", "2")
	f.fs.FailNextSync(faultfs.OutcomeVanish, nil)
	f.advanceTime(maxFileDuration)
	f.sealBatch()
	require.Error(t, f.runArchive())
	f.fs.Heal()
	f.runStore()
	require.Equal(t, lostCursor, f.store.GetHead().TrimCursor, "a failed archive pins nothing")
	f.put("key", "3")
	require.NoError(t, f.archive.Close())

	changes, err = f.readAll(f.newQuery(allKeys, 1))
	require.ErrorIs(t, err, ErrNotArchived)
	require.Equal(t, f.changes[:1], changes)
	state, err := f.undoChanges(lostCursor)
	require.NoError(t, err)
	require.Equal(t, map[string]string{"key": "2"}, state)
}

func TestCorruptionIsNeverReturned(t *testing.T) {
	f := newFixture(t, 1, Options{})
	for range 5 {
		f.writeRandomBatch()
	}
	require.NoError(t, f.runArchive())
	require.NoError(t, f.archive.Close())
	file := f.archive.files[0]
	path := archiveDirectory + "/" + file.name.String()
	for bitIndex := uint64(0); bitIndex < 8*(file.blockList.offset+file.blockList.size); bitIndex += 61 {
		require.NoError(t, f.fs.FlipBit(path, bitIndex))
		_, err := f.readAll(f.newQuery(allKeys, 1))
		require.ErrorContains(t, err, "does not match its checksum", "bit %d", bitIndex)
		require.NoError(t, f.fs.FlipBit(path, bitIndex))
	}

	require.NoError(t, f.fs.FlipBit(path, 8*uint64(len(f.readFiles()))-1))
	require.NoError(t, f.store.Close())
	f.openNode()
	require.NoError(t, f.runArchive())
	changes, err := f.readAll(f.newQuery(allKeys, 1))
	require.NoError(t, err)
	require.Equal(t, f.changes, changes, "the store still had the changes of the corrupt file")
}

func TestChangesThatTheStoreHasLostAreNotKept(t *testing.T) {
	f := newFixture(t, 1, Options{})
	f.put("key", "lost in a forced quorum")
	require.NoError(t, f.archive.Close())
	require.NoError(t, f.fs.CutPower(faultfs.OutcomeVanish))

	f.journal, f.batches, f.changes = batchtest.NewJournal(), nil, nil
	f.openNode()
	f.put("key", "saved")
	changes, err := f.readAll(f.newQuery(allKeys, 1))
	require.NoError(t, err)
	require.Equal(t, f.changes, changes)
}
