package archive

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/model/batch/batchtest"
	"github.com/dosmark/tidemark/internal/model/coverage"
)

func (f *fixture) getCoverage() *coverage.Summary { return new(f.archive.GetStats().Coverage) }

func (f *fixture) coversArchive(running *fixture) bool {
	return running.getCoverage().IsCoveredBy([]*coverage.Summary{f.getCoverage()}, []*coverage.Summary{f.getCoverage()}, false)
}

func (f *fixture) coversLastReport(report *coverage.Summary) bool {
	return report.IsCoveredBy([]*coverage.Summary{f.getCoverage()}, []*coverage.Summary{f.getCoverage()}, true)
}

func TestArchiveWithADamagedFileCoversNoStoppedVoter(t *testing.T) {
	f := newFixture(t, 1, Options{})
	stopped, _ := f.writeFilesInGap(3)
	require.NoError(t, f.copyFiles(stopped.archive))
	require.True(t, f.coversLastReport(stopped.getCoverage()))
	partial := f.newEmptyPeer()
	require.NoError(t, partial.copyFiles(f.newEmptyPeer().archive))
	f.archive.files[1].isDamaged.Store(true)
	require.NoError(t, f.copyFiles(partial.archive, unreachableSource{}))
	require.False(t, f.coversLastReport(stopped.getCoverage()))
	require.False(t, f.coversArchive(stopped))
}

func TestDamagedFileCoversAnotherOnlyAfterTheirMerge(t *testing.T) {
	f := newFixture(t, 1, Options{})
	other, _ := f.writeFilesInGap(3)
	require.NoError(t, f.copyFiles(other.archive))
	for _, voter := range []*fixture{f, other} {
		require.NoError(t, voter.fs.FlipBit(archiveDirectory+"/"+voter.archive.files[1].name.String(), 0))
		require.Equal(t, 1, voter.archive.VerifyFiles(t.Context()))
	}
	require.NoError(t, f.copyFiles(unreachableSource{}))
	require.False(t, f.coversArchive(other))
	require.NoError(t, f.copyFiles(other.archive))
	require.True(t, f.coversArchive(other))
	require.True(t, f.coversLastReport(other.getCoverage()))
}

func TestLastReportOfAnEmptyArchiveRequiresItsLaterChanges(t *testing.T) {
	for maxBytes, isCovered := range map[int64]bool{-1: false, 40 << 10: false, DefaultMaxBytes: true} {
		f := newFixture(t, 1, Options{MaxBytes: maxBytes})
		stopped := f.newPeer()
		require.NoError(t, stopped.runArchive())
		report := stopped.getCoverage()
		stopped, _ = f.writeFilesInGap(12)
		require.NoError(t, f.copyFiles(stopped.archive))
		require.Equal(t, isCovered, f.coversLastReport(report), "MaxBytes %d", maxBytes)
	}
}

func TestLastReportRequiresTheChangesThatItsVoterMayHaveCopiedSince(t *testing.T) {
	f := newFixture(t, 1, Options{})
	f.writeFilesInGap(3)
	joiner := f.newEmptyPeer()
	require.True(t, f.coversArchive(joiner))
	require.False(t, f.coversLastReport(joiner.getCoverage()))
}

func TestNewArchiveCoversAStoppedVoterWithTheSameGap(t *testing.T) {
	f := newFixture(t, 1, Options{})
	stopped, _ := f.writeFilesInGap(3)
	require.NoError(t, errors.Join(stopped.archive.removeFile(stopped.archive.files[1]), stopped.runArchive()))
	require.NoError(t, errors.Join(f.copyFiles(stopped.archive), stopped.copyFiles(f.archive)))
	joiner := f.newEmptyPeer()
	require.NoError(t, joiner.copyFiles(f.archive, unreachableSource{}))
	require.True(t, joiner.coversLastReport(stopped.getCoverage()))
	remaining := []*coverage.Summary{joiner.getCoverage()}
	require.True(t, coverage.Unknown.IsCoveredBy(remaining, append(remaining, f.getCoverage()), true), "a leaving voter has confirmed the gap")
}

