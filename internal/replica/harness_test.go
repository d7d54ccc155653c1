package replica

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/dosmark/tidemark/internal/dev/faultfs"
	"github.com/dosmark/tidemark/internal/dev/netfault"
	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/batch/batchtest"
	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/platform/syncutil"
	"github.com/dosmark/tidemark/internal/replica/liveness"
	"github.com/dosmark/tidemark/internal/store"
	"github.com/dosmark/tidemark/internal/testing/testnode"
	"github.com/dosmark/tidemark/internal/testing/testtls"
	"github.com/dosmark/tidemark/internal/transport"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

const (
	testClusterName = "test"
	voterRegion     = "home"
	replicaRegion   = "edge"
	testTimeout     = 30 * time.Second
)

// shortRetention trims all but the last moments of history.
var shortRetention = store.Retention{MinAge: 500 * time.Millisecond, MaxAge: 500 * time.Millisecond}

// testCluster has real stores, replicas and sockets. In place of consensus, it
// applies the batches of one journal to the stores of its voters.
//
// Tests that move many megabytes, or depend on short retention, do not run in
// parallel: on two cores they would starve each other past the protocol's timeouts.
type testCluster struct {
	t         *testing.T
	retention store.Retention
	voters    []*testNode
	// authority is nil unless the nodes sign batches.
	authority *testtls.Authority
	// links maps an address to the *netfault.Link over which all nodes dial it.
	links        sync.Map
	replicaCount atomic.Int64
	isHalted     atomic.Bool

	mutex   sync.Mutex
	journal *batchtest.Journal
	random  *rand.ChaCha8
	// published holds every batch, with the time at which it was saved.
	published []publishedBatch
	appended  syncutil.Signal
}

type publishedBatch struct {
	batch.Batch
	savedAt time.Time
}

type testNode struct {
	*Replicator
	disk   *faultfs.Memory
	server *grpc.Server
	// stop ends the node without a handover. It is idempotent.
	stop func()
	// result receives what Run returned.
	result chan error
	// watermarkDelay is how long after a batch is saved a voter learns of it.
	watermarkDelay atomic.Int64
}

func newTestCluster(t *testing.T, voterCount int, retention store.Retention) *testCluster {
	t.Helper()
	return startTestCluster(&testCluster{t: t, retention: retention}, voterCount)
}

func startTestCluster(c *testCluster, voterCount int) *testCluster {
	c.journal, c.random = cmp.Or(c.journal, batchtest.NewJournal()), rand.NewChaCha8([32]byte{})
	for index := range voterCount {
		voter := c.startNode(Options{Name: fmt.Sprint("voter-", index), Region: voterRegion, IsVoter: true, ClusterName: testClusterName}, faultfs.NewMemory(0))
		c.voters = append(c.voters, voter)
		c.runUntilCleanup(func(ctx context.Context) { c.feedVoter(ctx, voter) })
	}
	c.startEpoch()
	c.runUntilCleanup(func(ctx context.Context) {
		for ; ctx.Err() == nil; clock.Sleep(ctx, 50*time.Millisecond) {
			if !c.isHalted.Load() {
				c.writeBatch()
			}
		}
	})
	return c
}

// runUntilCleanup starts run, and returns an idempotent function that ends it early.
func (c *testCluster) runUntilCleanup(run func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var group sync.WaitGroup
	group.Go(func() { run(ctx) })
	stop = func() {
		cancel()
		group.Wait()
	}
	c.t.Cleanup(stop)
	return stop
}

func (c *testCluster) feedVoter(ctx context.Context, voter *testNode) {
	for next := 0; ctx.Err() == nil; {
		appended := c.appended.GetChannel()
		c.mutex.Lock()
		pending := c.published[next:]
		c.mutex.Unlock()
		for _, saved := range pending {
			time.Sleep(time.Until(saved.savedAt.Add(time.Duration(voter.watermarkDelay.Load()))))
			if voter.applyBatch(saved.Batch) != nil {
				return // The test has stopped the voter.
			}
		}
		next += len(pending)
		syncutil.Wait(ctx, appended, testTimeout)
	}
}

func (c *testCluster) publishBatch(build func() batch.Batch) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.published = append(c.published, publishedBatch{build(), time.Now()})
	c.appended.Broadcast()
}

