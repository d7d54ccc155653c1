package archive

import (
	"testing"

	"github.com/stretchr/testify/require"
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
	require.NoError(t, f.copyFiles(forbidReads(peer)))
	stats := f.archive.GetStats()
	require.True(t, stats.LacksSpace && stats.HasUnfitOffer)
	require.NotZero(t, stats.EvictedCursorCount)
	require.False(t, stats.HasPendingCopy)

	f.advanceTime(recopyDelay)
	f.sealBatch()
	require.NoError(t, f.runArchive())
	require.NoError(t, f.copyFiles(peer.archive))
	f.checkChangesAfter(1)
}

func TestRemovedFilesAreCopiedAgainAtOnceAfterTheVolumeIsEnlarged(t *testing.T) {
	f := newFixture(t, 1, Options{MinFreeBytes: 1})
	peer, cursors := f.writeFilesInGap(12)
	require.NoError(t, f.copyFiles(peer.archive))
	f.space.AvailableSize = 0
	require.NoError(t, f.runArchive())
	require.NoError(t, f.copyFiles(forbidReads(peer)))
	require.True(t, f.archive.GetStats().HasUnfitOffer)

	f.space.AvailableSize = 1 << 40
	require.NoError(t, f.runArchive())
	require.NoError(t, f.copyFiles(peer.archive))
	f.checkChangesAfter(1)
	require.Empty(t, f.archive.GetStats().ListWarnings())
	require.EqualValues(t, len(cursors), f.archive.GetStats().EvictedCursorCount)
}