func TestChangesAreNotAbsentWhileALaggingVoterMayArchiveThem(t *testing.T) {
	f := newFixture(t, 1, Options{})
	f.put("key", "value")
	lagging := f.newPeer()
	f.writeGap(3)
	require.NoError(t, f.copyFiles(lagging.archive))
	require.False(t, f.coversLastReport(lagging.getCoverage()))
}

func TestArchiveThatMaxBytesLimitsCoversNoLargerOne(t *testing.T) {
	for maxBytes, isCovered := range map[int64]bool{-1: false, 40 << 10: false, 100 << 10: false, DefaultMaxBytes: true} {
		f := newFixture(t, 1, Options{MaxBytes: maxBytes})
		peer, _ := f.writeFilesInGap(12)
		require.NoError(t, f.copyFiles(peer.archive))
		require.Equal(t, isCovered, f.coversArchive(peer), "MaxBytes %d", maxBytes)
		require.Equal(t, maxBytes > 0 && !isCovered, f.archive.GetStats().IsLimitedByMaxBytes, "MaxBytes %d", maxBytes)
	}
}

func TestArchiveWithAShorterMaxAgeCoversNoOlderOne(t *testing.T) {
	f := newFixture(t, 1, Options{})
	peer, _ := f.writeFilesInGap(3)
	f.archive.options.MaxAge = time.Second
	f.sealBatch()
	require.NoError(t, f.runArchive())
	require.NoError(t, f.copyFiles(peer.archive))
	require.Less(t, len(f.archive.files), len(peer.archive.files))
	require.False(t, f.coversArchive(peer))
	require.True(t, peer.coversArchive(f))
}

func TestRestartedArchiveCoversAnotherOnlyAfterTheCopy(t *testing.T) {
	f := newFixture(t, 1, Options{MinFreeBytes: 1})
	f.space.AvailableSize = 40 << 10
	peer, _ := f.writeFilesInGap(12)
	require.NoError(t, f.copyFiles(peer.archive))
	f.archive.isNew = false
	require.NoError(t, f.runArchive())
	f.space.AvailableSize = 1 << 40
	f.restartNode()
	require.NoError(t, f.copyFiles(unreachableSource{}))
	require.False(t, f.archive.GetStats().HasPendingCopy)
	require.False(t, f.coversArchive(peer))

	require.NoError(t, f.copyFiles(peer.archive))
	require.True(t, f.coversArchive(peer))
}

func TestArchiveThatHasNotLoadedItsFilesRequiresAllHistory(t *testing.T) {
	f := newFixture(t, 1, Options{MaxBytes: 40 << 10})
	peer, _ := f.writeFilesInGap(12)
	require.NoError(t, errors.Join(f.copyFiles(peer.archive), peer.store.Close()))
	peer.batches = f.batches
	peer.openNode()
	require.False(t, f.coversArchive(peer))
}

func TestArchiveWithAGapThatASilentVoterMayFillCoversNothingBeforeIt(t *testing.T) {
	f := newFixture(t, 1, Options{})
	holder, _ := f.writeFilesInGap(3)
	other := f.newEmptyPeer()
	require.NoError(t, other.copyFiles(holder.archive))
	require.NoError(t, errors.Join(other.archive.removeFile(other.archive.files[1]), other.runArchive(), other.copyFiles(f.archive)))
	require.NoError(t, f.copyFiles(other.archive, unreachableSource{}))
	require.False(t, f.archive.GetStats().HasPendingCopy)
	require.False(t, f.coversArchive(holder))

	require.NoError(t, f.copyFiles(other.archive))
	require.True(t, f.coversArchive(other), "a gap on every voter")
}