func (c *testCluster) startEpoch() {
	membership := &batch.Membership{EpochCause: &batch.EpochCause{Planned: true}}
	for _, voter := range c.voters {
		membership.Voters = append(membership.Voters, batch.Voter{Name: voter.self.Name, Region: voterRegion, Address: voter.self.Address})
	}
	c.publishBatch(func() batch.Batch { return c.journal.StartEpoch(membership) })
}

func (c *testCluster) writeBatch(writes ...batchtest.Write) {
	c.publishBatch(func() batch.Batch { return c.journal.BuildBatch(writes...) })
}

func formatKey(index int) string { return fmt.Sprintf("key-%06d", index) }

func (c *testCluster) generateValue(size int) []byte {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	value := make([]byte, size)
	_, _ = c.random.Read(value)
	return value
}

// putKeys writes a new value to each of the first keyCount keys, and waits for the voters.
func (c *testCluster) putKeys(keyCount, valueSize int) {
	for index := range keyCount {
		c.writeBatch(batchtest.Write{Key: formatKey(index), Value: c.generateValue(valueSize)})
	}
	c.requireConverged(c.voters...)
}

// startLoad puts and deletes random ones of the first 100 keys.
func (c *testCluster) startLoad(valueSize int) (stop func()) {
	return c.runUntilCleanup(func(ctx context.Context) {
		for random := rand.New(rand.NewPCG(1, 1)); ctx.Err() == nil; clock.Sleep(ctx, 5*time.Millisecond) {
			write := batchtest.Write{Key: formatKey(random.IntN(100))}
			if random.IntN(5) > 0 {
				write.Value = c.generateValue(valueSize)
			}
			c.writeBatch(write)
		}
	})
}

// DialContext implements transport.Dialer.
func (c *testCluster) DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	if link, exists := c.links.Load(address); exists {
		return link.(*netfault.Link).DialContext(ctx, network, address)
	}
	return new(net.Dialer).DialContext(ctx, network, address)
}

// addLink puts the connections that are opened to node from now on behind a link.
func (c *testCluster) addLink(node *testNode, oneWayDelay time.Duration) *netfault.Link {
	link := netfault.NewLink(oneWayDelay)
	c.links.Store(node.self.Address, link)
	return link
}

// startReplica starts an empty replica, whose seed is the first voter unless adjust says otherwise.
func (c *testCluster) startReplica(adjust ...func(*Options)) *testNode {
	return c.startReplicaOnDisk(faultfs.NewMemory(0), adjust...)
}

func (c *testCluster) startReplicaOnDisk(disk *faultfs.Memory, adjust ...func(*Options)) *testNode {
	options := Options{Name: fmt.Sprint("replica-", c.replicaCount.Add(1)), Region: replicaRegion, Seeds: []string{c.voters[0].self.Address}}
	for _, change := range adjust {
		change(&options)
	}
	return c.startNode(options, disk)
}

func withRateLimit(bytesPerSecond int64) func(*Options) {
	return func(options *Options) { options.CopyRateLimit = bytesPerSecond }
}

func (c *testCluster) openStore(disk *faultfs.Memory, isVoter bool) *store.Store {
	opened, err := store.Open(store.Options{
		FS: disk, Directory: "store", Clock: clock.System{}, Retention: c.retention,
		SegmentSize: 256 << 10, TrackRequests: isVoter, RequestWindow: 1024, GetSpareDiskSize: func() int64 { return 1 << 40 },
		KeepsBatchHashes: isVoter && c.authority != nil,
	})
	require.NoError(c.t, err)
	return opened
}

// measureTrueLag returns how long ago the first batch that node lacks was saved.
func (c *testCluster) measureTrueLag(node *testNode) time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if index := node.getHead().Index; index < uint64(len(c.published)) {
		return time.Since(c.published[index].savedAt)
	}
	return 0
}

