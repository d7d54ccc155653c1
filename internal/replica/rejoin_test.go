package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/dev/faultfs"
	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/batch/batchtest"
	"github.com/dosmark/tidemark/internal/model/clusterstate"
	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/replica/liveness"
	"github.com/dosmark/tidemark/internal/replica/tree"
	"github.com/dosmark/tidemark/internal/store"
	"github.com/dosmark/tidemark/internal/testing/knownbug"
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
	dialer.Store(c.voters[0].self.Address, c.startForeignVoter().self.Address)
	for _, replica := range replicas {
		c.waitUntil(replica.self.Name+" finds the replacement", func() bool { return len(replica.GetReplacementChannel()) > 0 })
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
	restored := c.startNode(Options{Name: "restored", Region: voterRegion, IsVoter: true, ClusterName: testClusterName}, faultfs.NewMemory(0))
	membership := &batch.Membership{Voters: []batch.Voter{{Name: "restored", Region: voterRegion, Address: restored.self.Address}}}
	require.NoError(t, restored.applyBatch(batch.BuildControl(batch.ClusterID{9}, batch.Genesis, 1, membership)))
	dialer.Store(seed.self.Address, restored.self.Address)
	seed.stop()
	c.waitUntil("the replica finds the replacement", func() bool { return len(replica.GetReplacementChannel()) > 0 })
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

func TestOneVoterProvesAReplacementOnlyAfterFleetRejoin(t *testing.T) {
	newVoterStatus := func(id batch.ClusterID, staleReason string, rejoiningIDs ...string) *peerpb.NodeStatus {
		return &peerpb.NodeStatus{IsVoter: true, MaxFormatVersion: batch.LatestFormatVersion, ClusterId: id[:], StaleReason: staleReason, RejoiningClusterIds: rejoiningIDs}
	}
	live, stale := newVoterStatus(batchtest.ClusterID, ""), newVoterStatus(batchtest.ClusterID, "no writer")
	foreign := newVoterStatus(batch.ClusterID{9}, "", batch.ClusterID{8}.String())
	successor := newVoterStatus(batch.ClusterID{9}, "", batchtest.ClusterID.String())
	type voterStatuses [3]*peerpb.NodeStatus
	cases := map[string]struct {
		voters                                          voterStatuses
		seed                                            *peerpb.NodeStatus
		isLive, failsVoterHandshake, expectsReplacement bool
		knownBugID                                      string
	}{
		"successor at a voter address":         {voters: voterStatuses{successor}, expectsReplacement: true},
		"successor and a surviving old voter":  {voters: voterStatuses{successor, stale}, expectsReplacement: true},
		"successor at a seed address":          {seed: successor, expectsReplacement: true},
		"successor before fleet rejoin":        {voters: voterStatuses{newVoterStatus(batch.ClusterID{9}, "")}, knownBugID: "K310"},
		"no fleet rejoin for this cluster":     {voters: voterStatuses{foreign}, seed: foreign},
		"node that does not prove it is voter": {voters: voterStatuses{successor}, failsVoterHandshake: true},
		"drill and a live voter":               {voters: voterStatuses{successor, live}},
		"drill during a failover":              {voters: voterStatuses{successor, stale, stale}},
		"drill at a seed address in partition": {voters: voterStatuses{stale}, seed: successor},
		"drill and a live replica":             {voters: voterStatuses{successor}, isLive: true},
	}
	for name, testCase := range cases {
		t.Run(name, func(t *testing.T) {
			unreachableAddress, voterDialer, membership := serveStatus(t, nil), new(redirectingDialer), new(batch.Membership)
			for index, status := range testCase.voters {
				address := serveStatus(t, status)
				membership.Voters = append(membership.Voters, batch.Voter{Name: fmt.Sprint("voter-", index), Region: voterRegion, Address: address})
				if testCase.failsVoterHandshake {
					voterDialer.Store(address, unreachableAddress)
				}
			}
			opened := (&testCluster{t: t}).openStore(faultfs.NewMemory(0), false)
			defer opened.Close()
			first := batchtest.NewJournal().StartEpoch(membership)
			require.NoError(t, opened.Apply(first))
			stoppedClock := new(clock.Manual)
			tracker := liveness.NewTracker(stoppedClock)
			if testCase.isLive {
				tracker.ObserveBatch(first)
			}
			require.Equal(t, testCase.isLive, tracker.GetState().Live)
			replica := New(Options{
				Seeds: []string{serveStatus(t, testCase.seed), unreachableAddress}, Store: opened, Liveness: tracker, Clock: stoppedClock,
				Network: transport.Network{Dialer: new(net.Dialer)}, VoterNetwork: transport.Network{Dialer: voterDialer},
			})
			defer replica.pool.Close()

			switch err := replica.checkClusterExists(t.Context()); {
			case testCase.expectsReplacement:
				require.ErrorAs(t, err, new(*ReplacedError))
			case testCase.knownBugID != "":
				errServing := errors.New("the replica keeps serving")
				knownbug.ExpectFailure(t, testCase.knownBugID, cmp.Or(err, errServing), errServing.Error())
			default:
				require.NoError(t, err)
			}
		})
	}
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
	})
	t.Cleanup(func() { replica.pool.Close() })
	return replica
}

