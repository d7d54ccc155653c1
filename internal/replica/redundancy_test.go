package replica

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/replica/tree"
	"github.com/dosmark/tidemark/internal/store"
	"github.com/dosmark/tidemark/internal/testing/testnode"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

func TestRegionOutlivesItsOnlyRelaysFullDisk(t *testing.T) {
	c := newTestCluster(t, 1, store.Retention{})
	replicas := c.startTree(5)
	relays := filterNodes(replicas, tree.IsRelay)
	full, healthy := relays[0], removeNodes(replicas, relays...)
	full.disk.SetFull(true)
	c.putKeys(2, 256<<10)
	c.waitUntil("the first failed write shows", func() bool { return full.GetStatus().DiskError != nil && !full.getLiveness().Live })
	c.putKeys(100, 256<<10) // More than the store keeps in memory.
	relays[1].stop()

	healthy = append(healthy, c.startReplica())
	c.putKeys(10, 10)
	c.requireConverged(healthy...)
	c.waitForTree(healthy)
	full.disk.Heal()
}

func TestJoinerReplacesTheOnlyRelayIfItsDiskIsFull(t *testing.T) {
	c := newTestCluster(t, 1, store.Retention{})
	full := c.startReplica()
	c.waitUntilLive(full)
	full.disk.SetFull(true)
	c.putKeys(100, 256<<10)
	c.requireConverged(c.startReplica())
	full.disk.Heal()
}

func TestRegionOutlivesAFirstReplicaWithAnUnreachableAddress(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3, store.Retention{})
	c.putKeys(10, 10)
	unreachable := c.startReplica(func(options *Options) { options.Address = testnode.ReserveAddress(t) })
	c.waitUntilLive(unreachable)
	replicas := c.startTree(3)
	c.waitUntil("the unreachable relay has stepped down", func() bool {
		return !peerpb.ContainsAddress(c.voters[0].GetChildren(), unreachable.self.Address)
	})
	c.putKeys(10, 10)
	c.requireConverged(append(replicas, unreachable)...)
	require.Error(t, unreachable.GetStatus().AddressError)
}

func TestOnlyReplicaHasFeedsFromTwoVoters(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3, store.Retention{})
	replica := c.startReplica()
	c.waitUntil("two voters have a subscriber", func() bool {
		idle := slices.DeleteFunc(slices.Clone(c.voters), func(voter *testNode) bool { return voter.subscriberCount.Load() > 0 })
		return len(idle) == 1 && replica.GetStatus().SourceCount == 2
	})
}

func TestChildStaysLiveWhileOnlyItsParentIsStale(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, store.Retention{})
	replicas := c.startTree(3)
	child := removeNodes(replicas, filterNodes(replicas, tree.IsRelay)...)[0]
	c.waitUntil("the child has a backup parent", func() bool { return child.GetStatus().SourceCount == 2 })
	parent, staleCount := slices.MaxFunc(replicas, compareChildCounts), child.getLiveness().StaleCount
	parent.options.Liveness.SetFault("test", "a fault")
	c.waitUntil("the child has moved", func() bool { return child.GetStatus().Upstream != parent.self.Name })
	require.Equal(t, staleCount, child.getLiveness().StaleCount, child.getLiveness().LastStaleReason)
}
