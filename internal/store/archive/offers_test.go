package archive

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/testing/knownbug"
)

func TestArchiveThatMaxBytesLimitsDoesNotHaveAllOffers(t *testing.T) {
	for maxBytes, hasAllOffers := range map[int64]bool{-1: false, 40 << 10: false, DefaultMaxBytes: true} {
		f := newFixture(t, 1, Options{MaxBytes: maxBytes})
		peer, _ := f.writeFilesInGap(12)
		peer.archive.options.MaxBytes = DefaultMaxBytes
		require.NoError(t, f.copyFiles(peer.archive))
		require.Equal(t, hasAllOffers, f.archive.GetStats().HasAllOffers, "MaxBytes %d", maxBytes)
	}
}

func TestRestartedArchiveDoesNotHaveAllOffersBeforeAListing(t *testing.T) {
	f := newFixture(t, 1, Options{MinFreeBytes: 1})
	f.space.AvailableSize = 40 << 10
	peer, _ := f.writeFilesInGap(12)
	require.NoError(t, f.copyFiles(peer.archive))
	require.NoError(t, f.runArchive())
	f.restartNode()
	require.NoError(t, f.runArchive())
	stats := f.archive.GetStats()
	require.False(t, stats.HasAllOffers || stats.HasPendingCopy)
	require.True(t, stats.AwaitsFirstListing)

	require.NoError(t, f.copyFiles(unreachableSource{}))
	require.False(t, f.archive.GetStats().HasAllOffers)
	require.NoError(t, f.copyFiles(peer.archive))
	stats = f.archive.GetStats()
	require.False(t, stats.HasAllOffers || stats.AwaitsFirstListing)
	require.True(t, stats.HasUnfitOffer)

	f.space.AvailableSize = 1 << 40
	require.NoError(t, f.runArchive())
	require.NoError(t, f.copyFiles(peer.archive))
	require.True(t, f.archive.GetStats().HasAllOffers)
}

func TestArchiveWithAShorterMaxAgeDoesNotHaveAllOffers(t *testing.T) {
	f := newFixture(t, 1, Options{})
	peer, _ := f.writeFilesInGap(3)
	f.archive.options.MaxAge = time.Second
	f.sealBatch()
	require.NoError(t, f.runArchive())
	require.NoError(t, f.copyFiles(peer.archive))
	require.Less(t, len(f.archive.files), len(peer.archive.files))
	var err error
	if f.archive.GetStats().HasAllOffers {
		err = errors.New("HasAllOffers ignores the files that only this MaxAge excludes")
	}
	knownbug.ExpectFailure(t, "K816", err, "HasAllOffers ignores")
}
