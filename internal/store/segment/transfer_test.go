package segment

import (
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

// writeRecorder records the size of each write by its offset.
type writeRecorder map[int64]int

func (r writeRecorder) WriteAt(data []byte, offset int64) (int, error) {
	r[offset] = len(data)
	return len(data), nil
}

func TestWritesGrowWithTheBacklog(t *testing.T) {
	directory := openEmptyDirectory(t)
	for segmentCount, size := range map[int]int{0: minWriteSize, 1: minWriteSize, 2: 2 * minWriteSize, 4: maxWriteSize, 1000: maxWriteSize} {
		directory.SetBacklog(segmentCount)
		writes := writeRecorder{}
		require.NoError(t, directory.writeBulk(writes, make([]byte, size+100), 7))
		require.Equal(t, writeRecorder{7: size, int64(7 + size): 100}, writes, "backlog of %d", segmentCount)
		directory.SetBacklog(0)
		directory.SetSiblingBacklog(segmentCount)
		require.EqualValues(t, size, min(directory.getQueueSize(), maxWriteSize), "sibling's backlog of %d", segmentCount)
		directory.SetSiblingBacklog(0)
	}
}

// blockedFile counts its writes, which wait until released is closed.
type blockedFile struct {
	released   chan struct{}
	writeCount atomic.Int64
}

func (f *blockedFile) WriteAt(data []byte, _ int64) (int, error) {
	f.writeCount.Add(1)
	<-f.released
	return len(data), nil
}

func TestWritesInFlightGrowWithTheJournalRate(t *testing.T) {
	const smallPeakRate, editsPeakRate = 20_000 * 1200, 20_000 * 5700
	for rate, expectedCount := range map[int64]int{-1 << 40: 1, 0: 1, smallPeakRate: 1, editsPeakRate: maxQueueDepth, 1 << 40: maxQueueDepth} {
		synctest.Test(t, func(t *testing.T) {
			directory, file := openEmptyDirectory(t), &blockedFile{released: make(chan struct{})}
			defer close(file.released)
			directory.SetJournalRate(rate)
			for range 2 * maxQueueDepth {
				go func() { _ = directory.writeBulk(file, make([]byte, 1), 0) }()
			}
			synctest.Wait()
			require.EqualValues(t, expectedCount, file.writeCount.Load(), "at %d bytes per second", rate)
		})
	}
}
