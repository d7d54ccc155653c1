package store_test

import (
	"fmt"
	"math"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/batch/batchtest"
	"github.com/dosmark/tidemark/internal/platform/vfs"
	"github.com/dosmark/tidemark/internal/store"
	"github.com/dosmark/tidemark/internal/testing/knownbug"
)

// sizeLimitedFS fails each write with ENOSPC that would raise the total size of the files above maxBytes.
type sizeLimitedFS struct {
	vfs.FS
	fixture  *fixture
	maxBytes int64
}

func (s *sizeLimitedFS) measureFreeBytes() int64 {
	freeBytes := s.maxBytes
	for _, path := range s.fixture.disk.ListFiles() {
		file, err := s.FS.OpenFile(path, 0)
		require.NoError(s.fixture.t, err)
		size, err := file.GetSize()
		require.NoError(s.fixture.t, err)
		require.NoError(s.fixture.t, file.Close())
		freeBytes -= size
	}
	return freeBytes
}

func (s *sizeLimitedFS) OpenFile(path string, mode vfs.Mode) (vfs.File, error) {
	file, err := s.FS.OpenFile(path, mode)
	if err != nil {
		return nil, err
	}
	return &sizeLimitedFile{File: file, fs: s}, nil
}

type sizeLimitedFile struct {
	vfs.File
	fs *sizeLimitedFS
}

func (f *sizeLimitedFile) WriteAt(data []byte, offset int64) (int, error) {
	size, err := f.GetSize()
	if err != nil {
		return 0, err
	}
	if offset+int64(len(data))-size > f.fs.measureFreeBytes() {
		return 0, syscall.ENOSPC
	}
	return f.File.WriteAt(data, offset)
}

// checkRecoveryAfterOverwrites overwrites keys on a disk of three times their size, with one call of Maintain for
// every appliesPerMaintain batches, until Apply refuses one. It returns an error unless maintenance then becomes idle,
// after which the store must save the next batch. Another file first takes up to otherFileSize bytes of the free space.
func checkRecoveryAfterOverwrites(t *testing.T, appliesPerMaintain int, minAge time.Duration, otherFileSize int64) error {
	const keyCount, valueSize, overwriteCount, maxMaintainCount = 200, 10_000, 2000, 200
	disk := &sizeLimitedFS{maxBytes: 3 * keyCount * valueSize}
	f := newFixture(t, newModel(1), configureDiskUse, func(options *store.Options) {
		disk.FS, options.FS = options.FS, disk
		options.WorkerCount, options.MaxBacklogLength = 1, 2
		options.GetSpareDiskSize = disk.measureFreeBytes
		options.GetDiskSpace = func() (vfs.Space, error) {
			return vfs.Space{TotalSize: disk.maxBytes, AvailableSize: disk.measureFreeBytes()}, nil
		}
		options.Retention.MinAge = minAge
	})
	disk.fixture = f
	journal, value := batchtest.NewJournal(), f.model.drawBytes(valueSize)
	buildPut := func(keyIndex int) batch.Batch {
		return journal.BuildBatch(batchtest.Write{Key: fmt.Sprint(keyIndex), Value: value})
	}
	for keyIndex := range keyCount {
		require.NoError(t, f.Apply(buildPut(keyIndex)))
		f.clock.Advance(minAge)
		f.maintainUntilIdle()
	}
	nextBatch := buildPut(0)
	for applyCount := 1; applyCount <= overwriteCount; applyCount++ {
		f.clock.Advance(time.Millisecond)
		if err := f.Apply(nextBatch); err != nil {
			require.ErrorIs(t, err, syscall.ENOSPC)
			require.Greater(t, minAge, time.Millisecond, "Apply fails although maintenance can free space")
			break
		}
		nextBatch = buildPut(f.model.random.IntN(keyCount))
		if applyCount%appliesPerMaintain == 0 {
			f.maintainOnce()
		}
	}
	disk.maxBytes -= min(otherFileSize, disk.measureFreeBytes())

	var err error
	for range maxMaintainCount {
		f.clock.Advance(time.Minute)
		var hasMore bool
		if hasMore, err = f.Maintain(); err == nil && !hasMore {
			require.NoError(t, f.Apply(nextBatch))
			f.syncStore()
			return nil
		}
	}
	require.Error(t, err, "maintenance does not terminate")
	return fmt.Errorf("with %d live bytes on a disk of %d, maintenance still fails after %d calls: %w", f.GetHead().LiveBytes, disk.maxBytes, maxMaintainCount, err)
}

func TestStoreRecoversAfterMaintenanceFallsBehind(t *testing.T) {
	for _, appliesPerMaintain := range []int{1, 300, 10_000} {
		require.NoError(t, checkRecoveryAfterOverwrites(t, appliesPerMaintain, time.Nanosecond, 0), "%d batches for each call of Maintain", appliesPerMaintain)
	}
}

func TestStoreRecoversAfterHistoryThatCannotBeTrimmedYetFillsItsDisk(t *testing.T) {
	require.NoError(t, checkRecoveryAfterOverwrites(t, 1, time.Minute, 0))
}

func TestStoreRecoversAfterAnotherFileGrowsBySixSegments(t *testing.T) {
	var options store.Options
	configureDiskUse(&options)
	require.NoError(t, checkRecoveryAfterOverwrites(t, 1, time.Minute, 6*options.SegmentSize))
}

func TestStoreRecoversAfterAnotherFileTakesItsReserve(t *testing.T) {
	knownbug.ExpectFailure(t, "K1281", checkRecoveryAfterOverwrites(t, 1, time.Minute, math.MaxInt64), "maintenance still fails")
}

