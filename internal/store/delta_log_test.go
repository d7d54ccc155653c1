package store_test

import (
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/dev/faultfs"
	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/batch/batchtest"
	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/store"
)

const (
	deltaLogSegmentSize = 16 << 10
	deltaLogMaxBytes    = 1 << 20
)

// deltaLogFixture is a source that retains about 120 edits whole, and 1,400 as deltas.
type deltaLogFixture struct {
	t         *testing.T
	disk      *faultfs.Memory
	clock     *clock.Manual
	journal   *batchtest.Journal
	model     *model
	options   store.Options
	source    *store.Store
	spareSize int64
	first     batch.Batch
}

func newDeltaLogFixture(t *testing.T) *deltaLogFixture {
	f := &deltaLogFixture{t: t, disk: faultfs.NewMemory(1), clock: new(clock.Manual), journal: batchtest.NewJournal(), model: newModel(1), spareSize: 1 << 40}
	f.options = store.Options{
		FS: f.disk, Directory: "store", Clock: f.clock, SegmentSize: deltaLogSegmentSize,
		Retention: store.Retention{MaxBytes: deltaLogMaxBytes}, GetSpareDiskSize: func() int64 { return f.spareSize },
	}
	var err error
	f.source, err = store.Open(f.options)
	require.NoError(t, err)
	f.first = f.journal.BuildBatch(batchtest.Write{Key: "key", Value: f.model.drawBytes(8 << 10)})
	require.NoError(t, f.source.Apply(f.first))
	return f
}

// applyEdit replaces the start of the value with text.
func (f *deltaLogFixture) applyEdit(text []byte) {
	base := f.journal.Records["key"]
	require.NoError(f.t, f.source.Apply(f.journal.BuildBatch(batchtest.Write{Key: "key", Value: slices.Concat(text, base.Value[len(text):]), Base: base})))
}

// applyEdits follows each edit with a heartbeat, and then trims what the limits allow.
func (f *deltaLogFixture) applyEdits(count int) {
	for range count {
		f.applyEdit(f.model.drawBytes(400))
		require.NoError(f.t, f.source.Apply(f.journal.Seal(nil)))
	}
	f.advanceTime(10 * time.Second)
}

func (f *deltaLogFixture) advanceTime(duration time.Duration) {
	f.clock.Advance(duration)
	for hasMore := true; hasMore; {
		var err error
		hasMore, err = f.source.Maintain()
		require.NoError(f.t, err)
	}
}

func (f *deltaLogFixture) countPackedBatches() uint64 {
	return f.source.CountPackedBatches(f.source.GetHead())
}

func (f *deltaLogFixture) listDeltaFiles() []string {
	names, err := f.disk.ListDirectory("store")
	require.NoError(f.t, err)
	return slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, "deltas-") })
}

func TestSubscriberBehindTheTrimPointReplaysDeltas(t *testing.T) {
	f := newDeltaLogFixture(t)
	f.applyEdits(600)
	trimIndex := f.source.GetHead().TrimIndex
	require.Greater(t, trimIndex, uint64(900))
	require.Equal(t, trimIndex-1, f.countPackedBatches())
	require.NotEmpty(t, f.listDeltaFiles())

	subscriber, err := store.Open(store.Options{FS: faultfs.NewMemory(1), Directory: "store", Clock: f.clock})
	require.NoError(t, err)
	require.NoError(t, subscriber.Apply(f.first))
	for index := uint64(2); index <= trimIndex; index++ {
		packed := f.source.GetPackedDeltas(index)
		require.Less(t, len(packed), 1<<10)
		received, err := batch.Unpack(packed, subscriber.ReadBase)
		require.NoError(t, err)
		require.NoError(t, subscriber.Apply(received))
	}
	position, err := f.source.GetPosition(trimIndex)
	require.NoError(t, err)
	require.Equal(t, position, subscriber.GetHead().Position)
}

func TestDeltaLogStaysWithinItsLimits(t *testing.T) {
	f := newDeltaLogFixture(t)
	f.applyEdits(2000)
	require.Positive(t, f.countPackedBatches())
	require.Nil(t, f.source.GetPackedDeltas(2))
	require.LessOrEqual(t, len(f.listDeltaFiles()), deltaLogMaxBytes/deltaLogSegmentSize)

	require.NotEmpty(t, f.listDeltaFiles())
	_, err := store.Open(f.options)
	require.NoError(t, err)
	require.Empty(t, f.listDeltaFiles(), "a restart removes the files")
}

