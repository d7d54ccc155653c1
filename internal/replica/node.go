// Package replica keeps a store supplied with saved data from other nodes, and
// supplies other nodes from it. A replica gets everything this way. A voter
// only serves others, repairs values, and catches up before it is admitted.
//
// This package holds the goroutines and sockets. The decisions are in fanout,
// snapshot and liveness.
package replica

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/platform/syncutil"
	"github.com/dosmark/tidemark/internal/replica/fanout"
	"github.com/dosmark/tidemark/internal/replica/liveness"
	"github.com/dosmark/tidemark/internal/replica/snapshot"
	"github.com/dosmark/tidemark/internal/store"
	"github.com/dosmark/tidemark/internal/transport"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

const (
	// leaveTimeout bounds how long a shutdown waits for subscribers to move.
	leaveTimeout = 3 * time.Second
	pollInterval = 20 * time.Millisecond
)

// Options configures a Node.
type Options struct {
	// Address is where other nodes reach this one. It identifies the node.
	Name, Region, Address string
	IsVoter               bool
	// MemberID identifies this process in the roster.
	MemberID uint64
	// GetLagBound, which only a voter sets, returns how far it may be behind the writer.
	GetLagBound func() time.Duration
	// ClusterName is required on a voter. A replica that sets it joins no cluster of another name.
	ClusterName string
	// Seeds are the addresses of any nodes of the cluster. A voter has none.
	Seeds []string
	// CopyRateLimit caps the background copy of values, in bytes per second. 0 means no limit.
	CopyRateLimit int64

	Store    *store.Store
	Liveness *liveness.Tracker
	Network  transport.Network
	Clock    clock.Clock
	Logger   *slog.Logger
}

// Node is the replication side of a voter or a replica.
type Node struct {
	options   Options
	self      *peerpb.Peer
	pool      *transport.Pool
	copier    *snapshot.Copier
	snapshots *snapshot.Server
	upstream  upstreamState
	children  fanout.Registry
	// statusChanged is broadcast when children must hear of a change at once.
	statusChanged syncutil.Signal
	// mismatch holds the first proof that this node's data differs from the cluster's.
	mismatch chan error
	// catchUpSource is nil unless CatchUp is running.
	catchUpSource atomic.Pointer[peerpb.Peer]
	// selectedSeed is the status on which an empty replica has based its choice of a cluster.
	selectedSeed       atomic.Pointer[peerpb.NodeStatus]
	learnedClusterName atomic.Pointer[string]

	isLeaving         atomic.Bool
	isInstalling      atomic.Bool
	packer            batch.Packer
	subscriberCount   atomic.Int64
	snapshotCount     atomic.Int64
	wanTailBytes      atomic.Uint64
	wanBootstrapBytes atomic.Uint64
}

// New returns a node that does nothing until Register and Run.
func New(options Options) *Node {
	n := &Node{
		options:  options,
		self:     &peerpb.Peer{Name: options.Name, Region: options.Region, Address: options.Address},
		pool:     transport.NewPool(options.Network),
		mismatch: make(chan error, 1),
	}
	n.copier = snapshot.NewCopier(snapshot.CopierOptions{
		Self: n.self, Store: options.Store, Pool: n.pool, Topology: copyTopology{n},
		Clock: options.Clock, Logger: options.Logger, RateLimit: options.CopyRateLimit,
	})
	n.snapshots = snapshot.NewServer(options.Store.Reader, n.copier.GetMissingRanges)
	return n
}

// Register adds the Replication and Inspection services to registrar.
func (n *Node) Register(registrar grpc.ServiceRegistrar) {
	peerpb.RegisterReplicationServer(registrar, replicationServer{Server: n.snapshots, node: n})
	peerpb.RegisterInspectionServer(registrar, inspectionServer{node: n})
}

// Run copies missing values and, on a replica, follows the journal. It returns
// nil when ctx ends. An error means that the node's cluster ID, hash chain or
// state digest contradicts another node's, and that it must stop serving (I8).
func (n *Node) Run(ctx context.Context) error {
	defer n.pool.Close()
	var group sync.WaitGroup
	defer group.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	group.Go(func() { n.copier.Run(ctx) })
	if !n.options.IsVoter {
		group.Go(func() { n.monitorLag(ctx) })
		group.Go(func() { n.monitorCluster(ctx) })
		group.Go(func() {
			n.selectCluster(ctx)
			newFollower(n).followJournal(ctx)
		})
	}
	select {
	case <-ctx.Done():
		return nil
	case err := <-n.mismatch:
		n.options.Liveness.SetFault("divergence", err.Error())
		return err
	}
}

// Leave prepares a shutdown: the node gives up its slot in the relay tree, and
// keeps feeding its subscribers until they have another upstream. Call it
// before ending Run's context. It returns within leaveTimeout.
func (n *Node) Leave(ctx context.Context) {
	n.isLeaving.Store(true)
	n.statusChanged.Broadcast()
	ctx, cancel := context.WithTimeout(ctx, leaveTimeout)
	defer cancel()
	for n.subscriberCount.Load() > 0 && ctx.Err() == nil {
		clock.Sleep(ctx, pollInterval)
	}
}

// FetchValues gets the values of references from peers and stores them, for a
// read that met store.ErrValueMissing. Only Key and Version need to be set. If
// it returns snapshot.ErrValueUnavailable, a read at a later cursor may succeed.
func (n *Node) FetchValues(ctx context.Context, references []store.ValueRef) error {
	return n.copier.FetchValues(ctx, references)
}

// stopOnMismatch ends Run if err proves a divergence. Any other error is worth a retry.
func (n *Node) stopOnMismatch(err error) {
	if store.IsMismatch(err) {
		select {
		case n.mismatch <- err:
		default:
		}
	}
}
