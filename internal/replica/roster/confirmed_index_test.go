package roster

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/dev/faultfs"
	"github.com/dosmark/tidemark/internal/model/clusterstate"
	"github.com/dosmark/tidemark/internal/platform/vfs"
	"github.com/dosmark/tidemark/internal/testing/knownbug"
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
		require.NoError(t, j.registerMember(j.startAtOwnLocation(disk, true)).SyncStore())
		disk.birthTime = testCase.currentTime
		successor := j.startAtOwnLocation(disk, true)
		require.Equal(t, testCase.isListed, successor.IsListed(j.head), name)
		require.NoError(t, j.registerMember(successor).SyncStore())
		require.True(t, j.startAtOwnLocation(disk, true).IsListed(j.head), "%s, after a registration", name)
	}
}

// startAtOwnLocation starts a member at the location that OpenLocation returns for disk.
func (j *testJournal) startAtOwnLocation(disk vfs.FS, servesStale bool) *Member {
	require.NoError(j.t, disk.CreateDirectory("data"))
	location, err := OpenLocation(LocationOptions{FS: disk, DataDirectory: "data", NewDirectoryID: fmt.Sprint(j.random.Uint64())})
	require.NoError(j.t, err)
	member := j.startMember(location, disk, servesStale)
	member.options.Entry.Name = "replica"
	return member
}

// checkOriginalAfterCopy confirms a batch on a copy of a data directory that has birthTime, where the original has 1.
// It returns an error if the original can then answer from before that batch, and the confirmation has not waited for it.
func checkOriginalAfterCopy(t *testing.T, birthTime int64, servesStale bool, editCopy func(vfs.FS)) error {
	j, memory := newTestJournal(t), faultfs.NewMemory(0)
	original := &birthTimeFS{memory, 1}
	require.NoError(t, j.registerMember(j.startAtOwnLocation(original, true)).SyncStore())
	originalHead, copied := j.head, &birthTimeFS{memory.Clone(0), birthTime}
	editCopy(copied)
	successor := j.registerMember(j.startAtOwnLocation(copied, servesStale))
	require.NoError(t, successor.SyncStore())
	require.Equal(t, successor.options.Entry.Location, j.startAtOwnLocation(copied, servesStale).options.Entry.Location)

	confirmation := j.startConfirmation()
	j.sendReport("", j.head.Index, successor)
	if len(j.getResult(confirmation).Unconfirmed) == 0 && j.startAtOwnLocation(original, true).IsListed(originalHead) {
		return errors.New("the original answers from before a confirmed index")
	}
	return nil
}

func TestCopyOfADataDirectoryLeavesTheEntryOfItsOriginal(t *testing.T) {
	for _, servesStale := range []bool{true, false} {
		require.NoError(t, checkOriginalAfterCopy(t, 2, servesStale, func(vfs.FS) {}), "file-level copy")
		require.NoError(t, checkOriginalAfterCopy(t, 1, servesStale, func(copied vfs.FS) {
			require.NoError(t, vfs.ReplaceFile(copied, "data/confirmed-index", nil))
		}), "volume snapshot with an emptied confirmed-index")
	}
}

func TestVolumeSnapshotLeavesTheEntryOfItsOriginal(t *testing.T) {
	knownbug.ExpectFailure(t, "K10", checkOriginalAfterCopy(t, 1, true, func(vfs.FS) {}), "before a confirmed index")
}

func TestCopyThatCannotStoreItsDirectoryIDNeverTakesTheEntryOfItsOriginal(t *testing.T) {
	for _, servesStale := range []bool{true, false} {
		j, memory := newTestJournal(t), faultfs.NewMemory(0)
		original := j.registerMember(j.startAtOwnLocation(&birthTimeFS{memory, 1}, true))
		require.NoError(t, original.SyncStore())
		copied := &birthTimeFS{memory, 2}
		memory.SetFull(true)
		successor := j.registerMember(j.startAtOwnLocation(copied, servesStale))
		memory.Heal()
		require.NoError(t, errors.Join(successor.SyncStore(), successor.ForbidStaleStart()))
		j.registerMember(j.startAtOwnLocation(copied, servesStale))
		require.Equal(t, original.options.Entry.MemberId, findEntry(j.head.State, clusterstate.Roster, original.options.Entry.Location).MemberId)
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
