// Package replica keeps a store supplied with saved data from other nodes, and
// supplies other nodes from it. A replica gets everything this way. A voter
// only serves others, repairs values, and catches up before it is admitted.
//
// This package holds the goroutines and sockets. The decisions are in tree,
// snapshot and liveness.
package replica

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc"

	"github.com/dosmark/tidemark/internal/model/signing"
	"github.com/dosmark/tidemark/internal/model/stage"
	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/platform/syncutil"
	"github.com/dosmark/tidemark/internal/replica/liveness"
	"github.com/dosmark/tidemark/internal/replica/snapshot"
	"github.com/dosmark/tidemark/internal/replica/subscription"
	"github.com/dosmark/tidemark/internal/replica/tree"
	"github.com/dosmark/tidemark/internal/store"
	"github.com/dosmark/tidemark/internal/transport"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

const (
	// leaveTimeout bounds how long a shutdown waits for subscribers to move.
	leaveTimeout  = 3 * time.Second
	pollInterval  = 20 * time.Millisecond
	retryInterval = 100 * time.Millisecond
)

// Options configures a Replicator.
type Options struct {
	// Address is where other nodes reach this one. It identifies the node.
	Name, Region, Address string
	IsVoter               bool
	// MemberID identifies this process in the roster.
	MemberID uint64
	// GetVoterSafeTime, which only a voter sets, returns an elapsed time such that the store has every batch that was saved before it.
	GetVoterSafeTime func() time.Duration
	// VerifyArchive, which only a voter sets, reads its history files.
	VerifyArchive func(context.Context) (damagedFileCount int)
	// CheckHistoryCopies, which only a voter sets, fails while it has yet to copy history.
	CheckHistoryCopies func() error
	// ClusterName is required on a voter. A replica that sets it joins no cluster of another name.
	ClusterName string
	// Seeds are the addresses of any nodes of the cluster. A voter has none.
	Seeds []string
	// Successor, if set, is the status of the voter that let the replica discard its data.
	// The replica joins that voter's cluster whatever Seeds report, unless ClusterName excludes it.
	Successor *peerpb.NodeStatus
	// SetReplaced, which only a replica calls, receives the reason to refuse reads while another cluster has replaced the store's, and otherwise "".
	SetReplaced func(reason string)
	// IsServing, which only a replica calls, reports whether the node answers reads of all keys. It may be nil.
	IsServing func() bool
	// ExpectWriter, which only an empty replica calls, and at most once, receives the writer that its seed has named. It may be nil.
	ExpectWriter func(writer *peerpb.Peer)
	// CopyRateLimit caps the background copy of values, in bytes per second. 0 means no limit.
	CopyRateLimit int64

	Store    *store.Store
	Liveness *liveness.Tracker
	// Network connects to any node, and VoterNetwork only to one that proves to be a voter.
	Network, VoterNetwork transport.Network
	// With TLS, a voter has a Signer, and a replica has NewSignerCheck.
	Signer         *signing.Signer
	NewSignerCheck signing.ChainChecker
	Clock          clock.Clock
	Logger         *slog.Logger
	Stages         stage.Recorder
	// GetDiagnosis, if set, returns NodeStatus.Diagnosis.
	GetDiagnosis func() *peerpb.Diagnosis
}

// Replicator is the replication side of a voter or a replica.
type Replicator struct {
	options   Options
	self      *peerpb.Peer
	pool      *transport.Pool
	voters    voterClient
	feed      *subscription.Feed
	copier    *snapshot.Copier
	snapshots *snapshot.Server
	// view is never nil.
	view     atomic.Pointer[tree.View]
	children tree.Registry
	// statusChanged is broadcast when children must hear of a change at once.
	statusChanged syncutil.Signal
	// mismatch holds the first proof that this node's data differs from the cluster's.
	mismatch chan error
	// rejoin is the result of GetRejoinChannel.
	rejoin chan *peerpb.NodeStatus
	// rejections holds a batch that the store has rejected, until the auditor has asked a voter about it.
	rejections chan *subscription.MismatchError
	// forgers maps the address of each node that has sent forged data to the elapsed time until which it is not used.
	forgers sync.Map
	// leaving is closed when isLeaving is set.
	leaving chan struct{}
	// addressError is nil unless the replica cannot reach its own address.
	addressError atomic.Pointer[error]
	// catchUpSource is nil unless CatchUp is running.
	catchUpSource atomic.Pointer[peerpb.Peer]
	// selectedSeed is the status on which an empty replica has based its choice of a cluster.
	selectedSeed       atomic.Pointer[peerpb.NodeStatus]
	learnedClusterName atomic.Pointer[string]

	isLeaving         atomic.Bool
	isInstalling      atomic.Bool
	subscriberCount   atomic.Int64
	snapshotCount     atomic.Int64
	wanBootstrapBytes atomic.Uint64
	// stagedOutageCount is the StaleCount of the liveness at the start of the last staging.
	stagedOutageCount atomic.Uint64
	// stagingDelay is nil before the first snapshot.
	stagingDelay atomic.Pointer[stagingDelay]
	// The node replays no trimmed batch while its head is failedReplayIndex, or before the elapsed time replayResumesAt.
	failedReplayIndex atomic.Uint64
	replayResumesAt   atomic.Int64
	// The node replays no batch at all while its head is unprovableIndex, since no voter can sign the next one.
	unprovableIndex atomic.Uint64
}

