package segment

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/testing/knownbug"
)

// After an import, each edit reads its base from a cold segment. Loads that bypass the directory's permits compete with those reads for the device.
func TestScatteredColdReadsLoadOneSegmentAtATime(t *testing.T) {
	const segmentCount, readsPerSegment = 2 * heavyLoadCount, 4
	directory := openEmptyDirectory(t)
	directory.warmer.coldReadCount.Store(heavyColdReadRate)
	directory.WarmSegments(time.Second)
	var segments []*Segment
	for id := range uint32(segmentCount) {
		s := directory.NewSegment(Name{ID: 1 + id, Kind: KindValues})
		appendValue(s, "key", 2, []byte("value"))
		require.NoError(t, s.Flush())
		s.Evict()
		for range readsPerSegment {
			_, err := s.AppendRange(nil, 0, 5)
			require.NoError(t, err)
		}
		segments = append(segments, s)
	}
	directory.WarmSegments(time.Second)
	loadedCount := 0
	for _, s := range segments {
		if s.IsWarm() {
			loadedCount++
		}
	}
	var err error
	if loadedCount > 1 {
		err = fmt.Errorf("%d segments were loaded at once, after %d reads of each", loadedCount, readsPerSegment)
	}
	knownbug.ExpectFailure(t, "K874", err, "loaded at once")
}
