package wal

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/dev/faultfs"
	"github.com/dosmark/tidemark/internal/model/batch"
)

func buildShippedBatches(l *Log) []batch.Batch {
	return buildBatches(l.GetSynced(), 1, 3, make([]byte, 3000))
}

func TestShippedBatchesSurviveInterruptedRecoveries(t *testing.T) {
	for seed := range uint64(50) {
		disk, l := createLog(t, seed)
		expected := appendConfirmed(t, l, int(seed%4))
		expected = append(expected, buildShippedBatches(l)...)
		require.NoError(t, l.AppendShipped(expected[seed%4:]))

		for range 3 {
			disk.FailNextSync(faultfs.OutcomeRandom, func(_ string, data []byte) bool { return seed%8 < 4 || HasDataChange(data) })
			_, _, err := Open(getOptions(disk))
			require.ErrorIs(t, err, syscall.EIO)
			require.NoError(t, disk.CutPower(faultfs.OutcomeRandom))
		}
		_, recovered := openLog(t, disk)
		require.Equal(t, Recovered{State: initialState, Base: batch.Genesis, Batches: expected}, recovered)
	}
}

func TestShippedBatchesWhoseSyncFailedAreDroppedOrMadeDurable(t *testing.T) {
	runWithEachOutcome(t, func(t *testing.T, outcome faultfs.Outcome) {
		for seed := range uint64(20) {
			disk, l := createLog(t, seed)
			disk.FailNextSync(outcome, nil)
			require.Error(t, l.AppendShipped(buildShippedBatches(l)))
			_, first := openLog(t, disk)
			require.False(t, first.Damaged)
			require.Contains(t, []int{0, 3}, len(first.Batches))

			require.NoError(t, disk.CutPower(faultfs.OutcomeVanish))
			_, second := openLog(t, disk)
			require.Equal(t, first, second)
		}
	})
}

func TestTruncatedShippedBatchesAreNotRecovered(t *testing.T) {
	disk, l := createLog(t, 1)
	require.NoError(t, l.AppendShipped(buildShippedBatches(l)))
	require.NoError(t, l.Truncate(0))
	_, recovered := openLog(t, disk)
	require.Empty(t, recovered.Batches)
}
