package store_test

import (
	"bytes"
	"math"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"
	"pgregory.net/rapid"

	"github.com/dosmark/tidemark/internal/dev/faultfs"
	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/platform/vfs"
	"github.com/dosmark/tidemark/internal/store"
)

const markerValue = "the value to corrupt"

// newFixtureWithMarker returns a store that has markerValue on disk only.
func newFixtureWithMarker(t *testing.T, configure ...func(*store.Options)) *fixture {
	f := newFixture(t, newModel(1), configure...)
	for _, b := range []batch.Batch{f.model.appendPut("marker", markerValue), f.model.appendPut("other", "value")} {
		require.NoError(t, f.Apply(b))
		f.syncStore()
	}
	return f
}

func corruptMarker(f *fixture) (undo func()) {
	path := f.listFiles(".log")[0]
	data, err := vfs.ReadFile(f.disk, path)
	require.NoError(f.t, err)
	flipBit := func() { require.NoError(f.t, f.disk.FlipBit(path, 8*uint64(bytes.Index(data, []byte(markerValue))))) }
	flipBit()
	return flipBit
}

func TestCorruptValueBecomesMissingAndIsRepaired(t *testing.T) {
	f, peer := newFixtureWithMarker(t), newFixtureWithMarker(t)
	corruptMarker(f)
	_, err := f.Get([]byte("marker"), store.HeadCursor, nil)
	require.Equal(t, &store.MissingValueError{Key: []byte("marker"), Version: 2}, err)
	require.False(t, f.GetHead().IsComplete())
	require.Equal(t, int64(1), f.GetStats().CorruptValueCount)

	f.fillFrom(peer, 1)
	require.True(t, f.GetHead().IsComplete())
	f.model.verifyState(t, f.Reader, f.GetHead().Cursor)
}

func TestScrubFindsCorruptValueThatNobodyReads(t *testing.T) {
	f, peer := newFixtureWithMarker(t), newFixtureWithMarker(t)
	corruptMarker(f)
	f.ScrubValues(t.Context(), rate.Inf)
	require.Equal(t, int64(1), f.GetHead().MissingCount)
	f.fillFrom(peer, 1)
	require.True(t, f.GetHead().IsComplete())

	f.runRandomLoad(200)
	f.ScrubValues(t.Context(), rate.Inf)
	require.Equal(t, int64(1), f.GetStats().CorruptValueCount, "intact values must not be reported")
}

func TestCompactionDoesNotCopyCorruptValue(t *testing.T) {
	f := newFixtureWithMarker(t)
	corruptMarker(f)
	f.runRandomLoad(200)
	require.Equal(t, int64(1), f.GetHead().MissingCount)
}

// A fault that passes may hit every node at once, so no node may discard its copy.
func TestUnreadableValueIsKeptUntilReplaced(t *testing.T) {
	for name, isRestarted := range map[string]bool{"same process": false, "after a restart": true} {
		t.Run(name, func(t *testing.T) {
			f := newFixtureWithMarker(t)
			undoCorruption := corruptMarker(f)
			_, err := f.Get([]byte("marker"), store.HeadCursor, nil)
			require.ErrorIs(t, err, store.ErrValueMissing)
			f.runRandomLoad(200)
			require.Positive(t, f.GetStats().CheckpointCount)

			if undoCorruption(); isRestarted {
				f.syncStore()
				f.cutPower()
			}
			require.Equal(t, [][]byte{[]byte(markerValue)}, f.ReadValues([]store.ValueRef{{Key: []byte("marker"), Version: 2}}))
			require.True(t, f.GetHead().IsComplete())
			f.runRandomLoad(200)
			require.NotContains(t, f.disk.ListFiles(), "store/0000000001.log", "compaction resumes")
			f.verifyStore()
		})
	}
}

func TestCorruptBatchIsTrimmed(t *testing.T) {
	f := newFixtureWithMarker(t)
	corruptMarker(f)
	_, err := f.ReadBatches(0, math.MaxInt)
	require.Equal(t, &store.TrimmedError{TrimCursor: 2}, err)
	f.maintainUntilIdle()
	require.Equal(t, uint64(1), f.GetHead().TrimIndex)
	f.cutPower()
	require.Equal(t, uint64(2), f.GetHead().Index)
}

func TestUnreadableBatchIsTrimmed(t *testing.T) {
	for _, errno := range faultfs.ReadErrnos {
		f := newFixtureWithMarker(t)
		f.disk.SetUnreadable(f.listFiles(".log")[0], 0, errno)
		_, err := f.ReadBatches(0, math.MaxInt)
		require.Equal(t, &store.TrimmedError{TrimCursor: 2}, err)
	}
}

func TestTruncatedFileDoesNotCrashMappedRead(t *testing.T) {
	directory := t.TempDir()
	f := newFixtureWithMarker(t, func(options *store.Options) { options.FS, options.Directory = vfs.OS{}, directory })
	require.NoError(t, os.Truncate(filepath.Join(directory, "0000000001.log"), 0))
	_, err := f.Get([]byte("marker"), store.HeadCursor, nil)
	require.ErrorIs(t, err, store.ErrValueMissing)
	require.NoError(t, f.Close())

	f.reopenStore()
	require.Equal(t, f.model.getPosition(2), f.GetHead().Position)
	require.Equal(t, map[string]uint64{"other": 3}, f.verifyHeldValues())
	require.NoError(t, f.Close())
}

// Whichever file is damaged or lost, the store recovers a prefix, returns no
// wrong value, and becomes whole again with a peer's help.
func TestRecoveryFromDamagedFile(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m := newModel(rapid.Uint64().Draw(t, "seed"))
		f := newFixture(t, m)
		f.runRandomLoad(80)
		require.NoError(t, f.Close())
		path := rapid.SampledFrom(f.disk.ListFiles()).Draw(t, "path")
		switch rapid.SampledFrom([]string{"removal", "bit flip", "unreadable block"}).Draw(t, "damage") {
		case "removal":
			require.NoError(t, f.disk.Remove(path))
		case "bit flip":
			require.NoError(t, f.disk.FlipBit(path, m.random.Uint64()))
		default:
			f.disk.SetUnreadable(path, 0, rapid.SampledFrom(faultfs.ReadErrnos).Draw(t, "errno"))
		}

		f.reopenStore()
		f.verifyHeldValues()
		peer := newFixture(t, m)
		peer.applyAll()
		f.fillFrom(peer, math.MaxInt)
		f.applyAll()
		f.syncStore()
		f.cutPower()
		require.Equal(t, m.getLastIndex(), f.GetHead().Index)
		m.verifyState(t, f.Reader, f.GetHead().Cursor)
	})
}
