package replica

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/replica/tree"
	"github.com/dosmark/tidemark/internal/store"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

// startTree starts replicaCount replicas at once, and waits until they have formed a tree.
func (c *testCluster) startTree(replicaCount int) []*testNode {
	c.t.Helper()
	var replicas []*testNode
	for range replicaCount {
		replicas = append(replicas, c.startReplica())
	}
	c.waitForTree(replicas)
	return replicas
}

// waitForTree waits until all replicas are live and rooted, under the full number of relays.
func (c *testCluster) waitForTree(replicas []*testNode) {
	c.t.Helper()
	c.waitUntil("the tree has formed", func() bool {
		rooted := filterNodes(replicas, func(status *peerpb.NodeStatus) bool {
			require.LessOrEqual(c.t, len(status.Children), tree.MaxChildren)
			return status.IsLive() && tree.IsRooted(status)
		})
		return len(rooted) == len(replicas) && len(filterNodes(replicas, tree.IsRelay)) == min(len(replicas), tree.RelayCount)
	})
}

func removeNodes(nodes []*testNode, removed ...*testNode) []*testNode {
	return slices.DeleteFunc(slices.Clone(nodes), func(node *testNode) bool { return slices.Contains(removed, node) })
}

func compareChildCounts(a, b *testNode) int {
	return a.GetStatus().ChildCount - b.GetStatus().ChildCount
}

func TestEmptyRegionCrossesWANOnce(t *testing.T) {
	const keyCount, valueSize = 1000, 1000
	c := newTestCluster(t, 3, store.Retention{})
	c.putKeys(keyCount, valueSize)
	replicas := c.startTree(12)
	c.requireConverged(replicas...)

	crossers := filterNodes(replicas, func(status *peerpb.NodeStatus) bool { return status.WanBootstrapBytes > 0 })
	require.Len(t, crossers, 1)
	require.Less(t, crossers[0].wanBootstrapBytes.Load(), uint64(keyCount*valueSize*5/4))
	fleet := replicas[0].WalkFleet(t.Context())
	require.Len(t, fleet, len(replicas)+len(c.voters))
}

func TestSeedMayBeAnyNode(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3, store.Retention{})
	c.putKeys(10, 10)
	elsewhere := c.startReplica(func(options *Options) { options.Region = "elsewhere" })
	first := c.startReplica(func(options *Options) { options.Seeds = []string{elsewhere.self.Address} })
	c.requireConverged(first)
	second := c.startReplica(func(options *Options) { options.Seeds = []string{first.self.Address} })
	c.requireConverged(second)
	require.Empty(t, elsewhere.GetChildren(), "the tree must not cross regions")
	require.Zero(t, second.wanBootstrapBytes.Load())
}

func TestTreeSurvivesLossOfBothRelays(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3, store.Retention{})
	stopLoad := c.startLoad(100)
	replicas := c.startTree(12)
	for range 2 {
		relays := filterNodes(replicas, tree.IsRelay)
		for _, relay := range relays {
			relay.stop()
		}
		replicas = removeNodes(replicas, relays...)
		c.waitForTree(replicas)
	}
	stopLoad()
	c.requireConverged(replicas...)
}

// A replica that is promoted keeps its children at first.
func TestNoReplicaKeepsSendingMoreThanFourCopiesOfTheJournal(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3, store.Retention{})
	defer c.startLoad(100)()
	replicas := c.startTree(14)
	for range 2 {
		c.waitUntil("each relay has at most three children beside the other relay", func() bool {
			relays := filterNodes(replicas, tree.IsRelay)
			return len(relays) == tree.RelayCount && slices.MaxFunc(relays, compareChildCounts).GetStatus().ChildCount <= 3
		})
		relay := filterNodes(replicas, tree.IsRelay)[0]
		relay.stop()
		replicas = removeNodes(replicas, relay)
		c.waitForTree(replicas)
	}
}

