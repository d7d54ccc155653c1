package archive

import (
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/platform/vfs"
	"github.com/dosmark/tidemark/internal/store"
)

func TestCorruptValueIsCopiedAgain(t *testing.T) {
	f := newFixture(t, 1, Options{})
	f.put("a", "first value")
	f.corruptValue("first value")
	_, err := f.readAll(f.newQuery(allKeys, 1))
	require.Error(t, err)
	require.NoError(t, f.copyFiles(f.newPeer().archive))
	f.checkChangesAfter(1)
}

func TestVerificationFindsAnyFlippedBitAndACopyRepairsIt(t *testing.T) {
	f := newFixture(t, 1, Options{})
	for range 5 {
		f.writeRandomBatch()
	}
	require.NoError(t, f.runArchive())
	require.NoError(t, f.archive.flushFile())
	peer, file, original := f.newPeer(), f.archive.files[0], f.readFiles()
	bitIndexes := []uint64{8*uint64(len(original)) - 1}
	for bitIndex := uint64(0); bitIndex < 8*file.getBodySize(); bitIndex += 61 {
		bitIndexes = append(bitIndexes, bitIndex)
	}
	for _, bitIndex := range bitIndexes {
		require.Zero(t, f.archive.VerifyFiles(t.Context()))
		require.NoError(t, f.fs.FlipBit(archiveDirectory+"/"+file.name.String(), bitIndex))
		require.Equal(t, 1, f.archive.VerifyFiles(t.Context()), "bit %d", bitIndex)
		require.NoError(t, f.copyFiles(peer.archive))
		require.Equal(t, original, f.readFiles(), "bit %d", bitIndex)
	}
}

func TestDamagedFileStaysUntilAWholeOneCoversIt(t *testing.T) {
	f := newFixture(t, 1, Options{})
	cursor := f.put("a", "first value")
	f.put("b", "second value")
	f.corruptValue("first value")
	require.Equal(t, 1, f.archive.VerifyFiles(t.Context()))
	require.NoError(t, f.copyFiles(unreachableSource{}))
	f.checkChangesAfter(cursor)
	require.Equal(t, 1, f.archive.GetStats().DamagedFileCount)

	f.put("c", "so that the peer's file has another span")
	require.NoError(t, f.copyFiles(f.newPeer().archive))
	f.checkChangesAfter(1)
	require.Zero(t, f.archive.VerifyFiles(t.Context()))
}

// The peer does not know of its own damage.
func TestFilesWithDifferentCorruptValuesRepairEachOther(t *testing.T) {
	f := newFixture(t, 1, Options{})
	f.put("a", "first value")
	f.put("b", "second value")
	peer := f.newPeer()
	f.corruptValue("first value")
	peer.corruptValue("second value")
	require.Equal(t, 1, f.archive.VerifyFiles(t.Context()))
	require.NoError(t, f.copyFiles(peer.archive))
	f.checkChangesAfter(1)
}

func TestCopyOfTheOnlyFileKeepsItsIntactChangesAndReportsTheDamage(t *testing.T) {
	f := newFixture(t, 1, Options{})
	peer := f.newPeer()
	cursor := f.putOnPeers("a", "first value", peer)
	f.putOnPeers("b", "second value", peer)
	f.trimUnarchivedChanges()
	peer.corruptValue("first value")
	require.NoError(t, f.copyFiles(peer.archive))
	f.checkChangesAfter(cursor)
	require.Equal(t, 1, f.archive.GetStats().DamagedFileCount)
	require.Equal(t, 1, peer.archive.GetStats().DamagedFileCount)

	require.NoError(t, f.copyFiles(peer.archive))
	require.NoError(t, f.copyFiles(forbidReads(peer)), "the next merge waits for mergeRetryInterval")
}

func TestUnreadableFileIsCopiedAgain(t *testing.T) {
	f := newFixture(t, 1, Options{})
	f.put("a", "first value")
	require.NoError(t, f.archive.flushFile())
	f.put("b", "so that the peer's file has another name")
	f.fs.SetUnreadable(archiveDirectory+"/"+f.archive.files[0].name.String(), 0, syscall.EIO)
	require.Equal(t, 1, f.archive.VerifyFiles(t.Context()))
	require.NoError(t, f.copyFiles(f.newPeer().archive))
	f.checkChangesAfter(1)
	require.Zero(t, f.archive.VerifyFiles(t.Context()))
}

func TestFileThatLacksAReplacedValueIsCopiedAgain(t *testing.T) {
	f := newFixture(t, 1, Options{})
	cursor := f.put("key", "replaced value")
	f.journal.ChangeState(store.NewPurgeRow(cursor))
	f.sealBatch()
	f.restartNode()
	path := f.fs.FindText("replaced value")[0]
	content, err := vfs.ReadFile(f.fs, path)
	require.NoError(t, err)
	require.NoError(t, f.fs.FlipBit(path, 8*uint64(strings.Index(string(content), "replaced value"))))
	f.putOnPeers("key", "new value")
	require.NoError(t, f.runArchive())
	require.NoError(t, f.archive.flushFile())
	_, err = f.undoChanges(cursor)
	require.ErrorIs(t, err, ErrGap)

	require.NoError(t, f.copyFiles(f.newPeer().archive))
	f.checkChangesAfter(cursor)
	require.Len(t, f.archive.files, 1)
}
