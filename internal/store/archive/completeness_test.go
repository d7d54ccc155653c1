package archive

import (
	"bytes"
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/platform/vfs"
	"github.com/dosmark/tidemark/internal/store"
)

// newEmptyPeer returns another voter that has installed a snapshot at f's cursor, and has copied no file.
func (f *fixture) newEmptyPeer() *fixture { return f.newEmptyPeerWithOptions(Options{}) }

func (f *fixture) newEmptyPeerWithOptions(options Options) *fixture {
	peer := newFixture(f.t, 3, options)
	require.NoError(f.t, peer.runArchive())
	peer.journal, peer.batches, peer.changes = f.journal, f.batches, f.changes
	for _, b := range f.batches {
		require.NoError(f.t, peer.store.Apply(b))
	}
	peer.trimUnarchivedChanges()
	return peer
}

// writeFilesAfterExpiry returns a complete peer whose history starts after cursor 2, with fileCount files that f lacks.
func (f *fixture) writeFilesAfterExpiry(fileCount int) (peer *fixture) {
	peer, _ = f.writeFilesInGap(1 + fileCount)
	peer.archive.options.MaxBytes = peer.archive.computeSize() - 1
	require.NoError(f.t, peer.runArchive())
	require.Len(f.t, peer.archive.files, fileCount)
	return peer
}

func TestAnswerOfAnotherNewVoterDoesNotEndThePendingCopy(t *testing.T) {
	f := newFixture(t, 1, Options{})
	f.writeFilesInGap(3)
	require.NoError(t, f.copyFiles(unreachableSource{}, f.newEmptyPeer().archive))
	require.EqualError(t, f.archive.GetStats().CheckCopies(), "still copying the history: 3 cursors remain, and 1 of the other voters do not answer")
	f.restartNode()
	require.True(t, f.archive.GetStats().HasPendingCopy)
}

func TestChangesThatNoVoterHadArePendingDuringTheirCopy(t *testing.T) {
	f := newFixture(t, 1, Options{})
	peer, _ := f.writeFilesInGap(3)
	require.NoError(t, f.copyFiles(f.newEmptyPeer().archive))
	require.NoError(t, f.archive.GetStats().CheckCopies())
	var pendingCounts []uint64
	require.NoError(t, f.copyFiles(hookedSource{peer.archive, func() error {
		pendingCounts = append(pendingCounts, f.archive.GetStats().PendingCursorCount)
		return nil
	}}))
	require.Equal(t, []uint64{3, 2, 1}, pendingCounts)
	require.NoError(t, f.archive.GetStats().CheckCopies())
}

func TestCompleteVoterAnswersForOneThatIsDown(t *testing.T) {
	f := newFixture(t, 1, Options{})
	peer := f.writeFilesAfterExpiry(3)
	require.NoError(t, f.copyFiles(unreachableSource{}, peer.archive))
	require.NoError(t, f.archive.GetStats().CheckCopies())
	require.NoError(t, f.runArchive())
	f.restartNode()
	require.NoError(t, f.archive.GetStats().CheckCopies(), "the start marker keeps the result")
}

func TestOfferOfAVoterThatHasGoneDownStaysPending(t *testing.T) {
	f := newFixture(t, 1, Options{})
	shorter := f.writeFilesAfterExpiry(3)
	require.Error(t, f.copyFiles(forbidReads(f.newPeer())))
	require.NoError(t, f.copyFiles(unreachableSource{}, shorter.archive))
	require.EqualValues(t, 1, f.archive.GetStats().PendingCursorCount)

	require.NoError(t, f.copyFiles(shorter.archive), "the operator has removed the other voter")
	require.NoError(t, f.archive.GetStats().CheckCopies())
}

func TestVoterWithAClonedStoreHasAPendingCopyAfterARestart(t *testing.T) {
	f := newFixture(t, 1, Options{})
	f.writeGap(3)
	require.NoError(t, f.archive.removeStartMarker())
	_, err := f.store.Sync()
	require.NoError(t, err)
	f.archive, err = Open(f.options)
	require.NoError(t, err)
	require.NoError(t, f.runArchive())
	f.restartNode()
	require.True(t, f.archive.GetStats().HasPendingCopy)
}

func TestArchiveThatHasNotLoadedItsFilesGivesNoListing(t *testing.T) {
	f := newFixture(t, 1, Options{})
	_, err := f.archive.ListFiles(context.Background(), []Span{{1, 2}})
	require.ErrorContains(t, err, "not loaded")
	require.EqualError(t, f.archive.GetStats().CheckCopies(), "still loading the history")
}

func TestChangeWhoseReplacedValueTheStoreLackedIsPendingUntilItIsCopied(t *testing.T) {
	f := newFixture(t, 1, Options{})
	cursor := f.put("key", "replaced value")
	f.journal.ChangeState(store.NewPurgeRow(cursor))
	f.sealBatch()
	f.restartNode()
	path := f.fs.FindText("replaced value")[0]
	content, err := vfs.ReadFile(f.fs, path)
	require.NoError(t, err)
	require.NoError(t, f.fs.FlipBit(path, 8*uint64(bytes.Index(content, []byte("replaced value")))))
	f.putOnPeers("key", "new value")
	require.NoError(t, f.runArchive())
	require.EqualValues(t, 1, f.archive.GetStats().PendingCursorCount)

	require.NoError(t, f.runArchive())
	require.NoError(t, f.copyFiles(f.newPeer().archive))
	require.NoError(t, f.archive.GetStats().CheckCopies())
	f.checkChangesAfter(cursor)
}

func TestNewDiskThatIsTooSmallKeepsTheCopyPending(t *testing.T) {
	for _, availableSize := range []int64{0, 40 << 10, 100 << 10} {
		f := newFixture(t, 1, Options{MinFreeBytes: 1})
		f.space.AvailableSize = availableSize
		peer, _ := f.writeFilesInGap(12)
		require.NoError(t, f.copyFiles(peer.archive))
		require.ErrorContains(t, f.archive.GetStats().CheckCopies(), "the new disk lacks space")
		f.restartNode()
		require.NoError(t, f.copyFiles(unreachableSource{}))
		require.Error(t, f.archive.GetStats().CheckCopies(), "after a restart with %d bytes", availableSize)
		require.NoError(t, f.copyFiles(peer.archive))
		require.Contains(t, f.archive.GetStats().ListWarnings()[0], "the new disk lacks space")

		f.space.AvailableSize = 1 << 40
		require.NoError(t, f.runArchive())
		require.NoError(t, f.copyFiles(peer.archive))
		require.NoError(t, f.archive.GetStats().CheckCopies())
		f.checkChangesAfter(1)
	}
}

func TestRestoredVoterWaitsForNoHistoryThatItsBackupLacked(t *testing.T) {
	f := newFixture(t, 1, Options{})
	f.restoreEmptyBackup(0)
	f.put("key", "value")
	require.NoError(t, f.copyFiles(unreachableSource{}))
	require.NoError(t, f.archive.GetStats().CheckCopies())
}