func TestLeavingNodeHandsOverItsChildren(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3, store.Retention{})
	stopLoad := c.startLoad(100)
	replicas := c.startTree(6)
	for len(replicas) > 1 {
		relay := slices.MaxFunc(filterNodes(replicas, tree.IsRelay), compareChildCounts)
		relay.Leave(t.Context())
		replicas = removeNodes(replicas, relay)
		c.waitUntil("the children have moved while their parent still runs", func() bool { return relay.subscriberCount.Load() == 0 })
		relay.stop()
		c.waitForTree(replicas)
	}
	stopLoad()
	c.requireConverged(replicas...)
}

func TestRelayFollowsVoterThatDeliversSoonest(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3, store.Retention{})
	nearest, middle, farthest := c.voters[0], c.voters[1], c.voters[2]
	c.addLink(middle, 30*time.Millisecond)
	c.addLink(farthest, 60*time.Millisecond)
	nearest.watermarkDelay.Store(int64(200 * time.Millisecond))
	middle.watermarkDelay.Store(int64(200 * time.Millisecond))
	relay := c.startReplica()
	c.waitUntil("the relay follows the farthest voter", func() bool { return relay.GetStatus().Upstream == farthest.self.Name })

	// The writer moves, and with it the time at which each voter learns the watermark.
	middle.watermarkDelay.Store(0)
	farthest.watermarkDelay.Store(int64(200 * time.Millisecond))
	c.startEpoch()
	c.waitUntil("the relay follows the middle voter", func() bool { return relay.GetStatus().Upstream == middle.self.Name })
}

func TestOldSubscriptionLastsUntilTheNewOneKeepsUp(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 2, store.Retention{})
	old, next := c.voters[0], c.voters[1]
	next.watermarkDelay.Store(int64(200 * time.Millisecond))
	dialer := &faultyDialer{address: next.self.Address}
	relay := c.startReplica(func(options *Options) { options.Network.Dialer = dialer })
	c.waitUntilLive(relay) // Its first upstream is only the voter that admits it, until the voters' first reports.
	c.waitUntil("the relay follows the faster voter", func() bool {
		return relay.GetStatus().Upstream == old.self.Name && old.subscriberCount.Load() > 0
	})

	dialer.isSlow.Store(true)
	stopLoad := c.startLoad(5000)
	next.watermarkDelay.Store(0)
	old.isLeaving.Store(true)
	c.waitUntil("the relay has moved", func() bool { return relay.GetStatus().Upstream == next.self.Name })
	require.Never(t, func() bool { return old.subscriberCount.Load() == 0 }, 3*time.Second, 10*time.Millisecond)
	stopLoad()
	dialer.isSlow.Store(false)
	c.waitUntil("the old subscription has ended", func() bool { return old.subscriberCount.Load() == 0 })
}

func TestRelayLeavesVoterThatFailsOrIsCutOff(t *testing.T) {
	t.Parallel()
	faults := map[string]func(*testCluster, *testNode, func(bool, bool)){
		"storage failure": func(_ *testCluster, voter *testNode, _ func(bool, bool)) {
			voter.options.Liveness.SetFault("storage", "sync failed")
		},
		"crash":     func(_ *testCluster, voter *testNode, _ func(bool, bool)) { voter.stop() },
		"partition": func(_ *testCluster, _ *testNode, setBlocked func(bool, bool)) { setBlocked(true, true) },
	}
	for name, injectFault := range faults {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newTestCluster(t, 2, store.Retention{})
			failing, healthy := c.voters[0], c.voters[1]
			healthy.watermarkDelay.Store(int64(200 * time.Millisecond))
			link := c.addLink(failing, 0)
			relay := c.startReplica()
			c.waitUntil("the relay follows the faster voter", func() bool { return relay.GetStatus().Upstream == failing.self.Name })
			c.waitUntilLive(relay)
			injectFault(c, failing, link.SetBlocked)
			c.waitUntil("the relay follows the healthy voter", func() bool { return relay.GetStatus().Upstream == healthy.self.Name })
			c.waitUntilLive(relay)
		})
	}
}

