package roster

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/platform/vfs"
	"github.com/dosmark/tidemark/internal/testing/faultfs"
)

// birthTimeFS reports birthTime for every file.
type birthTimeFS struct {
	vfs.FS
	birthTime int64
}

func (f *birthTimeFS) ReadBirthTime(string) int64 { return f.birthTime }

func TestFileLevelCopyOfADataDirectoryServesNoStaleStart(t *testing.T) {
	for name, testCase := range map[string]struct {
		writtenTime, currentTime int64
		isListed                 bool
	}{
		"original": {1, 1, true}, "copy": {1, 2, false}, "copy without a birth time": {1, 0, false}, "written without a birth time": {0, 2, true},
	} {
		j, disk := newTestJournal(t), &birthTimeFS{faultfs.NewMemory(0), testCase.writtenTime}
		require.NoError(t, j.registerMember(j.startMember("a", disk, true)).SyncStore())
		disk.birthTime = testCase.currentTime
		successor := j.startMember("a", disk, true)
		require.Equal(t, testCase.isListed, successor.IsListed(j.head), name)
		require.NoError(t, j.registerMember(successor).SyncStore())
		require.True(t, j.startMember("a", disk, true).IsListed(j.head), "%s, after a registration", name)
	}
}

func TestConfirmedIndexSurvivesARenameOfItsDirectory(t *testing.T) {
	file := confirmedIndexFile{vfs.OS{}, filepath.Join(t.TempDir(), "data")}
	require.NoError(t, os.Mkdir(file.directory, 0o700))
	require.NoError(t, file.writeIndex(7))
	require.NoError(t, os.Rename(file.directory, file.directory+"-moved"))
	file.directory += "-moved"
	require.EqualValues(t, 7, file.readIndex())
}