func TestDeltaFilesLeaveAShortDisk(t *testing.T) {
	for _, failsWrites := range []bool{false, true} {
		f := newDeltaLogFixture(t)
		f.applyEdits(600)
		require.NotEmpty(t, f.listDeltaFiles())
		f.spareSize = -deltaLogMaxBytes
		for range 10 {
			f.applyEdit(f.model.drawBytes(400))
		}
		f.disk.SetHook(func(operation faultfs.Operation, _ string) error {
			if failsWrites && operation == faultfs.OperationWrite {
				return syscall.ENOSPC
			}
			return nil
		})
		_, err := f.source.Maintain()
		require.Equal(t, failsWrites, err != nil)
		require.Empty(t, f.listDeltaFiles(), "the files of retained batches are removed too")
		require.Zero(t, f.countPackedBatches())
		require.NotNil(t, f.source.GetPackedDeltas(f.source.GetHead().Index), "a current subscriber still gets deltas")
	}
}

func TestDeltaFilesLeaveAMarginOfSpareSpace(t *testing.T) {
	const marginFileCount, allowedFileCount = 32, 10
	f := newDeltaLogFixture(t)
	f.disk = faultfs.NewMemory(1)
	f.options.FS = f.disk
	f.options.GetSpareDiskSize = func() int64 {
		names, _ := f.disk.ListDirectory("store") // The directory is missing before Open.
		names = slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, "deltas-") })
		return int64(marginFileCount+allowedFileCount-len(names)) * deltaLogSegmentSize
	}
	var err error
	f.source, err = store.Open(f.options)
	require.NoError(t, err)
	require.NoError(t, f.source.Apply(f.first))
	for range 1000 {
		f.applyEdit(f.model.drawBytes(400))
		require.LessOrEqual(t, len(f.listDeltaFiles()), allowedFileCount)
	}
	require.GreaterOrEqual(t, len(f.listDeltaFiles()), allowedFileCount-2, "only the oldest files are removed")
}

func TestBatchesOfMostlyWholeValuesStayOutOfDeltaFiles(t *testing.T) {
	f := newDeltaLogFixture(t)
	for range 30 {
		base := f.journal.Records["key"]
		edit := batchtest.Write{Key: "key", Value: slices.Concat(f.model.drawBytes(400), base.Value[400:]), Base: base}
		require.NoError(t, f.source.Apply(f.journal.BuildBatch(edit, batchtest.Write{Key: "other", Value: f.model.drawBytes(16 << 10)})))
		require.NotNil(t, f.source.GetPackedDeltas(f.source.GetHead().Index), "a current subscriber still gets deltas")
	}
	require.Empty(t, f.listDeltaFiles())
}

func TestDeltaLogTakesFewBatchesWithoutDeltas(t *testing.T) {
	f := newDeltaLogFixture(t)
	f.applyEdits(10)
	for range 200 {
		require.NoError(t, f.source.Apply(f.journal.BuildBatch(batchtest.Write{Key: "other", Value: f.model.drawBytes(8 << 10)})))
	}
	require.Empty(t, f.listDeltaFiles())
	f.advanceTime(10 * time.Second)
	require.Positive(t, f.source.GetHead().TrimIndex)
	require.Zero(t, f.countPackedBatches(), "a gap separates the edits from the trim point")
	require.Nil(t, f.source.GetPackedDeltas(2))
}

func TestTrimmedTextLeavesTheDeltaLog(t *testing.T) {
	for name, erase := range map[string]func(*deltaLogFixture, uint64){
		"purge": func(f *deltaLogFixture, cursor uint64) { f.journal.ChangeState(store.NewPurgeRow(cursor)) },
		"compact": func(f *deltaLogFixture, cursor uint64) {
			f.journal.AppendEntry(batch.Entry{RequestResult: batch.RequestResult{Cursor: f.journal.GetCursor()}, CompactCursor: cursor + 1}, nil)
		},
		"age": func(f *deltaLogFixture, _ uint64) { f.clock.Advance(3 * time.Minute) },
	} {
		t.Run(name, func(t *testing.T) {
			f := newDeltaLogFixture(t)
			hasSecret := func() bool {
				return slices.ContainsFunc(f.disk.FindText(secret), func(path string) bool { return strings.Contains(path, "deltas-") })
			}
			f.applyEdit(append([]byte(secret), f.model.drawBytes(400)...))
			secretIndex := f.source.GetHead().Index
			f.applyEdit(f.model.drawBytes(500))
			cursor := f.journal.GetCursor()
			f.applyEdits(600)
			require.True(t, hasSecret())

			erase(f, cursor)
			require.NoError(t, f.source.Apply(f.journal.Seal(nil)))
			f.advanceTime(time.Second)
			require.Nil(t, f.source.GetPackedDeltas(secretIndex))
			f.advanceTime(30 * time.Second)
			require.False(t, hasSecret())
		})
	}
}

