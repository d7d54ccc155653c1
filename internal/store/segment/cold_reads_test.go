package segment

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/dev/faultfs"
	"github.com/dosmark/tidemark/internal/model/batch/batchtest"
	"github.com/dosmark/tidemark/internal/platform/vfs"
)

func createColdSegment(t *testing.T, directory *Directory, id uint32) *Segment {
	s := directory.NewSegment(Name{ID: id, Kind: KindValues})
	appendValue(s, "key", 2, []byte("value"))
	require.NoError(t, s.Flush())
	s.Evict()
	return s
}

func readFirstValue(t *testing.T, s *Segment, readCount int) {
	for range readCount {
		value, err := s.AppendRange(nil, 0, 5)
		require.NoError(t, err)
		require.Equal(t, "value", string(value))
	}
}

// After an import, each edit reads its base from a cold segment. Loads that bypass the directory's permits compete with those reads for the device.
func TestScatteredColdReadsLoadOneSegmentAtATime(t *testing.T) {
	for editCount, expectedCount := range map[int]int{0: heavyLoadCount, minEditRate: 1} {
		directory, journal := openEmptyDirectory(t), batchtest.NewJournal()
		log, write := directory.NewSegment(Name{ID: 100, Kind: KindLog}), batchtest.Write{Key: "key", Value: make([]byte, 8<<10)}
		journal.BuildBatch(write)
		for range editCount {
			write.Base = journal.Records["key"]
			log.AppendBatch(journal.BuildBatch(write))
		}
		var segments []*Segment
		for id := range uint32(2 * heavyLoadCount) {
			segments = append(segments, createColdSegment(t, directory, 1+id))
			readFirstValue(t, segments[id], warmThreshold/singleReadCost)
		}
		directory.WarmSegments(time.Second)
		loadedCount := 0
		for _, s := range segments {
			if s.IsWarm() {
				loadedCount++
			}
		}
		require.Equal(t, expectedCount, loadedCount, "beside %d edits per second", editCount)
	}
}

func TestEditsEndTheLoadsAfterFewReads(t *testing.T) {
	directory := openEmptyDirectory(t)
	directory.warmer.isHeavy.Store(true)
	directory.warmer.coldReadCount.Store(heavyColdReadRate)
	directory.warmer.editCount.Store(minEditRate)
	directory.WarmSegments(time.Second)
	readFirstValue(t, createColdSegment(t, directory, 1), warmThreshold/heavyReadCost)
	require.False(t, directory.WarmSegments(time.Second), "a segment was loaded")
}

// countingFS counts the calls of OpenFile, and the files that are open.
type countingFS struct {
	vfs.FS
	callCount, openCount atomic.Int64
}

type countedFile struct {
	vfs.File
	fs *countingFS
}

func (fs *countingFS) OpenFile(path string, mode vfs.Mode) (vfs.File, error) {
	file, err := fs.FS.OpenFile(path, mode)
	if err != nil {
		return nil, err
	}
	fs.callCount.Add(1)
	fs.openCount.Add(1)
	return countedFile{file, fs}, nil
}

func (f countedFile) Close() error {
	f.fs.openCount.Add(-1)
	return f.File.Close()
}

func TestColdReadsShareOneDescriptorUntilTheRemoval(t *testing.T) {
	fs := &countingFS{FS: faultfs.NewMemory(1)}
	directory, _, err := OpenDirectory(fs, "store")
	require.NoError(t, err)
	s, other := createColdSegment(t, directory, 1), createColdSegment(t, directory, 2)
	fs.callCount.Store(0)
	readFirstValue(t, s, 10)
	require.EqualValues(t, 1, fs.callCount.Load())
	require.NoError(t, s.Remove())
	require.Zero(t, fs.openCount.Load())

	openFileCount.Add(2 * maxOpenFileCount)
	defer openFileCount.Add(-2 * maxOpenFileCount)
	readFirstValue(t, other, 10)
	require.Zero(t, fs.openCount.Load(), "beyond maxOpenFileCount, a read closes its descriptor")
}
