package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/dev/faultfs"
	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/batch/batchtest"
	"github.com/dosmark/tidemark/internal/store"
)

func TestReplicaStopsOnMismatch(t *testing.T) {
	t.Parallel()
	cases := map[string]struct {
		history  batch.Batch
		expected error
	}{
		"cluster ID": {batch.BuildControl(batch.ClusterID{9}, batch.Genesis, 1, nil), store.ErrClusterMismatch},
		"hash chain": {batchtest.NewJournal().BuildBatch(), batch.ErrChainMismatch},
	}
	for name, testCase := range cases {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newTestCluster(t, 1, store.Retention{})
			disk := faultfs.NewMemory(0)
			diverged := c.openStore(disk, false)
			require.NoError(t, diverged.Apply(testCase.history))
			require.NoError(t, diverged.Close())

			replica := c.startReplicaOnDisk(disk)
			var err error
			select {
			case err = <-replica.result:
				require.NotErrorIs(t, err, store.ErrClusterMismatch, "the replica must wait for fleet rejoin")
			case err = <-replica.GetReplacementChannel():
				require.ErrorIs(t, err, store.ErrClusterMismatch, "a diverged replica must stop")
			case <-time.After(testTimeout):
				require.Fail(t, "the replica is still running")
			}
			require.ErrorIs(t, err, testCase.expected)
			require.Equal(t, err.Error(), replica.getLiveness().Reason)
			require.Equal(t, testCase.history.GetPosition(), replica.getHead().Position)
		})
	}
}
