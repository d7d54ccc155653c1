package wal

import (
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/dev/faultfs"
	"github.com/dosmark/tidemark/internal/platform/vfs"
)

func TestTruncatedOrMissingSegmentIsNeverTakenForTheEndOfTheLog(t *testing.T) {
	disk, l := createLog(t, 1)
	checkRecovery := func(damaged *faultfs.Memory, description ...any) {
		// An interrupted recovery must not remove the evidence.
		damaged.FailNextSync(faultfs.OutcomeVanish, func(string, []byte) bool { return true })
		_, _, err := Open(getOptions(damaged))
		require.ErrorIs(t, err, syscall.EIO)
		require.NoError(t, damaged.CutPower(faultfs.OutcomeVanish))
		if _, recovered := openLog(t, damaged); !recovered.Damaged && !recovered.Blank {
			require.Equal(t, l.GetConfirmed().Index, recovered.Base.Index+uint64(len(recovered.Batches)), description...)
		}
	}
	for round := range 8 {
		appendConfirmed(t, l, 1+round%3)
		for _, path := range disk.ListFiles() {
			damaged := disk.Clone(1)
			require.NoError(t, damaged.Remove(path))
			checkRecovery(damaged, "without %s", path)

			content, err := vfs.ReadFile(disk, path)
			require.NoError(t, err)
			for size := 0; size < len(content); size += vfs.BlockSize / 2 {
				damaged := disk.Clone(1)
				require.NoError(t, vfs.ReplaceFile(damaged, path, content[:size]))
				checkRecovery(damaged, "%s with %d bytes", path, size)
			}
		}
		if round >= 4 { // The later rounds reuse segments.
			l.Trim(l.GetSynced().Index)
		}
	}
}

func TestAppendToARemovedLogFails(t *testing.T) {
	options := getOptions(vfs.OS{})
	options.Directory = t.TempDir() + "/wal"
	l, _, err := Open(options)
	require.NoError(t, err)
	defer l.Close()
	require.NoError(t, os.RemoveAll(options.Directory))
	require.ErrorIs(t, l.Append(buildBatches(l.GetSynced(), 1, 1, nil)), os.ErrNotExist)
}
