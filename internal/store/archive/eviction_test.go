package archive

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/testing/knownbug"
)

// The space swings as it does between two checkpoints of a busy store.
func TestFileThatWasJustRemovedForSpaceIsNotCopiedAgain(t *testing.T) {
	f := newFixture(t, 1, Options{MinFreeBytes: 1})
	peer, _ := f.writeFilesInGap(12)
	require.NoError(t, f.copyFiles(peer.archive))
	fullSize := f.archive.computeSize()
	for _, availableSize := range []int64{fullSize * 3 / 4, fullSize * 5 / 4} {
		f.space.AvailableSize = availableSize
		require.NoError(t, f.runArchive())
	}
	require.Less(t, f.archive.computeSize(), fullSize)
	knownbug.ExpectFailure(t, "K761", f.copyFiles(forbidReads(peer)), "unexpected call of ReadFile")
}
