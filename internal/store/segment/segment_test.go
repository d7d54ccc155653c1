package segment

import (
	"bytes"
	"encoding/binary"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"github.com/dosmark/tidemark/internal/dev/faultfs"
	"github.com/dosmark/tidemark/internal/model/batch/batchtest"
	"github.com/dosmark/tidemark/internal/platform/vfs"
)

var valuesName = Name{ID: 1, Kind: KindValues}

func openEmptyDirectory(t *testing.T) *Directory {
	directory, _, err := OpenDirectory(faultfs.NewMemory(1), "store")
	require.NoError(t, err)
	return directory
}

func writeFile(t *testing.T, directory *Directory, body, footer []byte) {
	writer, err := directory.Create(valuesName)
	require.NoError(t, err)
	writer.Append(body)
	require.NoError(t, writer.Finish(footer))
}

func TestSegmentIsReadableInEveryState(t *testing.T) {
	directory := openEmptyDirectory(t)
	s, value := directory.NewSegment(valuesName), bytes.Repeat([]byte("abc"), maxWriteSize)
	appendValue(s, "first", 2, []byte("value"))
	offset := appendValue(s, "second", 3, value)
	for _, advance := range []func(){func() {}, func() { require.NoError(t, s.Flush()) }, s.Evict} {
		advance()
		actual, err := s.AppendRange([]byte("prefix "), offset+1, 4)
		require.NoError(t, err)
		require.Equal(t, "prefix bcab", string(actual))
	}
	entries, err := directory.ReadValueEntries(valuesName)
	require.NoError(t, err)
	require.Equal(t, ValueEntry{Key: []byte("second"), Version: 3, Offset: offset, Size: uint32(len(value))}, entries[1])
}

func TestSegmentIsWarmedOnlyIfReadOften(t *testing.T) {
	directory := openEmptyDirectory(t)
	newColdSegment := func(id uint32) *Segment {
		s := directory.NewSegment(Name{ID: id, Kind: KindValues})
		appendValue(s, "key", 2, []byte("value"))
		require.NoError(t, s.Flush())
		s.Evict()
		return s
	}
	readValue := func(s *Segment, count int) {
		for range count {
			_, err := s.AppendRange(nil, 0, 5)
			require.NoError(t, err)
		}
	}
	first, second := newColdSegment(1), newColdSegment(2)
	readValue(first, warmThreshold/singleReadCost-1)
	require.False(t, directory.WarmSegments(time.Second))
	readValue(first, heavyColdReadRate)
	require.True(t, directory.WarmSegments(2*time.Second))
	require.True(t, first.IsWarm())

	readValue(second, warmThreshold/heavyReadCost)
	require.True(t, directory.WarmSegments(2*time.Second), "under heavy cold reads, a few are enough")

	directory.warmer.coldReadCount.Store(lightColdReadRate)
	directory.WarmSegments(3 * time.Second)
	require.True(t, directory.warmer.isHeavy.Load(), "cold reads that the loading has slowed are still heavy")
	directory.WarmSegments(4 * time.Second)
	require.False(t, directory.warmer.isHeavy.Load())
}

func TestFilesThatExceedTheCacheAreCachedByPage(t *testing.T) {
	directory, _, err := OpenDirectory(vfs.OS{}, t.TempDir())
	require.NoError(t, err)
	s, value := directory.NewSegment(Name{ID: 1, Kind: KindValues}), bytes.Repeat([]byte("value"), 1000)
	var offset uint32
	for range 100 {
		offset = appendValue(s, "key", 2, value)
	}
	require.NoError(t, s.Flush())
	s.Evict()
	directory.SetExceedsCache(true)
	PrefetchRanges([]Range{{s, offset, uint32(len(value))}})
	require.Eventually(t, func() bool { return s.isRangeCached(int(offset), len(value)) }, time.Minute, time.Millisecond)
	for range 2 * warmThreshold / singleReadCost {
		actual, err := s.AppendRange(nil, 0, uint32(len(value)))
		require.NoError(t, err)
		require.Equal(t, value, actual)
	}
	require.False(t, directory.WarmSegments(time.Second))

	directory.SetExceedsCache(false)
	s.addReadCost(warmThreshold)
	require.True(t, directory.WarmSegments(2*time.Second))
	directory.SetExceedsCache(true)
	require.False(t, s.IsWarm(), "a loaded segment may have been evicted")
}

func TestOpenDirectoryRemovesOnlyUnfinishedFiles(t *testing.T) {
	directory := openEmptyDirectory(t)
	writeFile(t, directory, nil, nil)
	_, err := directory.Create(Name{ID: 2, Kind: KindLog})
	require.NoError(t, err)
	require.NoError(t, vfs.ReplaceFile(directory.fs, "store/notes.tmp", nil))

	_, names, err := OpenDirectory(directory.fs, "store")
	require.NoError(t, err)
	require.Equal(t, []Name{valuesName}, names)
	entries, err := directory.fs.ListDirectory("store")
	require.NoError(t, err)
	require.Equal(t, []string{"0000000001.values", "notes.tmp"}, entries)
}