// putRandomValue saves a value of size bytes, and ends the newest file of each of archivers.
func (f *fixture) putRandomValue(size int, archivers ...*fixture) {
	value := make([]byte, size)
	for index := range value {
		value[index] = byte(f.random.Uint32())
	}
	f.putOnPeers(fmt.Sprint("key ", len(f.batches)), string(value), archivers...)
	for _, archiver := range archivers {
		require.NoError(f.t, archiver.archive.flushFile())
	}
}

func TestArchiveThatSkipsFilesAfterASmallOldestOneCoversNoWholeArchive(t *testing.T) {
	f := newFixture(t, 1, Options{})
	holder := f.newPeer()
	for _, size := range []int{1, 100 << 10, 100 << 10, 100 << 10} {
		f.putRandomValue(size, holder)
	}
	for name, options := range map[string]Options{"MaxBytes": {MaxBytes: 200 << 10}, "free space": {MinFreeBytes: 1<<40 - 200<<10}} {
		joiner := f.newEmptyPeerWithOptions(options)
		require.NoError(t, joiner.copyFiles(holder.archive))
		require.Equal(t, holder.archive.GetStats().OldestCursor, joiner.archive.GetStats().OldestCursor, name)
		require.False(t, joiner.coversArchive(holder), name)
		require.Equal(t, name == "free space", joiner.archive.GetStats().IsNewDiskTooSmall, name)
	}
}

func TestGapThatEveryVoterHasConfirmedDoesNotLimitTheCoverageOfAStoppedVoter(t *testing.T) {
	f := newFixture(t, 1, Options{})
	stopped, _ := f.writeFilesInGap(3)
	require.NoError(t, errors.Join(stopped.archive.removeFile(stopped.archive.files[1]), stopped.runArchive()))
	require.NoError(t, errors.Join(f.copyFiles(stopped.archive), f.copyFiles(unreachableSource{})))
	require.True(t, f.coversLastReport(stopped.getCoverage()))
}

func TestArchiveLacksOldHistoryUnlessNoVoterCanHaveMore(t *testing.T) {
	lacksOldHistory := func(f *fixture) bool { return !f.coversLastReport(&coverage.Unknown) }
	for maxBytes, isExpected := range map[int64]bool{-1: true, 40 << 10: true, DefaultMaxBytes: false} {
		f := newFixture(t, 1, Options{MaxBytes: maxBytes})
		peer, _ := f.writeFilesInGap(12)
		require.True(t, lacksOldHistory(f), "MaxBytes %d before the copy", maxBytes)
		require.NoError(t, f.copyFiles(peer.archive))
		require.Equal(t, isExpected, lacksOldHistory(f), "MaxBytes %d", maxBytes)
		f.restartNode()
		require.NoError(t, f.copyFiles(unreachableSource{}))
		require.Equal(t, isExpected, lacksOldHistory(f), "MaxBytes %d after a restart", maxBytes)
		f.advanceTime(DefaultMaxAge + time.Hour)
		f.put("key", "value")
		require.NoError(t, f.runArchive())
		require.True(t, lacksOldHistory(f), "MaxBytes %d after the expiry", maxBytes)
	}
}

func TestFullArchiveCoversTheLastReportOfAnEqualOneWithSmallFiles(t *testing.T) {
	options := Options{MaxBytes: 1 << 20}
	f, stopped := newFixture(t, 1, options), newFixture(t, 2, options)
	f.putRandomValue(1, stopped)
	for step := range 40 {
		f.putRandomValue(80<<10 + f.random.IntN(32<<10))
		require.NoError(t, errors.Join(f.runArchive(), f.archive.flushFile(), f.runArchive()))
		require.True(t, f.coversLastReport(stopped.getCoverage()), "step %d", step)
	}
}