func TestStoreAcceptsExcessHistoryUntilItsDiskIsNearlyFull(t *testing.T) {
	for availableSize, expectedErr := range map[int64]error{800 << 20: nil, 100 << 20: syscall.ENOSPC} {
		f := newFixture(t, newModel(1), configureDiskUse, func(options *store.Options) {
			options.GetDiskSpace = func() (vfs.Space, error) { return vfs.Space{TotalSize: 64 << 30, AvailableSize: availableSize}, nil }
			options.Retention.MinAge = time.Minute
		})
		journal, value := batchtest.NewJournal(), f.model.drawBytes(10_000)
		var err error
		for applyCount := 0; applyCount < 300 && err == nil; applyCount++ {
			err = f.Apply(journal.BuildBatch(batchtest.Write{Key: "key", Value: value}))
		}
		require.ErrorIs(t, err, expectedErr, "%d bytes are available", availableSize)
	}
}

// The manual's sizing leaves 150 MiB. The fixture's small segments reduce the reserve by 32 MiB, so it has 32 MiB less.
func TestStoreWithTheDocumentedFreeSpaceRefusesNoBatch(t *testing.T) {
	f := newFixture(t, newModel(1), configureDiskUse, func(options *store.Options) {
		options.GetDiskSpace = func() (vfs.Space, error) { return vfs.Space{TotalSize: 4 << 30, AvailableSize: (150 - 32) << 20}, nil }
		options.Retention.MinAge = time.Minute
	})
	journal, value := batchtest.NewJournal(), f.model.drawBytes(10_000)
	var err error
	for applyCount := 0; applyCount < 300 && err == nil; applyCount++ {
		err = f.ApplySigned(journal.BuildBatch(batchtest.Write{Key: "key", Value: value}), nil)
	}
	knownbug.ExpectFailure(t, "K1452", err, "the disk is nearly full")
}

// K1371: the feed of a replica, or of a voter that catches up, calls ApplySigned.
func TestSignedBatchesRespectTheReserve(t *testing.T) {
	f := newFixture(t, newModel(1), configureDiskUse, func(options *store.Options) {
		options.GetDiskSpace = func() (vfs.Space, error) { return vfs.Space{TotalSize: 64 << 30, AvailableSize: 100 << 20}, nil }
		options.Retention.MinAge = time.Minute
	})
	journal, value := batchtest.NewJournal(), f.model.drawBytes(10_000)
	var nextBatch batch.Batch
	var err error
	for applyCount := 0; applyCount < 300 && err == nil; applyCount++ {
		nextBatch = journal.BuildBatch(batchtest.Write{Key: "key", Value: value})
		err = f.ApplySigned(nextBatch, nil)
	}
	require.ErrorIs(t, err, syscall.ENOSPC)
	require.ErrorIs(t, f.GetDiskError(), syscall.ENOSPC, "K1430")
	f.clock.Advance(2 * time.Minute)
	require.NoError(t, f.ApplySigned(nextBatch, nil))
	require.NoError(t, f.GetDiskError())
}

// K1373: the backfill frees no space, so a batch must not wait for it.
func TestApplyWithinTheReserveDoesNotRunTheBackfill(t *testing.T) {
	const keyCount = 30
	m := newModelOfVersion(batch.FormatVersion4)
	for i := range keyCount {
		m.appendPut(fmt.Sprint("key/", i), string(m.drawBytes(2000)))
	}
	m.appendUpgrade(batch.FormatVersion5)
	f := newFixture(t, m, func(options *store.Options) {
		options.GetDiskSpace = func() (vfs.Space, error) { return vfs.Space{TotalSize: 64 << 30, AvailableSize: 900 << 20}, nil }
	})
	f.applyAll()
	f.syncStore() // The next batch begins a segment.
	require.EqualValues(t, keyCount, f.GetHead().UnhashedValueCount)
	m.appendPut("later", "value")
	f.applyAll()
	require.EqualValues(t, keyCount, f.GetHead().UnhashedValueCount)
	f.maintainUntilIdle()
	require.Zero(t, f.GetHead().UnhashedValueCount)
}

func newNearlyFullFixture(t *testing.T) *fixture {
	return newFixture(t, newModel(1), configureDiskUse, func(options *store.Options) {
		options.GetDiskSpace = func() (vfs.Space, error) { return vfs.Space{TotalSize: 64 << 30, AvailableSize: 100 << 20}, nil }
		options.Retention = store.Retention{MinAge: time.Minute, MaxAge: 24 * time.Hour, MaxBytes: 4 * options.SegmentSize}
	})
}

// K1374
func TestPinYieldsBeforeABatchIsRefused(t *testing.T) {
	f, journal := newNearlyFullFixture(t), batchtest.NewJournal()
	value := f.model.drawBytes(10_000)
	require.NoError(t, f.Apply(journal.BuildBatch(batchtest.Write{Key: "key", Value: value})))
	export, err := f.ExportSnapshot(false)
	require.NoError(t, err)
	defer export.Close()
	for range 300 {
		f.clock.Advance(time.Minute)
		require.NoError(t, f.Apply(journal.BuildBatch(batchtest.Write{Key: "key", Value: value})))
	}
}

// K1374
func TestBatchIsNotRefusedWhileTheArchiveCanFreeTheReserve(t *testing.T) {
	for archiveSize, expectedErr := range map[int64]error{100 << 20: nil, 1 << 20: syscall.ENOSPC} {
		f, journal := newNearlyFullFixture(t), batchtest.NewJournal()
		f.SetArchiveSize(archiveSize)
		value := f.model.drawBytes(10_000)
		var err error
		for applyCount := 0; applyCount < 300 && err == nil; applyCount++ {
			err = f.Apply(journal.BuildBatch(batchtest.Write{Key: "key", Value: value}))
		}
		require.ErrorIs(t, err, expectedErr, "the archive has %d bytes", archiveSize)
	}
}
