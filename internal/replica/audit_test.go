package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/dev/faultfs"
	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/batch/batchtest"
	"github.com/dosmark/tidemark/internal/replica/tree"
	"github.com/dosmark/tidemark/internal/store"
)

// haltJournal stops the heartbeats, and waits until nodes have the last one.
func (c *testCluster) haltJournal(nodes []*testNode) {
	c.isHalted.Store(true)
	c.waitUntil("the last heartbeat has arrived", func() bool {
		return !slices.ContainsFunc(nodes, func(node *testNode) bool { return node.getLiveness().Live || c.measureTrueLag(node) > 0 })
	})
}

// forgeBatches gives node batches that continue its journal, but that no voter has.
func (c *testCluster) forgeBatches(node *testNode, count int) {
	for range count {
		head := node.getHead()
		require.NoError(c.t, node.applyBatch(batch.BuildControl(batchtest.ClusterID, head.Position, head.Epoch, head.Membership)))
	}
}

func TestEveryHolderOfAnUnsavedBatchStops(t *testing.T) {
	t.Parallel()
	// After many forged batches, the real ones look like duplicates for a long time.
	for name, forgedCount := range map[string]int{"one batch": 1, "many batches": 2000} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newTestCluster(t, 3, store.Retention{})
			holders := c.startTree(6)
			elsewhere := c.startReplica(func(options *Options) { options.Region = "elsewhere" })
			c.waitUntilLive(elsewhere)
			c.haltJournal(holders)
			relay := filterNodes(holders, tree.IsRelay)[0]
			c.forgeBatches(relay, forgedCount)
			c.waitUntil("the forged batches have spread", func() bool {
				return !slices.ContainsFunc(holders, func(node *testNode) bool { return node.getHead().Position != relay.getHead().Position })
			})

			c.isHalted.Store(false)
			for _, holder := range holders {
				c.waitUntil(holder.self.Name+" has stopped", func() bool { return len(holder.result) > 0 })
				require.ErrorIs(t, <-holder.result, batch.ErrChainMismatch)
			}
			c.waitUntilLive(elsewhere)
		})
	}
}

func TestAuditFitsItsBoundWithOneSilentVoter(t *testing.T) {
	const heartbeatInterval, longestRoundTrip = 100 * time.Millisecond, 200 * time.Millisecond
	require.Less(t, heartbeatInterval+auditInterval+auditHedgeDelay+3*longestRoundTrip, 2*time.Second)
}

func TestReplicaSurvivesAnUpstreamWithAnotherHistory(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, store.Retention{})
	honest := c.startReplica()
	c.waitUntilLive(honest)
	// The forger's audits fail, so it keeps running.
	forger := c.startReplica(func(options *Options) {
		dialer := &faultyDialer{}
		dialer.isBroken.Store(true)
		options.VoterNetwork.Dialer = dialer
	})
	c.waitForTree([]*testNode{honest, forger})
	c.haltJournal([]*testNode{honest, forger})
	honest.stop()
	c.forgeBatches(forger, 2000)
	c.writeBatch()
	saved := c.openStore(honest.disk, false)
	require.NoError(t, saved.Apply(c.published[len(c.published)-1].Batch))
	require.NoError(t, saved.Close())

	honest = c.startReplicaOnDisk(honest.disk)
	c.isHalted.Store(false)
	c.putKeys(10, 10)
	c.requireConverged(honest)
	require.Empty(t, honest.result)
}

func TestReplicaStopsIfItsSnapshotIsAheadOfTheVoters(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, store.Retention{})
	c.putKeys(1, 1)
	forger := c.startNode(Options{Name: "forger", Region: replicaRegion, IsVoter: true}, faultfs.NewMemory(0))
	require.NoError(t, forger.CatchUp(t.Context(), []string{c.voters[0].self.Address}))
	c.forgeBatches(forger, 2000)
	copied := c.startNode(Options{Name: "copied", Region: replicaRegion, IsVoter: true}, faultfs.NewMemory(0))
	require.NoError(t, copied.CatchUp(t.Context(), []string{forger.self.Address}))
	copied.stop()

	replica := c.startReplicaOnDisk(copied.disk)
	c.waitUntil("the replica has stopped", func() bool { return len(replica.result) > 0 })
	require.ErrorContains(t, <-replica.result, "but the journal of voter voter-0 ends at")
}
