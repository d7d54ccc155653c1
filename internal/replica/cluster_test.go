package replica

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/dev/faultfs"
	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/store"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

// startForeignVoter starts the only voter of another cluster.
func (c *testCluster) startForeignVoter() *testNode {
	foreign := c.startNode(Options{Name: "foreign", Region: voterRegion, IsVoter: true, ClusterName: "other"}, faultfs.NewMemory(0))
	membership := &batch.Membership{Voters: []batch.Voter{{Name: "foreign", Region: voterRegion, Address: foreign.self.Address}}}
	require.NoError(c.t, foreign.applyBatch(batch.BuildControl(batch.ClusterID{9}, batch.Genesis, 1, membership)))
	return foreign
}

func withSeeds(seeds ...*testNode) func(*Options) {
	return func(options *Options) {
		options.Seeds = nil
		for _, seed := range seeds {
			options.Seeds = append(options.Seeds, seed.self.Address)
		}
	}
}

func withClusterName(name string) func(*Options) {
	return func(options *Options) { options.ClusterName = name }
}

func TestEmptyReplicaDoesNotGuessWhenSeedsDisagree(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 2, store.Retention{})
	c.putKeys(10, 10)
	seeds := withSeeds(c.voters[0], c.startForeignVoter(), c.voters[1])
	for _, voter := range c.voters {
		c.addLink(voter, 30*time.Millisecond) // The foreign seed answers first.
	}
	unnamed, named := c.startReplica(seeds), c.startReplica(seeds, withClusterName(testClusterName))
	c.requireConverged(named)
	c.waitUntil("the reason names the disagreement", func() bool {
		require.Zero(t, unnamed.getHead().ClusterID)
		return strings.Contains(unnamed.getLiveness().Reason, "the seeds disagree")
	})

	for _, voter := range c.voters {
		voter.stop()
	}
	require.Never(t, func() bool { return !unnamed.getHead().ClusterID.IsZero() }, time.Second, 10*time.Millisecond)
}

func TestEmptyReplicaDoesNotJoinTheOnlySeedThatAnswers(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 2, store.Retention{})
	for _, voter := range c.voters {
		voter.stop()
	}
	replica := c.startReplica(withSeeds(c.voters[0], c.voters[1], c.startForeignVoter()))
	c.waitUntil("the reason names the missing majority", func() bool {
		require.Zero(t, replica.getHead().ClusterID)
		return strings.Contains(replica.getLiveness().Reason, "only 1 of 3 seeds")
	})
}

func TestSeedThatDoesNotAnswerCountsIfTheClusterListsIt(t *testing.T) {
	selected := &peerpb.NodeStatus{ClusterId: []byte{1}, Voters: []*peerpb.Peer{{Address: "a"}, {Address: "b"}}}
	require.NoError(t, checkSeedMajority([]string{"alias-of-a", "b", "c"}, []*peerpb.NodeStatus{selected, nil, nil}, selected))
	require.ErrorContains(t, checkSeedMajority([]string{"a", "c"}, []*peerpb.NodeStatus{selected, nil}, selected), "only 1 of 2 seeds")
}

func TestRunningReplicaSkipsForeignSeed(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, store.Retention{})
	replica := c.startReplica()
	c.waitUntilLive(replica)
	replica.stop()
	link := c.addLink(c.voters[0], 30*time.Millisecond)
	replica = c.startReplicaOnDisk(replica.disk, withSeeds(c.startForeignVoter(), c.voters[0]))
	c.waitUntilLive(replica)

	link.SetBlocked(true, true)
	require.Never(t, func() bool { return len(replica.result) > 0 }, 4*time.Second, 10*time.Millisecond)
	link.SetBlocked(false, false)
	c.waitUntilLive(replica)
}

func TestReplicaStopsIfItsDataIsNotOfTheNamedCluster(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, store.Retention{})
	replica := c.startReplica()
	c.waitUntilLive(replica)
	replica.stop()
	replica = c.startReplicaOnDisk(replica.disk, withClusterName("other"))
	c.waitUntil("the replica has stopped", func() bool { return len(replica.result) > 0 })
	require.ErrorIs(t, <-replica.result, store.ErrClusterMismatch)
}

func TestBlankVoterDoesNotCatchUpFromAnotherCluster(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, store.Retention{})
	c.putKeys(10, 10)
	blank := c.startNode(Options{Name: "blank", Region: voterRegion, IsVoter: true, ClusterName: testClusterName}, faultfs.NewMemory(0))
	require.NoError(t, blank.CatchUp(t.Context(), []string{c.startForeignVoter().self.Address, c.voters[0].self.Address}))
	require.Equal(t, c.voters[0].getHead().ClusterID, blank.getHead().ClusterID)
}

func TestVoterOfNewClusterContradictsOtherSeeds(t *testing.T) {
	voter := &peerpb.Peer{Name: "voter-1"}
	running := &peerpb.NodeStatus{ClusterId: []byte{1}, ClusterName: "staging", Voters: []*peerpb.Peer{voter}}
	_, err := selectSeed([]*peerpb.NodeStatus{running, {Peer: voter, IsVoter: true, ClusterName: "production"}}, "")
	require.ErrorContains(t, err, "the seeds disagree")
	selected, err := selectSeed([]*peerpb.NodeStatus{running, nil, {Peer: voter, IsVoter: true, ClusterName: "staging"}}, "")
	require.NoError(t, err)
	require.Same(t, running, selected)
}

func TestBlankVoterWithoutASlotDoesNotContradictALiveClusterOfItsName(t *testing.T) {
	blank := &peerpb.NodeStatus{Peer: &peerpb.Peer{Name: "replaced"}, IsVoter: true, ClusterName: "policy", StaleReason: "no data"}
	live := &peerpb.NodeStatus{ClusterId: []byte{1}, ClusterName: "policy"}
	stale := &peerpb.NodeStatus{ClusterId: []byte{1}, ClusterName: "policy", StaleReason: "no writer"}
	for _, clusterName := range []string{"", "policy"} {
		selected, err := selectSeed([]*peerpb.NodeStatus{blank, live, stale}, clusterName)
		require.NoError(t, err)
		require.Equal(t, live.ClusterId, selected.GetClusterId())
		_, err = selectSeed([]*peerpb.NodeStatus{blank, stale}, clusterName)
		require.ErrorContains(t, err, "the seeds disagree", "a new cluster may be replacing the stale one")
	}
	blank.ClusterName = "other"
	_, err := selectSeed([]*peerpb.NodeStatus{blank, live}, "")
	require.ErrorContains(t, err, "the seeds disagree")
}
