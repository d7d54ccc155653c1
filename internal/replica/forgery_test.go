package replica

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/dev/faultfs"
	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/batch/batchtest"
	"github.com/dosmark/tidemark/internal/model/clusterstate"
	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/replica/liveness"
	"github.com/dosmark/tidemark/internal/replica/snapshot"
	"github.com/dosmark/tidemark/internal/replica/tree"
	"github.com/dosmark/tidemark/internal/serving/auth"
	"github.com/dosmark/tidemark/internal/store"
	"github.com/dosmark/tidemark/internal/testing/testtls"
	"github.com/dosmark/tidemark/internal/transport"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

const policyKey = "policy"

// newSignedCluster returns a cluster whose nodes sign and verify as they do with TLS.
func newSignedCluster(t *testing.T, voterCount int, retention store.Retention) *testCluster {
	return startTestCluster(&testCluster{t: t, retention: retention, authority: testtls.NewAuthority(t.TempDir(), "")}, voterCount)
}

func (c *testCluster) addSigning(options *Options) {
	switch opened := options.Store; {
	case c.authority == nil:
	case options.IsVoter:
		options.Signer = testtls.LoadSigner(c.authority.GetFiles(auth.RoleVoter, options.Name))
	default:
		options.NewSignerCheck = c.authority.NewSignerCheck(func() *clusterstate.State { return opened.GetHead().State })
	}
}

// startForger saves genuine, and returns a node with the same journal that has forged in its place. It follows no other node.
func (c *testCluster) startForger(genuine, forged []byte) *peerpb.NodeStatus {
	forger := c.startNode(Options{Name: "forger", Region: replicaRegion, IsVoter: true}, faultfs.NewMemory(0))
	c.publishBatch(func() batch.Batch {
		for _, saved := range c.published {
			require.NoError(c.t, forger.applyBatch(saved.Batch))
		}
		forgedJournal := batchtest.NewJournal()
		forgedJournal.Builder = c.journal.GetCluster().NewBuilder(batchtest.ClusterID, c.journal.GetPrevious(), 1)
		require.NoError(c.t, forger.applyBatch(forgedJournal.BuildBatch(batchtest.Write{Key: policyKey, Value: forged})))
		return c.journal.BuildBatch(batchtest.Write{Key: policyKey, Value: genuine})
	})
	c.requireConverged(c.voters...)
	return forger.buildNodeStatus()
}

// voterDialer stands for the check of a voter's certificate.
type voterDialer struct{ cluster *testCluster }

func (d voterDialer) DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	if !slices.ContainsFunc(d.cluster.voters, func(voter *testNode) bool { return voter.self.Address == address }) {
		return nil, errors.New("the server is no voter")
	}
	return d.cluster.DialContext(ctx, network, address)
}

// newIdleReplica returns an empty replica that copies only what the test tells it to.
func (c *testCluster) newIdleReplica(upstream *peerpb.NodeStatus) *Replicator {
	options := Options{
		Name: "victim", Region: replicaRegion, Store: c.openStore(faultfs.NewMemory(0), false), Liveness: liveness.NewTracker(clock.System{}),
		Network: transport.Network{Dialer: c}, VoterNetwork: transport.Network{Dialer: voterDialer{c}}, Clock: clock.System{}, Logger: slog.New(slog.DiscardHandler),
	}
	c.addSigning(&options)
	replica := New(options)
	replica.view.Store(&tree.View{Upstream: upstream})
	c.t.Cleanup(replica.pool.Close)
	c.t.Cleanup(replica.voters.pool.Close)
	return replica
}

func (c *testCluster) installIndex(replica *Replicator, source *peerpb.Peer) error {
	transfer := replica.newIndexTransfer(source)
	return transfer.Install(c.t.Context(), func() {})
}

func TestSnapshotThatOnlyAParentHasMadeIsRefused(t *testing.T) {
	t.Parallel()
	genuine, colliding := batchtest.NewCollidingValues(1000)
	for name, forged := range map[string][]byte{"another value": []byte("allow"), "a colliding value": colliding} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newSignedCluster(t, 1, store.Retention{})
			forger := c.startForger(genuine, forged)
			replica := c.newIdleReplica(forger)
			require.ErrorIs(t, c.installIndex(replica, forger.Peer), snapshot.ErrForged)
			require.Zero(t, replica.options.Store.GetHead().Index)
			require.NoError(t, c.installIndex(replica, c.voters[0].self))
		})
	}
}

