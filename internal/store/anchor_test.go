package store

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/dev/faultfs"
	"github.com/dosmark/tidemark/internal/model/batch/batchtest"
	"github.com/dosmark/tidemark/internal/model/clusterstate"
	"github.com/dosmark/tidemark/internal/platform/clock"
)

// K1223: a voter applied every retained change of the cluster state for each joiner.
func TestSnapshotHashOfARecentBatchAppliesFewChanges(t *testing.T) {
	const batchCount, batchesPerSecond = 200, 10
	manual, journal := new(clock.Manual), batchtest.NewJournal()
	s, err := Open(Options{FS: faultfs.NewMemory(0), Directory: "store", Clock: manual})
	require.NoError(t, err)
	hashes := map[uint64][32]byte{}
	for index := uint64(1); index <= batchCount; index++ {
		manual.Advance(time.Second / batchesPerSecond)
		journal.ChangeState(clusterstate.Change{Table: clusterstate.Settings, Key: fmt.Sprint(index % 37), Value: fmt.Sprint(index)})
		require.NoError(t, s.Apply(journal.Seal(nil)))
		hashes[index], err = s.ComputeSnapshotHash(t.Context(), index)
		require.NoError(t, err)
	}
	for index, expected := range hashes {
		actual, err := s.ComputeSnapshotHash(t.Context(), index)
		require.NoError(t, err)
		require.Equal(t, expected, actual, "batch %d", index)
		if index > batchCount-5*batchesPerSecond {
			require.Less(t, index-s.journal.findAnchor(index).index, uint64(batchesPerSecond))
		}
	}
}
