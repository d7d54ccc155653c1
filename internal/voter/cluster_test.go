package voter_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/dosmark/tidemark/internal/config"
	"github.com/dosmark/tidemark/internal/dev/faultfs"
	"github.com/dosmark/tidemark/internal/model/txn"
	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/replica"
	"github.com/dosmark/tidemark/internal/replica/liveness"
	"github.com/dosmark/tidemark/internal/serving/forward"
	"github.com/dosmark/tidemark/internal/store"
	"github.com/dosmark/tidemark/internal/store/ttlclock"
	"github.com/dosmark/tidemark/internal/testing/testnode"
	"github.com/dosmark/tidemark/internal/transport"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
	"github.com/dosmark/tidemark/internal/voter"
	"github.com/dosmark/tidemark/internal/voter/admin"
	"github.com/dosmark/tidemark/internal/voter/consensus"
)

var testNetwork = transport.Network{Dialer: &net.Dialer{}}

// testCluster runs voters in this process, with loopback sockets and disks in memory.
type testCluster struct {
	t      *testing.T
	nodes  []*testNode
	limits consensus.Limits
	// logSegmentSize is 0 for the default size.
	logSegmentSize        int64
	archiveBacklogPercent atomic.Int64
}

type testNode struct {
	cluster *testCluster
	config  config.Voter
	address string
	fs      *faultfs.Memory
	// linkNetwork carries the consensus messages that the node sends.
	linkNetwork transport.Network
	// restoredTTLSample is the sample that startNode restores, or nil.
	restoredTTLSample *ttlclock.Sample
	retention         store.Retention

	store     *store.Store
	liveness  *liveness.Tracker
	ttlClock  *ttlclock.Estimator
	voter     *voter.Voter
	forwarder *forward.Forwarder
	// stopRun is nil while the node is stopped.
	stopRun                      func()
	expectsRetirement, isRetired atomic.Bool
}

// startCluster returns three admitted voters in three regions.
func startCluster(t *testing.T, limits consensus.Limits) *testCluster {
	return startClusterWithSegmentSize(t, limits, 0)
}

func startClusterWithSegmentSize(t *testing.T, limits consensus.Limits, logSegmentSize int64) *testCluster {
	t.Parallel()
	c := &testCluster{t: t, limits: limits, logSegmentSize: logSegmentSize}
	var slots []config.Slot
	for _, name := range []string{"a", "b", "c"} {
		slots = append(slots, c.addNode(name).getSlot())
	}
	for _, n := range c.nodes {
		n.config.Voters = slots
		require.NoError(t, voter.Format(n.fs, &n.config))
		n.startNode()
	}
	c.waitForAdmission(c.nodes...)
	return c
}

func (c *testCluster) addNode(name string) *testNode {
	n := &testNode{cluster: c, address: testnode.ReserveAddress(c.t), fs: faultfs.NewMemory(uint64(len(c.nodes))), linkNetwork: testNetwork}
	n.config.Cluster, n.config.Name, n.config.DataDirectory = "test", name, "/data"
	c.nodes = append(c.nodes, n)
	c.t.Cleanup(n.crashNode)
	return n
}

func (n *testNode) getSlot() config.Slot {
	return config.Slot{Name: n.config.Name, Region: "region-" + n.config.Name, Address: n.address}
}

func (n *testNode) startNode() {
	t, slot := n.cluster.t, n.getSlot()
	logger := slog.New(slog.NewTextHandler(t.Output(), nil)).With("node", slot.Name)
	var err error
	n.store, err = store.Open(store.Options{FS: n.fs, Directory: "/data/store", Clock: clock.System{}, Logger: logger, TrackRequests: true, MayHoldLastCopy: true, Retention: n.retention})
	require.NoError(t, err)
	n.liveness = liveness.NewTracker(clock.System{})
	copier := replica.New(replica.Options{
		GetVoterSafeTime: clock.System{}.GetElapsed,
		Name:             slot.Name, Region: slot.Region, Address: slot.Address, IsVoter: true,
		Store: n.store, Liveness: n.liveness, Network: testNetwork, VoterNetwork: testNetwork, Clock: clock.System{}, Logger: logger,
	})
	n.ttlClock = new(ttlclock.Estimator)
	n.ttlClock.RestoreSample(n.restoredTTLSample)
	n.voter, err = voter.New(voter.Options{
		TTLClock: n.ttlClock, LogSegmentSize: n.cluster.logSegmentSize,
		Config: &n.config, FS: n.fs, Clock: clock.System{}, Network: n.linkNetwork, Store: n.store,
		Liveness: n.liveness, CatchUp: copier.CatchUp, Logger: logger, Limits: n.cluster.limits,
		GetArchiveBacklog: func() float64 { return float64(n.cluster.archiveBacklogPercent.Load()) / 100 },
	})
	require.NoError(t, err)
	n.forwarder = forward.New(forward.Options{Store: n.store.Reader, Network: testNetwork, Clock: clock.System{}, Logger: logger})

	server := transport.NewServer(nil)
	n.voter.Register(server)
	copier.Register(server)
	(&admin.Server{Logger: slog.New(slog.DiscardHandler), Store: n.store.Reader, Voter: n.voter}).Register(server)
	listener, err := net.Listen("tcp", n.address)
	require.NoError(t, err)

	ctx, cancel := context.WithCancel(context.Background())
	var group sync.WaitGroup
	group.Go(func() {
		if err := n.voter.Run(ctx); errors.Is(err, consensus.ErrRetired) && n.expectsRetirement.Load() {
			n.isRetired.Store(true)
		} else {
			assert.NoError(t, err)
		}
	})
	group.Go(func() { assert.NoError(t, copier.Run(ctx)) })
	group.Go(func() { _ = server.Serve(listener) }) // It ends with Stop.
	for _, run := range []func(context.Context){n.store.Run, n.liveness.Run, n.forwarder.Run} {
		group.Go(func() { run(ctx) })
	}
	n.stopRun = func() {
		cancel()
		server.Stop()
		group.Wait()
	}
}