func TestSnapshotIsRefusedWhileNoVoterAnswers(t *testing.T) {
	t.Parallel()
	c := newSignedCluster(t, 1, store.Retention{})
	forger := c.startForger([]byte("deny"), []byte("allow"))
	c.voters[0].stop()
	replica := c.newIdleReplica(forger)
	require.ErrorIs(t, c.installIndex(replica, forger.Peer), errNoVoter)
	require.Zero(t, replica.options.Store.GetHead().Index)
}

func TestFetchedValueThatOnlyAParentHasMadeIsRefused(t *testing.T) {
	t.Parallel()
	c := newSignedCluster(t, 1, store.Retention{})
	genuine, forged := batchtest.NewCollidingValues(1000)
	forger := c.startForger(genuine, forged)
	replica := c.newIdleReplica(forger)
	require.NoError(t, c.installIndex(replica, c.voters[0].self))
	require.Equal(t, forger.Peer.Address, copyTopology{replica}.ListFetchSources()[0].Address)
	requireFetchedValue(t, replica, store.HeadCursor, genuine)
	require.False(t, peerpb.ContainsAddress(copyTopology{replica}.ListFetchSources(), forger.Peer.Address), "K1331")
}

func requireFetchedValue(t *testing.T, replica *Replicator, cursor uint64, expected []byte) {
	_, err := replica.options.Store.Get([]byte(policyKey), cursor, nil)
	missing, isMissing := errors.AsType[*store.MissingValueError](err)
	require.True(t, isMissing, "%v", err)
	require.NoError(t, replica.FetchValues(t.Context(), []store.ValueRef{{Key: missing.Key, Version: missing.Version}}))
	record, err := replica.options.Store.Get([]byte(policyKey), cursor, nil)
	require.NoError(t, err)
	require.Equal(t, expected, record.Value)
}

func TestSignaturesPassDownTheTree(t *testing.T) {
	t.Parallel()
	c := newSignedCluster(t, 3, store.Retention{})
	c.putKeys(10, 100)
	var dialer faultyDialer
	var replicas []*testNode
	for range 6 {
		replicas = append(replicas, c.startReplica(func(options *Options) { options.VoterNetwork.Dialer = &dialer }))
	}
	c.waitForTree(replicas)
	c.requireConverged(replicas...)
	dialer.isBroken.Store(true)
	c.putKeys(10, 100)
	c.requireConverged(replicas...)
}

// A parent that has restarted has batches without signatures, and can keep them for longer than the voters do.
func TestReplicaTakesASnapshotOfBatchesThatNoVoterCanSign(t *testing.T) {
	t.Parallel()
	c := newSignedCluster(t, 1, store.Retention{MinAge: time.Second, MaxAge: time.Second})
	c.retention = store.Retention{}
	parent := c.startReplica()
	c.waitUntilLive(parent)
	child := c.newIdleReplica(parent.buildNodeStatus())
	require.NoError(t, c.installIndex(child, parent.self))
	childIndex := child.options.Store.GetHead().Index
	c.waitUntil("the voter has trimmed the child's next batch", func() bool { return c.voters[0].getHead().TrimIndex > childIndex+1 })
	c.waitUntil("the voter has dropped its proof", func() bool { return c.voters[0].options.Store.GetProof(childIndex+1) == nil })
	parent.stop()
	parent = c.startReplicaOnDisk(parent.disk)

	needsSnapshot := func() bool {
		status, err := child.probePeer(t.Context(), parent.self, &peerpb.ProbeRequest{})
		require.NoError(t, err)
		return tree.NeedsSnapshot(childIndex, status)
	}
	c.waitUntilLive(parent)
	if parent.snapshotCount.Load() == 0 { // On a starved machine, the parent has fallen behind the voter's trim point too.
		require.False(t, needsSnapshot())
	}
	failure := make(chan error, 1)
	child.feed.Subscribe(t.Context(), newTarget(parent.self, transport.ClassJournal), false, func(err error) { failure <- err })
	require.Error(t, <-failure)
	require.Equal(t, childIndex, child.options.Store.GetHead().Index)
	require.True(t, needsSnapshot())
}