func TestArchiveCoversTheLastReportOfAnEqualOneWhoseChangesHaveExpired(t *testing.T) {
	f := newFixture(t, 1, Options{})
	peer, _ := f.writeFilesInGap(3)
	require.NoError(t, f.copyFiles(peer.archive))
	f.advanceTime(DefaultMaxAge + time.Hour)
	f.put("key", "value")
	require.NoError(t, f.runArchive())
	require.Empty(t, f.archive.files)
	require.True(t, f.coversLastReport(peer.getCoverage()))
}

// The archives turn over several times, end their files at different cursors, and one lags by half of its size.
func TestEqualArchivesCoverEachOtherWhileTheyDropFiles(t *testing.T) {
	const limit = 1 << 20
	for name, options := range map[string]Options{"MaxBytes": {MaxBytes: limit}, "free space": {MinFreeBytes: 1<<40 - limit}} {
		t.Run(name, func(t *testing.T) {
			f, lagging := newFixture(t, 1, options), newFixture(t, 2, options)
			for step := range 300 {
				value := make([]byte, f.random.IntN(24<<10))
				for index := range value {
					value[index] = byte(f.random.Uint32())
				}
				f.appendTransaction("publisher", batchtest.Write{Key: fmt.Sprint(step), Value: value})
				f.sealBatch()
				require.NoError(t, errors.Join(f.runArchive(), lagging.store.Apply(f.batches[step])))
				if step%40 == 0 {
					require.NoError(t, lagging.runArchive())
				}
				require.NoError(t, f.copyFiles(lagging.archive))
				require.False(t, f.archive.GetStats().HasUnfitOffer, "step %d", step)
				require.True(t, f.coversArchive(lagging) && lagging.coversArchive(f), "step %d", step)
			}
			require.Greater(t, f.archive.GetStats().OldestCursor, uint64(200))
			require.Len(t, f.archive.GetStats().ListWarnings(), 1)

			joiner := f.newEmptyPeerWithOptions(options)
			require.NoError(t, errors.Join(f.archive.flushFile(), joiner.copyFiles(f.archive)))
			require.NoError(t, joiner.archive.GetStats().CheckCopies())
			require.True(t, joiner.coversArchive(f))
		})
	}
}

// previousReleaseSource reports no Listing.Required.
type previousReleaseSource struct{ *Archive }

func (s previousReleaseSource) ListFiles(ctx context.Context, spans []Span) (Listing, error) {
	listing, err := s.Archive.ListFiles(ctx, spans)
	listing.Required = coverage.Extent{}
	return listing, err
}

func TestNewDiskIsComparedWithTheFilesOfThePreviousRelease(t *testing.T) {
	for availableSize, isTooSmall := range map[int64]bool{0: true, 80 << 10: true, 1 << 20: false} {
		f := newFixture(t, 1, Options{MinFreeBytes: 1})
		f.space.AvailableSize = availableSize
		peer, _ := f.writeFilesInGap(12)
		require.NoError(t, f.copyFiles(previousReleaseSource{peer.archive}))
		require.Equal(t, isTooSmall, f.archive.GetStats().IsNewDiskTooSmall, "%d bytes", availableSize)
	}
}

func TestListingOfThePreviousReleaseCoversOnlyItsIntactFiles(t *testing.T) {
	f := newFixture(t, 1, Options{})
	peer, _ := f.writeFilesInGap(3)
	require.NoError(t, f.copyFiles(peer.archive))
	f.putOnPeers("newest", "value", peer)
	require.NoError(t, f.runArchive())
	isCovered := func() bool {
		listed := []*coverage.Summary{FetchCoverage(t.Context(), previousReleaseSource{peer.archive})}
		return f.getCoverage().IsCoveredBy(listed, listed, false)
	}
	require.True(t, isCovered())
	require.Zero(t, peer.archive.requestedCursor.Load(), "the source finishes no file")
	peer.archive.files[1].isDamaged.Store(true)
	require.False(t, isCovered())
	require.Nil(t, FetchCoverage(t.Context(), unreachableSource{}))
}
