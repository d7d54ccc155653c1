package wal

import (
	"bytes"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/dev/faultfs"
	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/platform/vfs"
)

func TestFailedSyncIsNeverRetried(t *testing.T) {
	disk, l := createLog(t, 1)
	confirmed := appendConfirmed(t, l, 1)[0].GetPosition()
	refused := buildBatches(confirmed, 1, 1, nil)
	disk.FailNextSync(faultfs.OutcomeVanish, nil)
	require.ErrorIs(t, l.Append(refused), syscall.EIO)

	disk.SetHook(func(operation faultfs.Operation, path string) error {
		t.Errorf("%s of %s after a failed sync", operation, path)
		return nil
	})
	for _, err := range []error{l.Append(refused), l.Append(nil), l.SaveState(nil), l.Truncate(1), l.Reset(confirmed)} {
		require.ErrorIs(t, err, syscall.EIO)
	}
	require.Equal(t, confirmed, l.GetSynced())
	require.Equal(t, confirmed, l.GetConfirmed())
}

func TestBatchWhoseSyncFailedIsNeverRecovered(t *testing.T) {
	runWithEachOutcome(t, func(t *testing.T, outcome faultfs.Outcome) {
		disk, l := createLog(t, 1)
		expected := Recovered{State: initialState, Base: batch.Genesis, Batches: appendConfirmed(t, l, 2)}
		disk.FailNextSync(outcome, nil)
		require.Error(t, l.Append(buildBatches(l.GetSynced(), 1, 2, make([]byte, 5000))))

		// Each recovery writes a frame, which must not confirm the failed one.
		for range 3 {
			_, recovered := openLog(t, disk)
			require.Equal(t, expected, recovered)
		}
		require.NoError(t, disk.CutPower(faultfs.OutcomePersist))
		_, recovered := openLog(t, disk)
		require.Equal(t, expected, recovered)
	})
}

func TestRecoveryFromUnsyncedConfirmRecordLeavesNoHole(t *testing.T) {
	runWithEachOutcome(t, func(t *testing.T, outcome faultfs.Outcome) {
		for _, laterCount := range []int{0, 3} {
			disk, l := createLog(t, 1)
			require.NoError(t, l.Append(buildBatches(batch.Genesis, 1, 2, nil)))
			disk.FailNextSync(outcome, nil)
			require.Error(t, l.Append(nil))

			l, acknowledged := openLog(t, disk)
			if laterCount > 0 {
				acknowledged.Batches = append(acknowledged.Batches, appendConfirmed(t, l, laterCount)...)
			}
			require.NoError(t, disk.CutPower(faultfs.OutcomeVanish))
			_, recovered := openLog(t, disk)
			require.Equal(t, acknowledged, recovered)
		}
	})
}

func TestLeftoverConfirmRecordDoesNotCoverNewBatch(t *testing.T) {
	runWithEachOutcome(t, func(t *testing.T, outcome faultfs.Outcome) {
		disk, l := createLog(t, 1)
		batches := appendConfirmed(t, l, 3)
		require.NoError(t, l.Truncate(1))
		disk.FailNextSync(outcome, nil)
		require.Error(t, l.Append(buildBatches(l.GetSynced(), 2, 2, []byte("refused"))))

		_, recovered := openLog(t, disk)
		require.Equal(t, Recovered{State: initialState, Base: batch.Genesis, Batches: batches[:1]}, recovered)
	})
}

func TestFailedDirectorySyncEndsAppends(t *testing.T) {
	disk, l := createLog(t, 1)
	batches := appendConfirmed(t, l, 1)
	disk.FailNextDirectorySync()
	require.ErrorIs(t, l.Append(buildBatches(l.GetSynced(), 1, 1, nil)), syscall.EIO, "the first segment is full")
	require.ErrorIs(t, l.Append(nil), syscall.EIO)

	// The restarted log reuses the file whose name was never synced.
	l, _ = openLog(t, disk)
	batches = append(batches, appendConfirmed(t, l, 1)...)
	require.NoError(t, disk.CutPower(faultfs.OutcomeVanish))
	_, recovered := openLog(t, disk)
	require.Equal(t, batches, recovered.Batches)
}

func TestLogRecoversAfterFullDisk(t *testing.T) {
	disk, l := createLog(t, 1)
	batches := appendConfirmed(t, l, 2)
	disk.SetFull(true)
	require.ErrorIs(t, l.Append(buildBatches(l.GetSynced(), 1, 1, nil)), syscall.ENOSPC)
	_, _, err := Open(getOptions(disk))
	require.ErrorIs(t, err, syscall.ENOSPC)

	disk.Heal()
	_, recovered := openLog(t, disk)
	require.Equal(t, Recovered{State: initialState, Base: batch.Genesis, Batches: batches}, recovered)
}

func overwriteFile(t testing.TB, fs vfs.FS, path string, offset int, data []byte) {
	t.Helper()
	file, err := fs.OpenFile(path, vfs.ModeWrite)
	require.NoError(t, err)
	_, err = file.WriteAt(data, int64(offset))
	require.NoError(t, err)
	require.NoError(t, file.Sync())
}

// The damage includes the last confirm record, which a single copy could not tell from a torn write.
func TestCorruptSectorIsNeverTakenForTornTail(t *testing.T) {
	disk, l := createLog(t, 1)
	intact := Recovered{State: initialState, Base: batch.Genesis}
	for range 4 {
		intact.Batches = append(intact.Batches, appendConfirmed(t, l, 3)...)
	}
	damagedCount := 0
	for _, path := range disk.ListFiles() {
		content, err := vfs.ReadFile(disk, path)
		require.NoError(t, err)
		for offset := 0; offset < len(content); offset += headerSize {
			zeroed, flipped := disk.Clone(1), disk.Clone(1)
			overwriteFile(t, zeroed, path, offset, make([]byte, headerSize))
			require.NoError(t, flipped.FlipBit(path, uint64(8*offset+offset/headerSize*97%(8*headerSize))))
			for _, clone := range []*faultfs.Memory{zeroed, flipped} {
				if _, recovered := openLog(t, clone); !recovered.Damaged {
					require.Equal(t, intact, recovered, "%s at offset %d", path, offset)
					continue
				}
				damagedCount++
				_, recovered := openLog(t, clone)
				require.True(t, recovered.Damaged, "the mark must survive a restart")
				require.Equal(t, path != identityPath, bytes.Equal(initialState, recovered.State))
			}
		}
	}
	require.Greater(t, damagedCount, 2*12*2000/headerSize, "every sector of every batch must count as damage")
}

func TestMissingFileIsReportedAsDataLoss(t *testing.T) {
	disk, l := createLog(t, 1)
	for range 4 {
		appendConfirmed(t, l, 1)
	}
	for _, path := range []string{firstSegmentPath, identityPath} {
		clone := disk.Clone(1)
		require.NoError(t, clone.Remove(path))
		_, recovered := openLog(t, clone)
		require.True(t, recovered.Damaged || recovered.Blank, path)
		require.Empty(t, recovered.Batches)
	}
}
