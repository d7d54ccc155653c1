package replica

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/dev/faultfs"
	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/batch/batchtest"
	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/replica/liveness"
	"github.com/dosmark/tidemark/internal/replica/tree"
	"github.com/dosmark/tidemark/internal/store"
	"github.com/dosmark/tidemark/internal/testing/testnode"
	"github.com/dosmark/tidemark/internal/transport"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

// redirectingDialer maps an address to the one that is dialed in its place.
type redirectingDialer struct{ sync.Map }

func (d *redirectingDialer) DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	if target, exists := d.Load(address); exists {
		address = target.(string)
	}
	return new(net.Dialer).DialContext(ctx, network, address)
}

func TestChildOfAReplacedReplicaFindsTheReplacement(t *testing.T) {
	t.Parallel()
	c, dialer := newTestCluster(t, 1, store.Retention{}), new(redirectingDialer)
	var replicas []*testNode
	for range tree.RelayCount + 1 {
		replica := c.startReplica(func(options *Options) { options.Network.Dialer = dialer })
		c.waitUntilLive(replica)
		replicas = append(replicas, replica)
	}

	c.voters[0].stop()
	dialer.Store(c.voters[0].self.Address, serveStatus(t, newSuccessorStatus(batch.ClusterID{9}, batchtest.ClusterID)))
	for _, replica := range replicas {
		c.waitUntil(replica.self.Name+" finds the replacement", func() bool { return len(replica.GetRejoinChannel()) > 0 })
	}
}

func TestReplicaOfASurvivingOldVoterFindsTheReplacement(t *testing.T) {
	t.Parallel()
	c, dialer := newTestCluster(t, 1, store.Retention{}), new(redirectingDialer)
	seed := c.startReplica(func(options *Options) { options.Region = "other" })
	c.waitUntilLive(seed)
	replica := c.startReplica(withSeeds(seed), func(options *Options) { options.Network.Dialer = dialer })
	c.waitUntilLive(replica)

	c.isHalted.Store(true)
	dialer.Store(seed.self.Address, serveStatus(t, newSuccessorStatus(batch.ClusterID{9}, batchtest.ClusterID)))
	seed.stop()
	c.waitUntil("the replica finds the replacement", func() bool { return len(replica.GetRejoinChannel()) > 0 })
}

type fixedStatusServer struct {
	peerpb.UnimplementedInspectionServer
	status *peerpb.NodeStatus
}

func (s fixedStatusServer) Probe(context.Context, *peerpb.ProbeRequest) (*peerpb.NodeStatus, error) {
	return s.status, nil
}

// serveStatus returns an address that answers probes with status, or refuses connections if status is nil.
func serveStatus(t *testing.T, status *peerpb.NodeStatus) string {
	address := testnode.ReserveAddress(t)
	if status == nil {
		return address
	}
	listener, err := net.Listen("tcp", address)
	require.NoError(t, err)
	server := transport.NewServer(nil)
	peerpb.RegisterInspectionServer(server, fixedStatusServer{status: status})
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	return address
}

func TestRejoiningReplicaJoinsItsSuccessorWhateverItsSeedsReport(t *testing.T) {
	t.Parallel()
	cases := map[string]func(c *testCluster) []string{
		"unreachable seed":        func(*testCluster) []string { return []string{serveStatus(t, nil)} },
		"seed of another cluster": func(c *testCluster) []string { return []string{c.startForeignVoter().self.Address} },
		"seeds disagree": func(c *testCluster) []string {
			return []string{c.voters[0].self.Address, c.startForeignVoter().self.Address}
		},
		"minority of the seeds": func(c *testCluster) []string {
			return []string{c.voters[0].self.Address, serveStatus(t, nil), serveStatus(t, nil)}
		},
	}
	for name, startSeeds := range cases {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newTestCluster(t, 1, store.Retention{})
			c.waitUntilLive(c.voters[0])
			seeds, successor := startSeeds(c), c.voters[0].buildNodeStatus()
			replica := c.startReplica(func(options *Options) { options.Seeds, options.Successor = seeds, successor })
			require.Equal(t, batchtest.ClusterID[:], replica.getClusterID())
			c.waitUntilLive(replica)
			require.Equal(t, batchtest.ClusterID, replica.options.Store.GetHead().ClusterID)
		})
	}
}

func TestRejoiningReplicaIgnoresASuccessorWithAnotherClusterName(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, store.Retention{})
	successor := c.startForeignVoter().buildNodeStatus()
	replica := c.startReplica(func(options *Options) { options.ClusterName, options.Successor = testClusterName, successor })
	require.NotEqual(t, successor.ClusterId, replica.getClusterID())
	c.waitUntilLive(replica)
}

