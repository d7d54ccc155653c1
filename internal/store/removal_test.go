package store_test

import (
	"fmt"
	"os"
	"runtime/debug"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/model/batch/batchtest"
	"github.com/dosmark/tidemark/internal/platform/vfs"
	"github.com/dosmark/tidemark/internal/store"
)

func TestRemovedFilesAreUnmappedWithoutAGarbageCollection(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	directory := t.TempDir()
	f := newFixture(t, newModel(1), configureDiskUse, func(options *store.Options) { options.FS, options.Directory = vfs.OS{}, directory })
	journal, value := batchtest.NewJournal(), f.model.drawBytes(32<<10)
	for f.GetStats().CheckpointCount < 3 {
		require.NoError(t, f.Apply(journal.BuildBatch(batchtest.Write{Key: "key", Value: value})))
		f.maintainUntilIdle()
	}
	mappings, err := os.ReadFile("/proc/self/maps")
	require.NoError(t, err)
	for line := range strings.Lines(string(mappings)) {
		require.False(t, strings.Contains(line, directory) && strings.Contains(line, "(deleted)"), line)
	}
	require.NoError(t, f.Close())
}

// The disk has the documented size, with the checkpoint interval in place of the manual's 150 MiB.
func TestObsoleteFilesLeaveSpareSpaceOnASmallDisk(t *testing.T) {
	const keyCount, valueSize, checkpointInterval = 200, 10_000, 1280 << 10
	const diskSize = keyCount*valueSize*3/2 + checkpointInterval
	var f *fixture
	f = newFixture(t, newModel(1), configureDiskUse, func(options *store.Options) {
		options.SegmentSize, options.CheckpointInterval = checkpointInterval/16, checkpointInterval
		options.GetSpareDiskSize = func() int64 { return diskSize - f.GetStats().DiskBytes }
	})
	journal, value := batchtest.NewJournal(), f.model.drawBytes(valueSize)
	for range 10 * keyCount {
		require.NoError(t, f.Apply(journal.BuildBatch(batchtest.Write{Key: fmt.Sprint(f.model.random.IntN(keyCount)), Value: value})))
		f.maintainUntilIdle()
		require.Less(t, f.GetStats().DiskBytes, int64(diskSize))
	}
}
