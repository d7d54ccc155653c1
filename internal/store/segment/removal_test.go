package segment

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/platform/vfs"
)

func TestReadOfARemovedSegmentFails(t *testing.T) {
	directory, _, err := OpenDirectory(vfs.OS{}, t.TempDir())
	require.NoError(t, err)
	writeFile(t, directory, []byte("value"), nil)
	s, err := directory.OpenSegment(valuesName)
	require.NoError(t, err)
	s.isLoaded.Store(true)
	require.NoError(t, s.Remove())

	_, err = s.AppendRange(nil, 0, 5)
	require.ErrorIs(t, err, ErrCorrupt)
	PrefetchRanges([]Range{{Segment: s, Size: 5}})
}
