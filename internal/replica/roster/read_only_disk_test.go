package roster

import (
	"errors"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/testing/faultfs"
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