// crashNode ends the node as a crash does: it neither hands over nor closes the store.
func (n *testNode) crashNode() {
	if n.stopRun != nil {
		n.stopRun()
		n.stopRun = nil
	}
}

func (n *testNode) putKey(key string) forward.Result {
	return n.forwarder.Write(context.Background(), forward.Request{Transaction: txn.New(txn.NewPut([]byte(key), []byte("value of "+key)))})
}

// saveKeys writes count keys concurrently, and returns them.
func (n *testNode) saveKeys(prefix string, count int) []string {
	keys := make([]string, count)
	var group sync.WaitGroup
	for i := range keys {
		keys[i] = fmt.Sprintf("%s/%d", prefix, i)
		group.Go(func() { assert.NoError(n.cluster.t, n.putKey(keys[i]).Err) })
	}
	group.Wait()
	return keys
}

func (n *testNode) hasKey(key string) bool {
	record, err := n.store.Get([]byte(key), store.HeadCursor, nil)
	return err == nil && string(record.Value) == "value of "+key
}

// callAdmin sends an operator's request to n.
func callAdmin[Request, Response any](
	n *testNode, method func(peerpb.AdminClient, context.Context, Request, ...grpc.CallOption) (Response, error), request Request,
) (response Response, err error) {
	ctx := n.cluster.t.Context()
	err = admin.Call(ctx, testNetwork, []string{n.getSlot().Address}, func(client peerpb.AdminClient) error {
		response, err = method(client, ctx, request)
		return err
	})
	return response, err
}

// waitForAdmission returns when every node sees all of nodes admitted, and a writer among them.
func (c *testCluster) waitForAdmission(nodes ...*testNode) {
	c.t.Helper()
	for _, n := range nodes {
		testnode.WaitUntil(c.t, n.config.Name+" sees the voters admitted", func() bool {
			status := n.voter.GetStatus()
			admitted := slices.DeleteFunc(status.Voters, func(v consensus.VoterStatus) bool { return v.State != consensus.StateAdmitted })
			return len(admitted) == len(nodes) && status.Writer != "" && status.Watermark.Epoch == status.Epoch
		})
		// A write that is sent before the forwarder has seen the epoch would be refused.
		_, err := n.forwarder.PassBarrier(testnode.NewContext(c.t))
		require.NoError(c.t, err)
	}
}

// splitRoles returns the writer and the other nodes.
func (c *testCluster) splitRoles() (writer *testNode, followers []*testNode) {
	for _, n := range c.nodes {
		if n.stopRun != nil && n.voter.GetStatus().Role == consensus.RoleWriter {
			writer = n
		} else {
			followers = append(followers, n)
		}
	}
	require.NotNil(c.t, writer)
	return writer, followers
}

func (c *testCluster) waitForKeys(keys []string, nodes ...*testNode) {
	c.t.Helper()
	for _, n := range nodes {
		testnode.WaitUntil(c.t, n.config.Name+" has every key", func() bool {
			return !slices.ContainsFunc(keys, func(key string) bool { return !n.hasKey(key) })
		})
	}
}

// startLoad writes through n until the returned function is called. That returns the keys by outcome.
func (n *testNode) startLoad() (stop func() map[forward.Outcome][]string) {
	ctx, cancel := context.WithCancel(context.Background())
	var group sync.WaitGroup
	var mutex sync.Mutex
	keys := map[forward.Outcome][]string{}
	for worker := range 8 {
		group.Go(func() {
			for i := 0; ctx.Err() == nil; i++ {
				key := fmt.Sprintf("load/%s/%d/%d", n.config.Name, worker, i)
				outcome := n.putKey(key).Outcome
				mutex.Lock()
				keys[outcome] = append(keys[outcome], key)
				mutex.Unlock()
			}
		})
	}
	start := n.store.GetHead().Cursor
	testnode.WaitUntil(n.cluster.t, "the load is running", func() bool { return n.store.GetHead().Cursor > start+50 })
	return func() map[forward.Outcome][]string {
		cancel()
		group.Wait()
		return keys
	}
}
