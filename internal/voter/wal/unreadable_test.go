package wal

import (
	"crypto/rand"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/dev/faultfs"
	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/platform/vfs"
)

// An unreadable block may hide the newest header, so the log reports damage
// whichever block it is. The block must not come back, also if the error passes.
func TestRecoveryFromUnreadableBlock(t *testing.T) {
	for _, errno := range faultfs.ReadErrnos {
		t.Run(errno.Error(), func(t *testing.T) { checkRecoveryFromUnreadableBlock(t, errno) })
	}
}

func checkRecoveryFromUnreadableBlock(t *testing.T, errno syscall.Errno) {
	createDisk := func() (*faultfs.Memory, []batch.Batch) {
		disk, l := createLog(t, 1)
		value := make([]byte, vfs.BlockSize)
		_, _ = rand.Read(value) // It never fails.
		batches := appendConfirmed(t, l, 3)
		batches = append(batches, buildBatches(l.GetSynced(), 1, 1, value)...)
		require.NoError(t, l.Append(batches[3:]))
		for range 3 {
			require.NoError(t, l.Append(nil))
		}
		return disk, batches
	}
	template, _ := createDisk()
	wholeLogCount := 0
	for _, path := range template.ListFiles() {
		content, err := vfs.ReadFile(template, path)
		require.NoError(t, err)
		for offset := int64(0); offset < int64(len(content)); offset += vfs.BlockSize {
			disk, batches := createDisk()
			disk.SetUnreadable(path, offset, errno)
			l, recovered := openLog(t, disk)
			require.True(t, recovered.Damaged, "%s at offset %d", path, offset)
			if len(recovered.Batches) > 0 {
				require.Equal(t, batches, recovered.Batches)
				wholeLogCount++
			}

			require.NoError(t, l.SaveState([]byte("repaired")))
			require.NoError(t, disk.CutPower(faultfs.OutcomeVanish))
			for range 2 {
				_, reopened := openLog(t, disk)
				require.Equal(t, Recovered{State: []byte("repaired"), Base: batch.Genesis, Batches: recovered.Batches}, reopened, "%s at offset %d", path, offset)
				disk.Heal()
			}
		}
	}
	require.Positive(t, wholeLogCount, "readable batches must be kept")
}

func TestPassingReadErrorDestroysNothing(t *testing.T) {
	template, l := createLog(t, 1)
	appendConfirmed(t, l, 3)
	expected, err := Inspect(getOptions(template))
	require.NoError(t, err)
	for _, path := range template.ListFiles() {
		disk := template.Clone(1)
		disk.SetUnreadable(path, 0, syscall.EIO)
		_, _, err := Open(getOptions(disk))
		require.ErrorIs(t, err, syscall.EIO, path)

		disk.Heal()
		_, recovered, err := Open(getOptions(disk))
		require.NoError(t, err)
		require.Equal(t, expected, recovered, path)
	}
}

// readOnlyFS refuses to open a file for writing, as a read-only mount does.
type readOnlyFS struct{ vfs.FS }

func (f readOnlyFS) OpenFile(path string, mode vfs.Mode) (vfs.File, error) {
	if mode&(vfs.ModeWrite|vfs.ModeCreate) != 0 {
		return nil, syscall.EROFS
	}
	return f.FS.OpenFile(path, mode)
}

func TestLogOnAReadOnlyFileSystemCanBeInspected(t *testing.T) {
	disk, l := createLog(t, 1)
	batches := appendConfirmed(t, l, 3)
	_, _, err := Open(getOptions(readOnlyFS{disk}))
	require.True(t, vfs.IsDeviceError(err), err)
	recovered, err := Inspect(getOptions(readOnlyFS{disk}))
	require.NoError(t, err)
	require.Equal(t, batches, recovered.Batches)
}
