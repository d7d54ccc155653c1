package voter_test

import (
	"context"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/dev/faultfs"
	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/store"
	"github.com/dosmark/tidemark/internal/testing/testnode"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
	"github.com/dosmark/tidemark/internal/voter/consensus"
)

// startForcedCluster returns a cluster whose quorum was forced without its third voter, which is stopped.
func startForcedCluster(t *testing.T) *testCluster {
	c := startCluster(t, consensus.DefaultLimits)
	c.forceQuorumWithoutThirdVoter()
	return c
}

func (c *testCluster) forceQuorumWithoutThirdVoter() {
	c.nodes[2].crashNode()
	c.nodes[1].crashNode()
	c.nodes[1].startNode()
	testnode.WaitUntil(c.t, "force-quorum succeeds", func() bool {
		_, err := callAdmin(c.nodes[0], peerpb.AdminClient.ForceQuorum, &peerpb.ForceQuorumRequest{})
		return err == nil
	})
}

func TestReadmittedVoterCountsInAColdStart(t *testing.T) {
	c := startForcedCluster(t)
	c.nodes[2].startNode()
	c.waitForAdmission(c.nodes...)
	keys := c.nodes[0].saveKeys("before", 10)

	const syncTimeout = 15 * time.Second // It ends before the periodic sync of the store.
	admitted := c.nodes[2].voter.GetStatus().Incarnation
	for _, n := range c.nodes {
		require.EventuallyWithT(t, func(t *assert.CollectT) {
			recovered, err := store.Open(store.Options{
				FS: n.fs.Clone(0), Directory: "/data/store", Clock: clock.System{}, Logger: slog.New(slog.DiscardHandler), TrackRequests: true,
			})
			require.NoError(t, err)
			membership := recovered.GetHead().Membership
			require.NoError(t, recovered.Close())
			require.NotNil(t, membership)
			require.Equal(t, admitted, membership.Voters[2].Incarnation)
		}, syncTimeout, 50*time.Millisecond, "the store of %s has not written the admission", n.config.Name)
	}

	for _, n := range c.nodes {
		n.crashNode() // It waits for a sync that is in progress.
		require.NoError(t, n.fs.CutPower(faultfs.OutcomeVanish))
	}
	c.nodes[1].fs = faultfs.NewMemory(0)
	for _, n := range c.nodes {
		n.startNode()
	}
	c.waitForAdmission(c.nodes...)
	c.waitForKeys(keys, c.nodes...)
}

func TestReadmittedVoterCountsInAColdStartBeforeTheStoreSyncs(t *testing.T) {
	c := startForcedCluster(t)
	c.waitForAdmission(c.nodes[:2]...)
	storeBlock, unblockStores := context.WithCancel(t.Context())
	defer unblockStores()
	for _, n := range c.nodes {
		n.fs.SetHook(func(operation faultfs.Operation, path string) error {
			if operation == faultfs.OperationWrite && strings.HasPrefix(path, "/data/store/") {
				<-storeBlock.Done()
			}
			return nil
		})
	}
	c.nodes[2].startNode()
	c.waitForAdmission(c.nodes...)
	disks := []*faultfs.Memory{c.nodes[0].fs.Clone(0), faultfs.NewMemory(0), c.nodes[2].fs.Clone(0)}
	unblockStores()
	for index, n := range c.nodes {
		n.crashNode()
		n.fs = disks[index]
	}
	for _, n := range c.nodes {
		n.startNode()
	}
	c.waitForAdmission(c.nodes...)
}

func TestForceQuorumReturnsOnceItCanBeRepeatedAfterAPowerLoss(t *testing.T) {
	c := startCluster(t, consensus.DefaultLimits)
	keys := c.nodes[0].saveKeys("before", 10)
	for _, n := range c.nodes {
		_, err := n.store.Sync()
		require.NoError(t, err)
		n.fs.SetDelay(20 * time.Millisecond) // Otherwise the epoch's second batch is saved before any response arrives.
	}
	c.forceQuorumWithoutThirdVoter()
	disks := []*faultfs.Memory{c.nodes[0].fs.Clone(0), faultfs.NewMemory(0)}
	require.NoError(t, disks[0].CutPower(faultfs.OutcomeVanish))
	for index, n := range c.nodes[:2] {
		n.crashNode()
		n.fs = disks[index]
	}
	c.nodes[0].startNode()
	c.forceQuorumWithoutThirdVoter()
	c.waitForAdmission(c.nodes[:2]...)
	c.waitForKeys(keys, c.nodes[:2]...)
}
