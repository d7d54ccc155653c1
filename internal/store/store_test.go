package store_test

import (
	"fmt"
	"math"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/dev/faultfs"
	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/batch/batchtest"
	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/store"
)

func TestApplyRejectsBatchAndChangesNothing(t *testing.T) {
	f := newLoadedFixture(t)
	head := f.GetHead()
	otherHash, otherDigest := head.Position, head.Position
	otherHash.Hash[0]++
	otherDigest.Digest++
	for expected, b := range map[error]batch.Batch{
		store.ErrClusterMismatch: batch.BuildControl(batch.ClusterID{1}, head.Position, head.Epoch, nil),
		batch.ErrChainMismatch:   batch.BuildControl(head.ClusterID, otherHash, head.Epoch, nil),
		store.ErrDigestMismatch:  batch.BuildControl(head.ClusterID, otherDigest, head.Epoch, nil),
	} {
		require.ErrorIs(t, f.Apply(b), expected)
		require.Same(t, head, f.GetHead())
	}
	f.runRandomLoad(10)
	f.verifyStore()
}

func TestApplyDetectsDivergedKey(t *testing.T) {
	m := newModel(1)
	f := newFixture(t, m)
	require.NoError(t, f.Apply(m.appendPut("key", "value")))
	delete(m.journal.Records, "key") // The writer's state now lacks the key.
	require.ErrorIs(t, f.Apply(m.appendPut("key", "next")), store.ErrDigestMismatch)
	record, err := f.Get([]byte("key"), store.HeadCursor, nil)
	require.NoError(t, err)
	require.Equal(t, "value", string(record.Value))
}

func TestApplySignalsChangeWithoutDiskAccess(t *testing.T) {
	f := newFixture(t, newModel(1))
	hasUsedDisk, changed := failOperations(f.disk, 0, math.MaxInt), f.GetChangeChannel()
	f.model.appendRandomBatches(50)
	f.applyAll()
	require.False(t, hasUsedDisk())
	select {
	case <-changed:
	default:
		require.Fail(t, "the change channel is still open")
	}
}

func TestReadsOutsideHistoryFail(t *testing.T) {
	f := newLoadedFixture(t)
	head, key := f.GetHead(), []byte("key/0")
	trimmed := &store.TrimmedError{TrimCursor: head.TrimCursor}
	for name, read := range map[string]func(cursor uint64) (any, error){
		"Get":       func(cursor uint64) (any, error) { return f.Get(key, cursor, nil) },
		"Count":     func(cursor uint64) (any, error) { return f.Count(allKeys, cursor) },
		"FindIndex": func(cursor uint64) (any, error) { return f.FindIndex(cursor) },
		"Scan": func(cursor uint64) (any, error) {
			return scanRecords(f.Reader, allKeys, store.ScanOptions{Cursor: cursor})
		},
	} {
		_, err := read(head.TrimCursor - 1)
		require.Equal(t, trimmed, err, name)
		_, err = read(head.Cursor + 1)
		require.ErrorIs(t, err, store.ErrFutureCursor, name)
	}
	_, err := f.ReadBatches(head.TrimIndex-1, 1)
	require.Equal(t, trimmed, err)
	_, err = f.GetPosition(head.TrimIndex - 1)
	require.Equal(t, trimmed, err)
	_, err = f.GetPosition(head.Index + 1)
	require.ErrorIs(t, err, store.ErrFutureCursor)
}

func TestScanOvertakenByTrimFails(t *testing.T) {
	f := newLoadedFixture(t)
	err := f.Scan(allKeys, store.ScanOptions{}, func(kv.Record) bool {
		f.runRandomLoad(3)
		return true
	})
	require.ErrorIs(t, err, store.ErrTrimmed)
}

func TestRetentionLimits(t *testing.T) {
	value := strings.Repeat("v", 10_000)
	for name, test := range map[string]struct {
		retention     store.Retention
		expectedCount uint64
	}{
		"age":         {store.Retention{MinAge: time.Second, MaxAge: 5 * time.Second}, 5},
		"bytes":       {store.Retention{MinAge: time.Second, MaxBytes: 45_000}, 4},
		"changes":     {store.Retention{MinAge: time.Second, MaxChanges: 6}, 3},
		"minimum age": {store.Retention{MinAge: 8 * time.Second, MaxChanges: 1}, 8},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, newModel(1), func(options *store.Options) { options.Retention = test.retention })
			for range 20 {
				f.clock.Advance(time.Second)
				require.NoError(t, f.Apply(f.model.appendPut("key", value)))
			}
			f.maintainUntilIdle()
			require.Equal(t, test.expectedCount, f.GetHead().Index-f.GetHead().TrimIndex)
			f.verifyStore()
		})
	}
}

func TestCompactKeepsChangeAtCompactCursor(t *testing.T) {
	f := newFixture(t, newModel(1))
	for range 8 {
		f.model.appendPut("key", "value")
	}
	f.model.appendCompact(6)
	f.applyAll()
	require.Equal(t, uint64(6), f.GetHead().CompactCursor)
	require.Equal(t, uint64(1), f.GetHead().TrimCursor)
	f.maintainUntilIdle()
	require.Equal(t, uint64(5), f.GetHead().TrimCursor)
}