func newSuccessorStatus(id, oldID batch.ClusterID) *peerpb.NodeStatus {
	return &peerpb.NodeStatus{IsVoter: true, MaxFormatVersion: batch.LatestFormatVersion, ClusterId: id[:], RejoiningClusterIds: []string{oldID.String()}}
}

type probeHookServer struct {
	fixedStatusServer
	onProbe func()
}

func (s probeHookServer) Probe(context.Context, *peerpb.ProbeRequest) (*peerpb.NodeStatus, error) {
	s.onProbe()
	return s.status, nil
}

// pollForRejoin returns the result of two polling rounds of WaitForRejoin. The seed does not allow the rejoin,
// and a voter of a third cluster, at an old voter's address, does. The replica's cluster name is testClusterName.
func pollForRejoin(t *testing.T, seedClusterName string) *peerpb.NodeStatus {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	seed := &peerpb.NodeStatus{IsVoter: true, ClusterId: []byte{8}, ClusterName: seedClusterName}
	listener, err := net.Listen("tcp", testnode.ReserveAddress(t))
	require.NoError(t, err)
	var probeCount atomic.Int32
	server := transport.NewServer(nil)
	peerpb.RegisterInspectionServer(server, probeHookServer{fixedStatusServer{status: seed}, func() {
		if probeCount.Add(1) > 2 {
			cancel()
		}
	}})
	go func() { _ = server.Serve(listener) }()
	defer server.Stop()

	replica := newIdleReplica(t, listener.Addr().String(), newSuccessorStatus(batch.ClusterID{9}, batchtest.ClusterID))
	replica.options.ClusterName = testClusterName
	return replica.WaitForRejoin(ctx, &ReplacedError{oldClusterID: batchtest.ClusterID.String(), successor: seed})
}

func TestWaitForRejoinIgnoresARetiredVoterAddress(t *testing.T) {
	t.Parallel()
	require.Nil(t, pollForRejoin(t, testClusterName))
}

func TestWaitForRejoinProbesTheOldVoterAddresses(t *testing.T) {
	t.Parallel()
	var err error
	if pollForRejoin(t, "unrelated") == nil {
		err = errors.New("the replica misses fleet rejoin")
	}
	knownbug.ExpectFailure(t, "K330", err, "misses fleet rejoin")
}

func TestWaitForRejoinSkipsAStaleVoter(t *testing.T) {
	t.Parallel()
	abandoned, restored := newSuccessorStatus(batch.ClusterID{8}, batchtest.ClusterID), newSuccessorStatus(batch.ClusterID{9}, batchtest.ClusterID)
	abandoned.StaleReason = "no writer"
	replaced := &ReplacedError{
		oldClusterID: batchtest.ClusterID.String(), successor: &peerpb.NodeStatus{Voters: []*peerpb.Peer{{Address: serveStatus(t, restored)}}},
	}
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	require.Equal(t, restored.ClusterId, newIdleReplica(t, serveStatus(t, abandoned)).WaitForRejoin(ctx, replaced).GetClusterId())
}

func TestSuccessorDoesNotDependOnProbeOrder(t *testing.T) {
	newStatus := func(id byte, clusterName string) *peerpb.NodeStatus {
		return &peerpb.NodeStatus{ClusterId: []byte{id}, ClusterName: clusterName}
	}
	restored, drill := newStatus(6, testClusterName), newStatus(7, testClusterName)
	renamed, unrelated := newStatus(8, "renamed"), newStatus(9, "unrelated")
	const slotCount = 5
	type probeStatuses [1 + slotCount]*peerpb.NodeStatus // Index 0 is the seed.
	cases := map[string]struct {
		statuses probeStatuses
		expected *peerpb.NodeStatus
	}{
		"unrelated cluster at more addresses": {probeStatuses{nil, unrelated, unrelated, restored}, restored},
		"drill at fewer addresses":            {probeStatuses{nil, drill, restored, restored}, restored},
		"drill at most addresses but no seed": {probeStatuses{restored, drill, drill, drill}, restored},
		"renamed cluster at most addresses":   {probeStatuses{nil, drill, renamed, renamed, renamed}, renamed},
	}
	for name, testCase := range cases {
		t.Run(name, func(t *testing.T) {
			replica := &Replicator{options: Options{ClusterName: testClusterName, Seeds: []string{"seed"}}}
			var results []probeResult
			for index, status := range testCase.statuses {
				if status != nil {
					results = append(results, probeResult{index: index, status: status})
				}
			}
			for offset := range results {
				require.Same(t, testCase.expected, replica.selectSuccessor(slices.Concat(results[offset:], results[:offset]), slotCount))
			}
		})
	}
}

