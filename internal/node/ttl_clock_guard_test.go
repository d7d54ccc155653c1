package node

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/config"
	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/platform/vfs"
	"github.com/dosmark/tidemark/internal/store/ttlclock"
)

func TestTTLClockIsNotWrittenToAReplacedDataDirectory(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "data")
	guard := vfs.NewDirectoryGuard(vfs.OS{}, directory)
	defer guard.Close()
	require.NoError(t, guard.CreateDirectory(directory))
	n, path := &Node{settings: config.Common{DataDirectory: directory}, fs: guard, clock: clock.System{}}, filepath.Join(directory, ttlClockFileName)
	require.NoError(t, n.saveTTLSample(ttlclock.Sample{}))
	require.FileExists(t, path)

	require.NoError(t, os.Rename(directory, directory+".hidden"))
	require.NoError(t, os.Mkdir(directory, 0o700))
	require.ErrorIs(t, n.saveTTLSample(ttlclock.Sample{}), vfs.ErrDirectoryReplaced)
	require.NoFileExists(t, path)
}