// New returns a node that does nothing until Register and Run.
func New(options Options) *Replicator {
	n := &Replicator{
		options:    options,
		self:       &peerpb.Peer{Name: options.Name, Region: options.Region, Address: options.Address},
		pool:       transport.NewPool(options.Network),
		children:   tree.Registry{IsVoter: options.IsVoter},
		mismatch:   make(chan error, 1),
		rejoin:     make(chan *peerpb.NodeStatus, 1),
		rejections: make(chan *subscription.MismatchError, 1),
		leaving:    make(chan struct{}),
	}
	n.view.Store(&tree.View{})
	if !areDifferentNames(options.ClusterName, options.Successor.GetClusterName()) {
		n.selectedSeed.Store(options.Successor)
	}
	n.voters.node, n.voters.pool = n, transport.NewPool(options.VoterNetwork)
	n.feed = subscription.NewFeed(options.Store, options.Liveness, n.pool, options.Region)
	if options.IsVoter {
		n.feed.Pool = n.voters.pool
	} else if options.NewSignerCheck != nil {
		n.feed.Verifier = &subscription.Verifier{
			NewSignerCheck: options.NewSignerCheck, IsOptional: n.voters.precedesSignatures.Load, FetchSignatures: n.voters.fetchSignatures,
		}
	}
	n.feed.Stages = options.Stages
	copierOptions := snapshot.CopierOptions{
		Self: n.self, Store: options.Store, Pool: n.pool, Topology: copyTopology{n},
		Clock: options.Clock, Logger: options.Logger, RateLimit: options.CopyRateLimit,
	}
	if options.Signer != nil || options.NewSignerCheck != nil {
		copierOptions.VoterPool = n.voters.pool
	}
	n.copier = snapshot.NewCopier(copierOptions)
	n.feed.GetMissingRanges = n.copier.GetMissingRanges
	n.snapshots = snapshot.NewServer(options.Store.Reader, n.copier.GetMissingRanges)
	n.snapshots.IsOverloaded = n.feed.IsOverloaded
	return n
}

// Register adds the Replication and Inspection services to registrar.
func (n *Replicator) Register(registrar grpc.ServiceRegistrar) {
	subscriptions := &subscription.Server{Reader: n.options.Store.Reader, IsCompressing: n.options.IsVoter, Signer: n.options.Signer}
	peerpb.RegisterReplicationServer(registrar, replicationServer{
		Server: n.snapshots, subscriptions: subscriptions, node: n, hashPermits: semaphore.NewWeighted(maxSnapshotHashCount),
	})
	peerpb.RegisterInspectionServer(registrar, inspectionServer{node: n})
}

// Run copies missing values and, on a replica, follows the journal. It returns
// nil when ctx ends. An error means that the node's cluster ID, hash chain or
// state digest contradicts the voters', and that it must stop serving (I8).
func (n *Replicator) Run(ctx context.Context) error {
	defer n.pool.Close()
	defer n.voters.pool.Close()
	var group sync.WaitGroup
	defer group.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	group.Go(func() { n.copier.Run(ctx) })
	group.Go(func() { n.monitorDisk(ctx) })
	if !n.options.IsVoter {
		group.Go(func() { n.runAudits(ctx) })
		group.Go(func() { n.checkOwnAddress(ctx) })
		group.Go(func() { n.monitorCluster(ctx) })
		group.Go(func() {
			n.selectCluster(ctx)
			n.reportSeedWriter()
			n.followJournal(ctx)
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

// Leave prepares a shutdown: the node detaches from the relay tree, and
// keeps feeding its subscribers until they have another upstream. Call it
// before ending Run's context. It returns within leaveTimeout.
func (n *Replicator) Leave(ctx context.Context) {
	if !n.isLeaving.Swap(true) {
		close(n.leaving)
	}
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
func (n *Replicator) FetchValues(ctx context.Context, references []store.ValueRef) error {
	return n.copier.FetchValues(ctx, references)
}

// stopOnMismatch ends Run if err proves a divergence. Any other error is worth a retry.
func (n *Replicator) stopOnMismatch(err error) {
	if store.IsMismatch(err) {
		select {
		case n.mismatch <- err:
		default:
		}
	}
}
