package replica

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/dev/faultfs"
	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/batch/batchtest"
	"github.com/dosmark/tidemark/internal/store"
)

func TestReplicaStopsOnMismatch(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, store.Retention{})
	history := batchtest.NewJournal().BuildBatch()
	replica := c.startReplicaWithHistory(history)
	c.waitUntil("the replica has stopped", func() bool { return len(replica.result) > 0 })
	err := <-replica.result
	require.ErrorIs(t, err, batch.ErrChainMismatch)
	require.Equal(t, err.Error(), replica.getLiveness().Reason)
	require.Equal(t, history.GetPosition(), replica.getHead().Position)
}

func TestReplicaOfAnUnrelatedClusterKeepsItsDataAndNamesTheCause(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, store.Retention{})
	history := batch.BuildControl(batch.ClusterID{9}, batch.Genesis, 1, nil)
	replica := c.startReplicaWithHistory(history)
	c.waitUntil("the reason names the cause", func() bool { return strings.Contains(replica.getLiveness().Reason, errForeignNode.Error()) })
	require.Empty(t, replica.result)
	require.Empty(t, replica.GetRejoinChannel())
	require.Equal(t, history.GetPosition(), replica.getHead().Position)
}

func (c *testCluster) startReplicaWithHistory(history batch.Batch) *testNode {
	disk := faultfs.NewMemory(0)
	diverged := c.openStore(disk, false)
	require.NoError(c.t, diverged.Apply(history))
	require.NoError(c.t, diverged.Close())
	return c.startReplicaOnDisk(disk)
}