// monitorEmptyReplica runs monitorCluster on an empty replica that has selected the cluster selectedID, and whose only seed reports seed.
func monitorEmptyReplica(t *testing.T, selectedID batch.ClusterID, seed *peerpb.NodeStatus) *Replicator {
	replica := newIdleReplica(t, serveStatus(t, seed))
	replica.selectedSeed.Store(newSuccessorStatus(selectedID, batchtest.ClusterID))
	(&testCluster{t: t}).runUntilCleanup(replica.monitorCluster)
	return replica
}

func TestEmptyRejoiningReplicaAcceptsASecondRestore(t *testing.T) {
	t.Parallel()
	firstID := batch.ClusterID{8}
	second := newSuccessorStatus(batch.ClusterID{9}, firstID)
	replica := monitorEmptyReplica(t, firstID, second)
	advanceClockUntil(t, replica, "the replica finds the replacement", func() bool { return len(replica.GetReplacementChannel()) > 0 })
	require.Equal(t, second.ClusterId, replica.WaitForRejoin(t.Context(), <-replica.GetReplacementChannel()).GetClusterId())
}

func TestEmptyReplicaKeepsItsClusterWithoutFleetRejoin(t *testing.T) {
	t.Parallel()
	firstID := batch.ClusterID{8}
	replica := monitorEmptyReplica(t, firstID, newSuccessorStatus(batch.ClusterID{9}, batchtest.ClusterID))
	advisesRejoin := func() bool {
		return strings.Contains(replica.options.Liveness.GetState().Reason, "run tidemark fleet rejoin "+firstID.String())
	}
	advanceClockUntil(t, replica, "the reason names the command", advisesRejoin)

	reachable := newSuccessorStatus(firstID, batchtest.ClusterID)
	reachable.Voters = []*peerpb.Peer{{Address: serveStatus(t, newSuccessorStatus(firstID, batchtest.ClusterID))}}
	replica.selectedSeed.Store(reachable)
	advanceClockUntil(t, replica, "the fault is cleared", func() bool { return !advisesRejoin() })
	require.Empty(t, replica.GetReplacementChannel())
}

// advanceClockUntil makes a check of monitorCluster due on a replica from newIdleReplica until condition is true.
func advanceClockUntil(t *testing.T, replica *Replicator, description string, condition func() bool) {
	(&testCluster{t: t}).waitUntil(description, func() bool {
		replica.options.Clock.(*clock.Manual).Advance(staleCheckInterval)
		return condition()
	})
}

func TestStaleSeedOfTheDiscardedClusterProvesNoReplacement(t *testing.T) {
	t.Parallel()
	discardedID := batch.ClusterID{8}
	newStatus := func(id batch.ClusterID, staleReason string) *peerpb.NodeStatus {
		return &peerpb.NodeStatus{IsVoter: true, MaxFormatVersion: batch.LatestFormatVersion, ClusterId: id[:], StaleReason: staleReason}
	}
	discarded, own := newStatus(discardedID, "no writer"), newStatus(batchtest.ClusterID, "no writer")
	rolledBack := newStatus(discardedID, "no writer")
	rolledBack.RejoiningClusterIds = []string{batchtest.ClusterID.String()}
	type voterStatuses [3]*peerpb.NodeStatus
	cases := map[string]struct {
		seed               *peerpb.NodeStatus
		voters             voterStatuses
		expectsReplacement bool
	}{
		"one voter of an abandoned restore": {own, voterStatuses{own, rolledBack}, false},
		"retired address":                   {discarded, voterStatuses{own}, false},
		"one reverted voter":                {discarded, voterStatuses{discarded}, false},
		"most voters reverted":              {discarded, voterStatuses{discarded, discarded}, false},
		"control with most voters live":     {discarded, voterStatuses{newStatus(discardedID, ""), newStatus(discardedID, "")}, true},
		"control with a live seed":          {newStatus(discardedID, ""), voterStatuses{}, true},
		"control with a third cluster":      {newStatus(batch.ClusterID{9}, "no writer"), voterStatuses{own}, true},
	}
	for name, testCase := range cases {
		t.Run(name, func(t *testing.T) {
			replica, journal := newIdleReplica(t, serveStatus(t, testCase.seed), testCase.voters[:]...), batchtest.NewJournal()
			journal.StartEpoch(replica.options.Store.GetHead().Membership)
			journal.ChangeState(clusterstate.Change{Table: clusterstate.Settings, Key: "rejoining-cluster " + discardedID.String(), Value: discardedID.String()})
			require.NoError(t, replica.options.Store.Apply(journal.Seal(nil)))
			if err := replica.checkClusterExists(t.Context()); testCase.expectsReplacement {
				require.ErrorAs(t, err, new(*ReplacedError))
			} else {
				require.NoError(t, err)
			}
		})
	}
}
