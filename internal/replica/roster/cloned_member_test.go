package roster

import (
	"crypto/rand"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"github.com/dosmark/tidemark/internal/platform/vfs"
	"github.com/dosmark/tidemark/internal/testing/knownbug"
)

func TestCopyOfADirectoryHasAnotherLocation(t *testing.T) {
	openLocation := func(directory string) Location {
		location, err := OpenLocation(LocationOptions{
			FS: vfs.OS{}, DataDirectory: directory, LogicalPath: "/data", HasStore: true, DirectoryStamp: vfs.ReadStamp(directory), NewDirectoryID: rand.Text(),
		})
		require.NoError(t, err)
		return location
	}
	originalDirectory, copyDirectory := t.TempDir(), t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(originalDirectory, "directory-id"), []byte("id"), 0o600))
	original := openLocation(originalDirectory)
	released := xxh3.HashString128("\x00\x00/dataid").Bytes()
	require.Equal(t, Location(released[:]), original, "a directory of release 0.4.0 keeps its entry")

	require.NoError(t, os.CopyFS(copyDirectory, os.DirFS(originalDirectory)))
	copied := openLocation(copyDirectory)
	require.NotEqual(t, original, copied)
	require.Equal(t, copied, openLocation(copyDirectory))
	require.Equal(t, original, openLocation(originalDirectory))
}

// A clone of the block device has the original's location. The original is cut off, so it never learns that its entry was replaced.
func TestConfirmationWaitsForTheOriginalOfAClonedNode(t *testing.T) {
	j := newTestJournal(t)
	j.registerMember(j.newMember("a"))
	clone := j.registerMember(j.newMember("a"))
	confirmation := j.startConfirmation()
	require.Error(t, j.getResult(confirmation).Err)
	j.sendReport("", j.head.Index, clone)
	var err error
	if j.getResult(confirmation).Err == nil {
		err = errors.New("the write is confirmed without the original")
	}
	knownbug.ExpectFailure(t, "K1008", err, "without the original")
}

// The node has stopped without a quorum, so its entry remains. Its files then move to another disk.
func TestNodeWithMovedFilesReplacesItsEntry(t *testing.T) {
	j := newTestJournal(t)
	disk := t.TempDir()
	startNode := func(directoryStamp string) *Member {
		location, err := OpenLocation(LocationOptions{FS: vfs.OS{}, DataDirectory: disk, DirectoryStamp: directoryStamp, NewDirectoryID: rand.Text()})
		require.NoError(t, err)
		return j.registerMember(j.newMember(location))
	}
	startNode("old disk")
	moved := startNode("new disk")
	confirmation := j.startConfirmation()
	j.sendReport("", j.head.Index, moved)
	knownbug.ExpectFailure(t, "K1248", j.getResult(confirmation).Err, "may still answer")
}