func TestRelaysHideEachOthersStalledLink(t *testing.T) {
	c := newTestCluster(t, 1, store.Retention{})
	dialer := &faultyDialer{address: c.voters[0].self.Address}
	slow := c.startReplica(func(options *Options) { options.Network.Dialer = dialer })
	c.waitForTree([]*testNode{slow, c.startReplica()})
	dialer.isSlow.Store(true)
	// The slow link would need minutes for this.
	c.putKeys(50, 1<<20)
	c.requireConverged(slow)
}

func TestReplicaWithFullDiskIsStaleAndLosesItsChildren(t *testing.T) {
	c := newTestCluster(t, 1, store.Retention{})
	replicas := c.startTree(4)
	full := slices.MaxFunc(replicas, compareChildCounts)
	full.disk.SetFull(true)
	c.putKeys(100, 256<<10) // More than the store keeps in memory.
	c.waitUntil("the reason names the disk", func() bool { return strings.Contains(full.getLiveness().Reason, "cannot store batches") })
	c.requireConverged(removeNodes(replicas, full)...)
	full.disk.Heal()
	c.requireConverged(full)
	c.waitUntilLive(replicas...)
}

func TestUnreachableSeedIsNamedInTheStaleReason(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, store.Retention{})
	c.voters[0].stop()
	replica := c.startReplica()
	c.waitUntil("the reason names the seed", func() bool { return strings.Contains(replica.getLiveness().Reason, c.voters[0].self.Address) })
}

func TestEveryLevelGoesStaleWithItsReason(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, store.Retention{})
	replicas := c.startTree(8)
	waitForReason := func(reason string) {
		for _, replica := range replicas {
			c.waitUntil("the reason is "+reason, func() bool { return strings.Contains(replica.getLiveness().Reason, reason) })
		}
	}
	c.voters[0].options.Liveness.SetFault("storage", "sync failed")
	waitForReason("sync failed")
	c.voters[0].options.Liveness.ClearFault("storage")
	c.waitUntilLive(replicas...)
	c.isHalted.Store(true)
	waitForReason("no saved batch")
	c.isHalted.Store(false)
	c.waitUntilLive(replicas...)
}

// Schedule 10: an orphan that attached to its own descendant could keep reporting live.
func TestSchedule10OrphanedRegionStaysStaleAndAcyclic(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, store.Retention{})
	link := c.addLink(c.voters[0], 0)
	replicas := c.startTree(7)
	link.SetBlocked(true, true)
	c.waitUntil("no replica is rooted or live", func() bool {
		return len(filterNodes(replicas, func(status *peerpb.NodeStatus) bool { return status.IsLive() || tree.IsRooted(status) })) == 0
	})
	require.Never(t, func() bool {
		return len(filterNodes(replicas, func(status *peerpb.NodeStatus) bool {
			return status.IsLive() || peerpb.ContainsAddress(status.Path, status.Peer.Address)
		})) > 0
	}, 2*time.Second, 5*time.Millisecond)
	link.SetBlocked(false, false)
	c.waitForTree(replicas)
}

// Schedule 10: batches keep arriving over a link that is slower than the stream, so silence never shows the lag.
func TestSchedule10SlowLinkMakesReplicaStale(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, store.Retention{})
	dialer := &faultyDialer{address: c.voters[0].self.Address}
	relay := c.startReplica(func(options *Options) { options.Network.Dialer = dialer })
	c.waitUntilLive(relay)
	dialer.isSlow.Store(true)
	stopLoad := c.startLoad(10_000)
	c.waitUntil("the replica is 2 s behind", func() bool { return c.measureTrueLag(relay) > 2*time.Second })
	index := relay.getHead().Index
	c.waitUntil("batches still arrive, and the reason is the lag", func() bool {
		isFarBehind := c.measureTrueLag(relay) > 2*time.Second
		state := relay.getLiveness()
		assert.False(t, isFarBehind && state.Live, "the replica is live more than 2 s behind")
		return relay.getHead().Index > index+10 && strings.Contains(state.Reason, "behind")
	})
	stopLoad()
	dialer.isSlow.Store(false)
	c.waitUntilLive(relay)
}