func TestDiskUseLevelsOff(t *testing.T) {
	const keyCount, valueSize, segmentSize = 2000, 2000, 64 << 10
	// The longer interval is that of a saturated disk: many segments arrive during each call of Maintain.
	for _, writesPerCall := range []int{1, 400} {
		f := newFixture(t, newModel(1), func(options *store.Options) { options.SegmentSize = segmentSize })
		limit := int64(keyCount*valueSize*3/2 + 4*segmentSize + 3*writesPerCall*valueSize)
		for i := range 10 * keyCount {
			write := batchtest.Write{Key: fmt.Sprint("key/", f.model.random.IntN(keyCount)), Value: make([]byte, valueSize)}
			require.NoError(t, f.Apply(f.model.journal.BuildBatch(write)))
			if i%writesPerCall == 0 {
				f.maintainOnce()
				require.LessOrEqual(t, f.GetStats().DiskBytes, limit)
			}
		}
		f.maintainUntilIdle()
		f.syncStore()
		require.Len(t, f.disk.ListFiles(), f.GetStats().SegmentCount+1, "one checkpoint, and no file that the store forgot")
	}
}

func TestReplayOfSmallChangesIsBounded(t *testing.T) {
	const keyCount = 20_000
	f := newFixture(t, newModel(1))
	for first := 0; first < keyCount; first += 20 {
		for i := range 20 {
			f.model.journal.AppendTransaction(batch.Entry{}, batchtest.Write{Key: fmt.Sprint(first + i), Value: []byte("v")})
		}
		require.NoError(t, f.Apply(f.model.journal.Seal(nil)))
		f.maintainUntilIdle()
	}
	f.syncStore()
	f.cutPower()
	require.LessOrEqual(t, f.GetHead().Cursor-f.GetHead().TrimCursor, uint64(keyCount/4))
}

func TestSmallSegmentsAreMerged(t *testing.T) {
	f := newFixture(t, newModel(1), func(options *store.Options) { options.SegmentSize = 64 << 10 })
	for i := range 1000 {
		require.NoError(t, f.Apply(f.model.journal.BuildBatch(batchtest.Write{Key: fmt.Sprint(i), Value: []byte("value")})))
		f.syncStore()
		f.maintainUntilIdle()
	}
	require.Less(t, len(f.disk.ListFiles()), 100)
}

// The segment at the trim point holds no referenced value here, but it does hold retained batches.
func TestCheckpointKeepsSegmentOfRetainedBatches(t *testing.T) {
	f := newFixture(t, newModel(1))
	for range 500 {
		require.NoError(t, f.Apply(f.model.appendBatch()))
		f.maintainUntilIdle()
		f.verifyStore()
	}
	require.Positive(t, f.GetStats().CheckpointCount)
}

func TestChangesAreFlushedWithoutSync(t *testing.T) {
	f := newFixture(t, newModel(1))
	require.NoError(t, f.Apply(f.model.appendBatch()))
	f.clock.Advance(time.Minute)
	f.maintainUntilIdle()
	require.Empty(t, f.disk.ListFiles(), "a heartbeat is not worth a file")

	require.NoError(t, f.Apply(f.model.appendPut("key", "value")))
	f.clock.Advance(time.Minute)
	f.maintainUntilIdle()
	f.reopenStore()
	require.Equal(t, uint64(2), f.GetHead().Index)
}

func TestFullDiskBoundsBacklogAndHeals(t *testing.T) {
	f := newFixture(t, newModel(1), func(options *store.Options) { options.SegmentSize = 1 })
	f.model.appendRandomBatches(60)
	f.disk.SetFull(true)
	var err error
	for err == nil {
		err = f.Apply(f.model.batches[f.GetHead().Index])
	}
	require.ErrorIs(t, err, syscall.ENOSPC)
	_, err = f.Sync()
	require.ErrorIs(t, err, syscall.ENOSPC)
	f.verifyStore()

	f.disk.Heal()
	f.applyAll()
	syncedIndex := f.syncStore()
	f.cutPower()
	require.Equal(t, syncedIndex, f.GetHead().Index)
	f.verifyStore()
}

func TestBacklogFollowsItsOption(t *testing.T) {
	const maxBacklogLength = 4
	f := newFixture(t, newModel(1), func(options *store.Options) { options.SegmentSize, options.MaxBacklogLength = 1, maxBacklogLength })
	f.disk.SetFull(true)
	for range maxBacklogLength + 1 {
		require.NoError(t, f.Apply(f.model.appendPut("key", "value")))
	}
	require.ErrorIs(t, f.Apply(f.model.appendPut("key", "value")), syscall.ENOSPC)
}

func TestSegmentIsRewrittenAfterFailedSync(t *testing.T) {
	for _, outcome := range []faultfs.Outcome{faultfs.OutcomeVanish, faultfs.OutcomeTear, faultfs.OutcomeVolatile} {
		f := newLoadedFixture(t)
		require.NoError(t, f.Apply(f.model.appendPut("key/0", "value")))
		f.disk.FailNextSync(outcome, nil)
		_, err := f.Sync()
		require.ErrorIs(t, err, syscall.EIO)

		syncedIndex := f.syncStore()
		f.cutPower()
		require.Equal(t, syncedIndex, f.GetHead().Index)
		f.verifyStore()
	}
}

func TestClosedStoreRefusesWork(t *testing.T) {
	f := newLoadedFixture(t)
	require.NoError(t, f.Close())
	require.ErrorIs(t, f.Apply(f.model.appendBatch()), store.ErrClosed)
	require.ErrorIs(t, f.FillValues(nil), store.ErrClosed)
	f.cutPower()
	require.Equal(t, f.model.getLastIndex()-1, f.GetHead().Index)
}