// K1222: the tree would otherwise offer the same source again, and no replica could take its position as the region's relay.
func TestSourceOfAForgedSnapshotIsNotOfferedAgain(t *testing.T) {
	t.Parallel()
	c := newSignedCluster(t, 1, store.Retention{})
	forger := c.startForger([]byte("deny"), []byte("allow"))
	replica := c.newIdleReplica(forger)
	require.ErrorIs(t, replica.installSnapshot(t.Context(), forger, func() {}), snapshot.ErrForged)
	_, err := replica.probePeer(t.Context(), forger.Peer, &peerpb.ProbeRequest{})
	require.ErrorContains(t, err, "has recently sent forged data")
}

// K1220: a voter's answer from before the upgrade does not count for a later snapshot.
func TestEarlierAnswerOfAVoterWaivesNoSnapshotHash(t *testing.T) {
	t.Parallel()
	c := newSignedCluster(t, 1, store.Retention{})
	forger := c.startForger([]byte("deny"), []byte("allow"))
	c.voters[0].stop()
	replica := c.newIdleReplica(forger)
	replica.voters.precedesSignatures.Store(true)
	require.ErrorIs(t, c.installIndex(replica, forger.Peer), errNoVoter)
}

// K1221, K1330
func TestValueWithoutASecureHashComesFromAVoter(t *testing.T) {
	t.Parallel()
	for name, isOverwritten := range map[string]bool{"current": false, "overwritten": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := &testCluster{t: t, authority: testtls.NewAuthority(t.TempDir(), ""), journal: batchtest.NewVersion1Journal()}
			c.journal.Upgrade(batch.FormatVersion4)
			startTestCluster(c, 1)
			genuine, forged := batchtest.NewCollidingValues(1000)
			replica := c.newIdleReplica(c.startForger(genuine, forged))
			require.NoError(t, c.installIndex(replica, c.voters[0].self))
			cursor := replica.options.Store.GetHead().Cursor
			c.publishBatch(func() batch.Batch {
				if c.journal.Upgrade(batch.FormatVersion5); isOverwritten {
					c.journal.AppendTransaction(batch.Entry{}, batchtest.Write{Key: policyKey, Value: []byte("later")})
				}
				return c.journal.Seal(nil)
			})
			replica.feed.Subscribe(t.Context(), newTarget(c.voters[0].self, transport.ClassJournal), false, func(error) {})
			c.waitUntil("the replica has the upgrade", func() bool { return replica.options.Store.GetHead().HasSecureHashes() })
			requireFetchedValue(t, replica, cursor, genuine)
		})
	}
}

func TestSnapshotThatOutlastsTheUpgradeNeedsAHash(t *testing.T) {
	t.Parallel()
	c := newSignedCluster(t, 1, store.Retention{})
	forger := c.startForger([]byte("deny"), []byte("allow"))
	replica := c.newIdleReplica(forger)
	transfer, isUpgraded := replica.newIndexTransfer(forger.Peer), false
	transfer.FetchHash = func(ctx context.Context, index uint64) (hash []byte, err error) {
		if isUpgraded {
			hash, err = replica.voters.fetchSnapshotHash(ctx, index)
		}
		isUpgraded = true
		return hash, err
	}
	require.ErrorIs(t, transfer.Install(t.Context(), func() {}), snapshot.ErrForged)
}

// K1331
func TestCopyLeavesASourceOfForgedValues(t *testing.T) {
	t.Parallel()
	c := newSignedCluster(t, 1, store.Retention{})
	genuine, forged := batchtest.NewCollidingValues(1000)
	forger := c.startForger(genuine, forged)
	forger.IsVoter = false
	replica := c.newIdleReplica(forger)
	require.NoError(t, c.installIndex(replica, c.voters[0].self))
	require.Len(t, copyTopology{replica}.ListCopySources(), 1, "only a relay copies from voters")

	c.runUntilCleanup(replica.copier.Run)
	c.waitUntil("the replica is complete", func() bool { return replica.options.Store.GetHead().IsComplete() })
	record, err := replica.options.Store.Get([]byte(policyKey), store.HeadCursor, nil)
	require.NoError(t, err)
	require.Equal(t, genuine, record.Value)
	require.ErrorContains(t, replica.checkForger(forger.Peer), "has recently sent forged data")
}