func TestDamagedDeltaFileIsNeverSent(t *testing.T) {
	f := newDeltaLogFixture(t)
	f.applyEdits(600)
	fullCount := f.countPackedBatches()
	require.NoError(t, f.disk.FlipBit("store/deltas-0.history.tmp", 8*200))
	require.Nil(t, f.source.GetPackedDeltas(2))
	require.Less(t, f.countPackedBatches(), fullCount)
	require.NotNil(t, f.source.GetPackedDeltas(f.source.GetHead().TrimIndex-f.countPackedBatches()+1))
}

func TestFailedWriteOfDeltasDoesNotFailApply(t *testing.T) {
	f := newDeltaLogFixture(t)
	f.applyEdits(600)
	f.disk.SetHook(func(operation faultfs.Operation, path string) error {
		if operation == faultfs.OperationWrite && strings.Contains(path, "deltas-") {
			return syscall.ENOSPC
		}
		return nil
	})
	f.applyEdits(600)
	require.Zero(t, f.countPackedBatches())
	require.Empty(t, f.listDeltaFiles())
}

func TestSubscriberOfDeltasPinsOnlyABacklogWithAGap(t *testing.T) {
	for _, hasGap := range []bool{false, true} {
		f := newDeltaLogFixture(t)
		f.applyEdits(20)
		if hasGap {
			require.NoError(t, f.source.Apply(f.journal.BuildBatch(batchtest.Write{Key: "other", Value: f.model.drawBytes(200 << 10)})))
		}
		for range 150 {
			f.applyEdit(f.model.drawBytes(400))
		}
		f.clock.Advance(10 * time.Second)
		f.source.RetainBacklog(2)
		f.advanceTime(0)
		require.Equal(t, hasGap, f.source.GetHead().TrimIndex < 4, "batch 4 is the next edit")
	}
}

// newLargeRetentionFixture returns a source that trims by the number of changes, and has dataSize bytes besides the edited key.
func newLargeRetentionFixture(t *testing.T, dataSize int, maxChanges int64) *deltaLogFixture {
	f := newDeltaLogFixture(t)
	f.options.FS, f.options.SegmentSize = faultfs.NewMemory(1), 1<<20
	f.options.Retention = store.Retention{MaxBytes: 1 << 30, MaxChanges: maxChanges}
	var err error
	f.source, err = store.Open(f.options)
	require.NoError(t, err)
	require.NoError(t, f.source.Apply(f.first))
	for i := range dataSize >> 19 {
		require.NoError(t, f.source.Apply(f.journal.BuildBatch(batchtest.Write{Key: strconv.Itoa(i), Value: f.model.drawBytes(1 << 19)})))
	}
	return f
}

func TestReplayCostsNoMoreThanTheData(t *testing.T) {
	for dataSize, keepsEveryEdit := range map[int]bool{0: false, 4 << 20: true} {
		f := newLargeRetentionFixture(t, dataSize, 100)
		firstEditIndex := f.source.GetHead().Index + 1
		for range 3000 { // Their deltas have 3 MB.
			f.applyEdit(f.model.drawBytes(900))
		}
		f.advanceTime(10 * time.Second)
		require.Positive(t, f.countPackedBatches())
		require.Equal(t, keepsEveryEdit, f.source.GetHead().TrimIndex-f.countPackedBatches() < firstEditIndex, "dataSize %d", dataSize)
	}
}

func TestSubscriberPinsABacklogThatTheDeltaLogWouldDrop(t *testing.T) {
	f := newLargeRetentionFixture(t, 0, 3000)
	for range 3000 {
		f.applyEdit(f.model.drawBytes(900))
	}
	f.clock.Advance(10 * time.Second)
	f.source.RetainBacklog(2)
	f.advanceTime(0)
	require.LessOrEqual(t, f.source.GetHead().TrimIndex, uint64(2))
}

func TestIdleNodeDeletesDeltaFilesOnAShortDisk(t *testing.T) {
	f := newDeltaLogFixture(t)
	f.applyEdits(2000)
	require.Positive(t, f.countPackedBatches())
	f.spareSize = -deltaLogMaxBytes
	f.advanceTime(time.Second)
	require.Zero(t, f.countPackedBatches(), "the disk is short of space")
	require.NotNil(t, f.source.GetPackedDeltas(f.source.GetHead().Index-1))
}
