package roster

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/dev/faultfs"
	"github.com/dosmark/tidemark/internal/platform/vfs"
	"github.com/dosmark/tidemark/internal/testing/knownbug"
)

func TestMemberRevokedOnAFullDiskServesNoStaleStart(t *testing.T) {
	j, disk := newTestJournal(t), faultfs.NewMemory(0)
	member := j.registerMember(j.startMember("a", disk, true))
	require.NoError(t, member.SyncStore())
	disk.SetFull(true)
	member.options.IsRevoked = func() bool { return true }
	require.NoError(t, member.SyncStore())
	disk.Heal()
	require.NoError(t, disk.CutPower(faultfs.OutcomeVanish))
	require.False(t, j.startMember("a", disk, true).IsListed(j.head))
}

func TestReadOnlyDiskServesNoStaleStartBeforeAReboot(t *testing.T) {
	for name, forbidStaleStart := range map[string]func(*Member) error{
		"retired": (*Member).ForbidStaleStart,
		"revoked": func(m *Member) error { m.options.IsRevoked = func() bool { return true }; return m.SyncStore() },
	} {
		j, disk := newTestJournal(t), faultfs.NewMemory(0)
		options := j.startMember("a", disk, true).options
		options.MarkDirectory = t.TempDir()
		restartMember := func() *Member {
			options.Entry = j.startMember("a", disk, true).options.Entry
			member, err := NewMember(options)
			require.NoError(t, err)
			return member
		}
		for _, registersAgain := range []bool{true, false} {
			member := j.registerMember(restartMember())
			require.NoError(t, member.SyncStore())
			disk.SetHook(func(operation faultfs.Operation, _ string) error {
				if operation == faultfs.OperationRemove || operation == faultfs.OperationRename {
					return syscall.EROFS
				}
				return nil
			})
			require.True(t, restartMember().IsListed(j.head), "%s: a read-only disk alone forbids nothing", name)
			require.ErrorIs(t, forbidStaleStart(member), syscall.EROFS)
			member = restartMember()
			require.False(t, member.IsListed(j.head), name)
			disk.Heal()
			if registersAgain {
				require.NoError(t, j.registerMember(member).SyncStore())
			}
			require.Equal(t, registersAgain, restartMember().IsListed(j.head), name)
		}
		require.False(t, j.startMember("a", disk, true).IsListed(j.head), "%s: a start on the repaired disk makes the mark durable", name)
	}
}

func TestMemberRetiredOnAnUnmountedVolumeServesNoStaleStart(t *testing.T) {
	j, volume := newTestJournal(t), filepath.Join(t.TempDir(), "volume")
	options := j.startMember("a", faultfs.NewMemory(0), true).options
	options.FS, options.DataDirectory, options.MarkDirectory = vfs.OS{}, filepath.Join(volume, "data"), t.TempDir()
	require.NoError(t, os.MkdirAll(options.DataDirectory, 0o700))
	member, err := NewMember(options)
	require.NoError(t, err)
	require.NoError(t, j.registerMember(member).SyncStore())

	require.NoError(t, os.Rename(volume, volume+"-unmounted"))
	assert.ErrorIs(t, member.ForbidStaleStart(), os.ErrNotExist)
	require.NoError(t, os.Rename(volume+"-unmounted", volume))
	options.Entry = j.newMember("a").options.Entry
	options.Entry.ServesStale = true
	member, err = NewMember(options)
	require.NoError(t, err)
	require.False(t, member.IsListed(j.head))
}

// The next process has no MarkDirectory, as after a reboot.
func TestMemberRetiredOnAReadOnlyDiskServesNoStaleStart(t *testing.T) {
	j, disk := newTestJournal(t), faultfs.NewMemory(0)
	member := j.registerMember(j.startMember("a", disk, true))
	require.NoError(t, member.SyncStore())
	disk.SetHook(func(faultfs.Operation, string) error { return syscall.EROFS })
	require.ErrorIs(t, member.ForbidStaleStart(), syscall.EROFS)
	disk.Heal()
	var err error
	if j.startMember("a", disk, true).IsListed(j.head) {
		err = errors.New("the next process may start stale")
	}
	knownbug.ExpectFailure(t, "K211", err, "may start stale")
}