func (c *testCluster) startNode(options Options, disk *faultfs.Memory) *testNode {
	// The reservation keeps a stopped node's address from reappearing in another test, whose cluster has the same ID.
	listener, err := net.Listen("tcp", testnode.ReserveAddress(c.t))
	require.NoError(c.t, err)
	options.GetVoterSafeTime = clock.System{}.GetElapsed
	options.Address, options.Clock, options.Store = cmp.Or(options.Address, listener.Addr().String()), cmp.Or[clock.Clock](options.Clock, clock.System{}), c.openStore(disk, options.IsVoter)
	options.Liveness = liveness.NewTracker(options.Clock)
	options.Logger = slog.New(slog.NewTextHandler(c.t.Output(), nil)).With("node", options.Name)
	if options.Network.Dialer == nil {
		options.Network.Dialer = c
	}
	options.VoterNetwork.Dialer = cmp.Or(options.VoterNetwork.Dialer, options.Network.Dialer)
	options.SetReplaced = func(string) {}
	c.addSigning(&options)
	node := &testNode{Replicator: New(options), disk: disk, server: transport.NewServer(nil), result: make(chan error, 1)}
	node.Register(node.server)
	peerpb.RegisterFleetServer(node.server, emptyRoster{})
	node.stop = c.runUntilCleanup(func(ctx context.Context) {
		var group sync.WaitGroup
		group.Go(func() { _ = node.server.Serve(listener) })
		group.Go(func() { options.Store.Run(ctx) })
		group.Go(func() { options.Liveness.Run(ctx) })
		group.Go(func() { node.result <- node.Run(ctx) })
		<-ctx.Done()
		node.server.Stop()
		group.Wait()
		if err := options.Store.Close(); err != nil {
			c.t.Errorf("close the store of %s: %v", options.Name, err)
		}
	})
	return node
}

func (n *testNode) applyBatch(b batch.Batch) error {
	err := n.options.Store.Apply(b)
	if err == nil {
		n.options.Liveness.ObserveBatch(b)
	}
	return err
}

func (n *testNode) getHead() *store.Head { return n.options.Store.GetHead() }

func (n *testNode) getLiveness() liveness.State { return *n.options.Liveness.GetState() }

func (c *testCluster) waitUntil(description string, condition func() bool) {
	c.t.Helper()
	testnode.WaitUntil(c.t, description, condition)
}

func (c *testCluster) waitUntilLive(nodes ...*testNode) {
	c.t.Helper()
	for _, node := range nodes {
		c.waitUntil(node.self.Name+" is live", func() bool { return node.getLiveness().Live })
	}
}

// requireConverged waits until nodes are complete and current, and compares their contents with the model. No load may be running.
func (c *testCluster) requireConverged(nodes ...*testNode) {
	c.t.Helper()
	c.mutex.Lock()
	expected, cursor := maps.Clone(c.journal.Records), c.journal.GetCursor()
	c.mutex.Unlock()
	for _, node := range nodes {
		c.waitUntil(node.self.Name+" is complete and current", func() bool {
			head := node.getHead()
			return head.Index > 0 && head.Cursor == cursor && head.IsComplete()
		})
		count := 0
		require.NoError(c.t, node.options.Store.Scan(kv.NewPrefixRange(nil), store.ScanOptions{WithValues: true}, func(record kv.Record) bool {
			require.Equal(c.t, expected[string(record.Key)], record, node.self.Name)
			count++
			return true
		}))
		require.Len(c.t, expected, count, node.self.Name)
	}
}

func filterNodes(nodes []*testNode, matches func(*peerpb.NodeStatus) bool) (matching []*testNode) {
	for _, node := range nodes {
		if matches(node.buildNodeStatus()) {
			matching = append(matching, node)
		}
	}
	return matching
}

// faultyDialer injects faults into one node's connections to address, or to every node if that is empty.
type faultyDialer struct {
	address string
	// isSlow caps the read rate of each connection, as TCP does on a long link. isBroken fails every read.
	isSlow, isBroken atomic.Bool
}

type faultyConnection struct {
	net.Conn
	dialer *faultyDialer
}

func (d *faultyDialer) DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	connection, err := new(net.Dialer).DialContext(ctx, network, address)
	if d.address != "" && address != d.address {
		return connection, err
	}
	return faultyConnection{connection, d}, err
}

func (c faultyConnection) Read(buffer []byte) (int, error) {
	if c.dialer.isBroken.Load() {
		return 0, net.ErrClosed
	}
	if c.dialer.isSlow.Load() {
		time.Sleep(20 * time.Millisecond)
		buffer = buffer[:min(len(buffer), 1000)]
	}
	return c.Conn.Read(buffer)
}

type emptyRoster struct {
	peerpb.UnimplementedFleetServer
}

func (emptyRoster) ListMembers(context.Context, *peerpb.ListMembersRequest) (*peerpb.ListMembersResponse, error) {
	return &peerpb.ListMembersResponse{}, nil
}