// newIdleReplica returns a Replicator that is not running, with one voter in its store's membership per element of voterStatuses.
func newIdleReplica(t *testing.T, seedAddress string, voterStatuses ...*peerpb.NodeStatus) *Replicator {
	membership := new(batch.Membership)
	for index, status := range voterStatuses {
		membership.Voters = append(membership.Voters, batch.Voter{Name: fmt.Sprint("voter-", index), Region: voterRegion, Address: serveStatus(t, status)})
	}
	opened := (&testCluster{t: t}).openStore(faultfs.NewMemory(0), false)
	t.Cleanup(func() { _ = opened.Close() })
	if len(voterStatuses) > 0 {
		require.NoError(t, opened.Apply(batchtest.NewJournal().StartEpoch(membership)))
	}
	stoppedClock, network := new(clock.Manual), transport.Network{Dialer: new(net.Dialer)}
	replica := New(Options{
		Seeds: []string{seedAddress}, Store: opened, Liveness: liveness.NewTracker(stoppedClock), Clock: stoppedClock, Network: network, VoterNetwork: network,
		Logger: slog.New(slog.DiscardHandler),
	})
	t.Cleanup(func() { replica.pool.Close() })
	return replica
}

func newSuccessorStatus(id, oldID batch.ClusterID) *peerpb.NodeStatus {
	return &peerpb.NodeStatus{IsVoter: true, MaxFormatVersion: batch.LatestFormatVersion, ClusterId: id[:], RejoiningClusterIds: []string{oldID.String()}}
}

func newRestoredStatus(id batch.ClusterID) *peerpb.NodeStatus {
	return &peerpb.NodeStatus{IsVoter: true, MaxFormatVersion: batch.LatestFormatVersion, ClusterId: id[:], LineageId: batchtest.ClusterID.String()}
}

// runFirstCheck returns the reason from the first round of monitorCluster on a replica from newIdleReplica.
func runFirstCheck(t *testing.T, replica *Replicator) (reason string) {
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	replica.options.SetReplaced = func(newReason string) {
		reason = newReason
		cancel()
	}
	replica.monitorCluster(ctx)
	require.ErrorIs(t, ctx.Err(), context.Canceled)
	return reason
}

func TestOneRestoredVoterStopsReadsBeforeFleetRejoin(t *testing.T) {
	t.Parallel()
	replica := newIdleReplica(t, serveStatus(t, nil), newRestoredStatus(batch.ClusterID{9}), nil, nil)
	require.Contains(t, runFirstCheck(t, replica), "run tidemark fleet rejoin "+batchtest.ClusterID.String())
	require.Empty(t, replica.GetRejoinChannel())
}

func TestReplicaThatReachesNoRestoredNodeKeepsServing(t *testing.T) {
	t.Parallel()
	require.Empty(t, runFirstCheck(t, newIdleReplica(t, serveStatus(t, nil), nil, nil, nil)))
}

func TestReplicaFindsMovedVotersThroughASeed(t *testing.T) {
	t.Parallel()
	seed := newRestoredStatus(batch.ClusterID{9})
	seed.IsVoter, seed.Voters = false, []*peerpb.Peer{{Address: serveStatus(t, newRestoredStatus(batch.ClusterID{9}))}}
	require.NotEmpty(t, runFirstCheck(t, newIdleReplica(t, serveStatus(t, seed), nil, nil, nil)))
}

func TestOtherClustersDoNotHideFleetRejoin(t *testing.T) {
	t.Parallel()
	unrelated, successor := newSuccessorStatus(batch.ClusterID{7}, batch.ClusterID{6}), newSuccessorStatus(batch.ClusterID{9}, batchtest.ClusterID)
	abandoned := newSuccessorStatus(batch.ClusterID{8}, batchtest.ClusterID)
	abandoned.StaleReason = "no writer"
	replica := newIdleReplica(t, serveStatus(t, unrelated), unrelated, abandoned, successor)
	runFirstCheck(t, replica)
	require.Len(t, replica.GetRejoinChannel(), 1)
	require.Equal(t, successor.ClusterId, (<-replica.GetRejoinChannel()).ClusterId)
}

func TestNodeThatDoesNotProveItIsAVoterReplacesNothing(t *testing.T) {
	t.Parallel()
	address, voterDialer := serveStatus(t, newSuccessorStatus(batch.ClusterID{9}, batchtest.ClusterID)), new(redirectingDialer)
	voterDialer.Store(address, serveStatus(t, nil))
	replica := newIdleReplica(t, address, nil)
	replica.options.VoterNetwork.Dialer = voterDialer
	require.Empty(t, runFirstCheck(t, replica))
}

func TestEmptyRejoiningReplicaAcceptsASecondRestore(t *testing.T) {
	t.Parallel()
	firstID := batch.ClusterID{8}
	replica := newIdleReplica(t, serveStatus(t, newSuccessorStatus(batch.ClusterID{9}, firstID)))
	replica.selectedSeed.Store(newSuccessorStatus(firstID, batchtest.ClusterID))
	runFirstCheck(t, replica)
	require.Len(t, replica.GetRejoinChannel(), 1)
}
