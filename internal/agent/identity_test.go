package agent

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/dosmark/tidemark/internal/platform/vfs"
)

// K919.
func TestDataDirectoryKeepsItsIdentityUnderAnotherHostNameAndACopyDoesNot(t *testing.T) {
	startOn := func(hostName, directory string) uint64 {
		lock, err := os.OpenFile(filepath.Join(directory, identityFileName+".lock"), os.O_CREATE|os.O_RDWR, 0o600)
		require.NoError(t, err)
		directoryID, err := resolveDirectoryID(directory, hostName, lock, slog.New(slog.DiscardHandler))
		require.NoError(t, err)
		require.NoError(t, vfs.CloseLockedFile(lock))
		return directoryID
	}
	directory := filepath.Join(t.TempDir(), "data")
	replaceByCopy := func() {
		original := filepath.Join(t.TempDir(), "original")
		require.NoError(t, os.Rename(directory, original))
		require.NoError(t, os.CopyFS(directory, os.DirFS(original)))
	}
	require.NoError(t, os.Mkdir(directory, 0o700))
	first := startOn("container-1", directory)
	identity, err := os.ReadFile(filepath.Join(directory, identityFileName))
	require.NoError(t, err)
	require.Equal(t, hashStrings("container-1", directory, string(identity)), first, "an upgraded agent keeps its entry")
	var status unix.Statx_t
	require.NoError(t, unix.Statx(unix.AT_FDCWD, directory, 0, unix.STATX_BTIME, &status))
	if status.Mask&unix.STATX_BTIME != 0 { // Entry points of containers often change the owner or the mode.
		require.NoError(t, os.Chmod(filepath.Join(directory, identityFileName+".lock"), 0o660))
	}
	require.Equal(t, first, startOn("container-2", directory))

	replaceByCopy() // The stamp also changes in a reboot.
	require.Equal(t, first, startOn("container-2", directory))
	replaceByCopy()
	require.NotEqual(t, first, startOn("container-3", directory))
}