func TestNewerFormatVersionIsNotCorruption(t *testing.T) {
	directory, data := openEmptyDirectory(t), make([]byte, vfs.BlockSize)
	trailer := data[len(data)-trailerSize:]
	binary.LittleEndian.PutUint32(trailer[12:], formatVersion+1)
	binary.LittleEndian.PutUint64(trailer[16:], xxh3.Hash(trailer[:16]))
	require.NoError(t, vfs.ReplaceFile(directory.fs, directory.getPath(valuesName), data))
	_, err := directory.readTrailer(valuesName)
	require.ErrorContains(t, err, "format version 2")
	require.NotErrorIs(t, err, ErrCorrupt)
}

// FuzzFile writes a file with any footer and overwrites its end with any bytes.
func FuzzFile(f *testing.F) {
	var group ValueGroup
	group.AddValue([]byte("key"), 2, []byte("value"))
	f.Add(group.body, group.footer, []byte{})
	f.Add([]byte{}, []byte{}, bytes.Repeat([]byte{0xff}, trailerSize))
	f.Fuzz(func(t *testing.T, body, footer, damage []byte) {
		directory := openEmptyDirectory(t)
		writeFile(t, directory, body, footer)
		data, err := vfs.ReadFile(directory.fs, directory.getPath(valuesName))
		require.NoError(t, err)
		copy(data[max(0, len(data)-len(damage)):], damage)
		require.NoError(t, vfs.ReplaceFile(directory.fs, directory.getPath(valuesName), data))

		entries, err := directory.ReadValueEntries(valuesName)
		if err != nil {
			require.ErrorIs(t, err, ErrCorrupt)
		}
		for _, entry := range entries {
			require.LessOrEqual(t, int(entry.Offset)+int(entry.Size), len(body))
		}
	})
}

func appendValue(s *Segment, key string, version uint64, value []byte) (offset uint32) {
	var group ValueGroup
	group.AddValue([]byte(key), version, value)
	return s.AppendValues(&group)
}

func TestSegmentThatIsReadOftenBeforeItsFlushStaysCached(t *testing.T) {
	for _, exceedsCache := range []bool{false, true} {
		directory, _, err := OpenDirectory(vfs.OS{}, t.TempDir())
		require.NoError(t, err)
		directory.SetExceedsCache(exceedsCache)
		s, value := directory.NewSegment(valuesName), bytes.Repeat([]byte("value"), 1000)
		appendValue(s, "key", 2, value)
		for range warmThreshold / singleReadCost {
			_, err := s.AppendRange(nil, 0, 5)
			require.NoError(t, err)
		}
		require.False(t, directory.WarmSegments(time.Second))
		require.NoError(t, s.Flush())
		s.Evict()
		require.True(t, s.isRangeCached(0, len(value)))
		require.False(t, directory.WarmSegments(2*time.Second), "the file needs no load")
		require.Empty(t, directory.warmer.queue)
		var visited []byte
		s.VisitRange(5, 10, func(data []byte) { visited = bytes.Clone(data) })
		require.Equal(t, value[5:15], visited)
		stored, err := s.ReadFromDevice(0, uint32(len(value)), new(Buffer))
		require.NoError(t, err)
		require.Equal(t, value, stored)
	}
}

func TestLogOfEditsStaysCached(t *testing.T) {
	directory, _, err := OpenDirectory(vfs.OS{}, t.TempDir())
	require.NoError(t, err)
	for index, hasDeltas := range []bool{false, true} {
		s, journal := directory.NewSegment(Name{ID: uint32(1 + index), Kind: KindLog}), batchtest.NewJournal()
		write := batchtest.Write{Key: "key", Value: make([]byte, 256<<10)}
		for s.GetSize() < warmThreshold/2 {
			s.AppendBatch(journal.BuildBatch(write))
			if hasDeltas {
				write.Base = journal.Records["key"]
			}
		}
		require.NoError(t, s.Flush())
		require.Equal(t, hasDeltas, s.IsWarm())
	}
}

func TestValuesFromAWarmSegmentStayCached(t *testing.T) {
	directory, _, err := OpenDirectory(vfs.OS{}, t.TempDir())
	require.NoError(t, err)
	for index, isFromWarmSegment := range []bool{false, true} {
		s, group := directory.NewSegment(Name{ID: uint32(1 + index), Kind: KindValues}), ValueGroup{IsFromWarmSegment: isFromWarmSegment}
		group.AddValue([]byte("key"), 2, make([]byte, warmThreshold/2))
		s.AppendValues(&group)
		require.NoError(t, s.Flush())
		require.Equal(t, isFromWarmSegment, s.IsWarm())
	}
}
