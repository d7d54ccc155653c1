package snapshot

import (
	"context"
	"errors"
	"log/slog"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/platform/syncutil"
	"github.com/dosmark/tidemark/internal/store"
	"github.com/dosmark/tidemark/internal/transport"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
	"github.com/dosmark/tidemark/internal/transport/rpc"
)

const (
	copyWorkerCount = 8
	probeInterval   = 100 * time.Millisecond
	// passInterval separates passes, and is how soon an idle copier notices a missing value.
	passInterval     = 500 * time.Millisecond
	progressInterval = 5 * time.Second
)

// Topology is what a Copier needs to know about its node's neighbors.
type Topology interface {
	// ListCopySources returns the peers from which the search for sources starts.
	ListCopySources() []*peerpb.Peer
	// ListFetchSources returns the peers to ask for an urgent value, nearest first.
	ListFetchSources() []*peerpb.Peer
	// ProbePeer returns nil if the peer does not answer, or belongs to another cluster.
	ProbePeer(ctx context.Context, peer *peerpb.Peer, request *peerpb.ProbeRequest) *peerpb.NodeStatus
	// RecordForgery receives the store.ErrValueMismatch for a value that peer was asked to verify before sending it.
	RecordForgery(peer *peerpb.Peer, err error)
	// CountBootstrapBytes records that size bytes came from peer.
	CountBootstrapBytes(peer *peerpb.Peer, size int)
}

// CopierOptions configures a Copier.
type CopierOptions struct {
	Self  *peerpb.Peer
	Store *store.Store
	Pool  *transport.Pool
	// VoterPool, which is set with TLS, connects only to voters.
	VoterPool *transport.Pool
	Topology  Topology
	Clock     clock.Clock
	Logger    *slog.Logger
	// RateLimit caps the background copy, in bytes per second. 0 means no limit.
	RateLimit int64
}

// Progress describes the background copy. It is zero while none is running.
type Progress struct {
	CopiedBytes, TotalBytes int64
	// TimeLeft is 0 until it can be estimated.
	TimeLeft time.Duration
}

// Copier fills in the values that a store lacks. It keeps no state of its own
// across passes or restarts: what remains to copy is what the store lacks.
type Copier struct {
	options      CopierOptions
	limiter      *rate.Limiter
	fetchPermits *semaphore.Weighted
	// storePermits bounds the responses that are being verified and written.
	storePermits *semaphore.Weighted
	// sourceIndex is the source's head in the response that was stored last.
	sourceIndex atomic.Uint64
	// started wakes Run; changed wakes the workers.
	started, changed syncutil.Signal
	// suspension is held for reading between Suspend and the call of its result.
	suspension sync.RWMutex

	mutex sync.Mutex
	// schedule is nil between passes. It partitions missing.
	schedule    *Schedule
	missing     *store.MissingValues
	startedAt   time.Duration
	copiedBytes int64
}

// NewCopier returns a copier, which does nothing in the background until Run.
func NewCopier(options CopierOptions) *Copier {
	limit := rate.Inf
	if options.RateLimit > 0 {
		limit = rate.Limit(options.RateLimit)
	}
	return &Copier{
		options: options, limiter: rate.NewLimiter(limit, maxRequestSize+kv.MaxValueSize), fetchPermits: semaphore.NewWeighted(maxFetchCount),
		storePermits: semaphore.NewWeighted(int64(options.Store.GetWorkerCount() + 1)), // One more may be waiting for the disk.
	}
}

// Run copies values whenever the store lacks some, until ctx ends.
func (c *Copier) Run(ctx context.Context) {
	for ctx.Err() == nil {
		started := c.started.GetChannel()
		if c.options.Store.GetHead().CopyTarget.MissingCount > 0 {
			c.runPass(ctx)
		}
		syncutil.Wait(ctx, started, passInterval)
	}
}

// NeedsVoters reports whether the current values, or those of references, must come from voters.
// An index from before format version 5 has no secure hash to check them against.
func (c *Copier) NeedsVoters(references ...store.ValueRef) bool {
	return c.options.VoterPool != nil && (c.options.Store.GetHead().UnhashedValueCount > 0 || c.options.Store.HasUnhashedValue(references))
}

// StartCopy makes Run look for missing values now.
func (c *Copier) StartCopy() { c.started.Broadcast() }

// Suspend keeps a new pass from requesting values until resume is called.
func (c *Copier) Suspend() (resume func()) {
	c.suspension.RLock()
	return c.suspension.RUnlock
}

// GetMissingRanges returns the versions of which this node may lack a value.
func (c *Copier) GetMissingRanges() []*peerpb.VersionRange {
	if c.options.Store.GetHead().CopyTarget.MissingCount == 0 {
		return nil
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.schedule == nil || c.missing.IsOutdated() {
		return []*peerpb.VersionRange{{Last: math.MaxUint64}}
	}
	return c.schedule.GetMissingRanges()
}

// GetProgress returns the progress of the current pass.
func (c *Copier) GetProgress() Progress {
	missingBytes := c.options.Store.GetHead().CopyTarget.MissingBytes
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.schedule == nil {
		return Progress{}
	}
	progress := Progress{CopiedBytes: c.copiedBytes, TotalBytes: c.copiedBytes + missingBytes}
	if c.copiedBytes > 0 {
		elapsed := c.options.Clock.GetElapsed() - c.startedAt
		progress.TimeLeft = time.Duration(float64(elapsed) * float64(missingBytes) / float64(c.copiedBytes))
	}
	return progress
}

// runPass tries once to copy every value that is missing when it starts.
func (c *Copier) runPass(ctx context.Context) {
	startedAt := c.options.Clock.GetElapsed()
	missing, missingBytes := c.options.Store.ListMissingValues(), c.options.Store.GetHead().CopyTarget.MissingBytes
	schedule := NewSchedule(c.options.Self, missing, missingBytes, rand.New(rand.NewPCG(rand.Uint64(), 0)))
	c.suspension.Lock()
	c.updateState(func() { c.schedule, c.missing, c.startedAt, c.copiedBytes = schedule, missing, startedAt, 0 })
	c.suspension.Unlock()
	c.options.Logger.Info("copying values", "count", missing.GetLength(), "bytes", missingBytes)

	passContext, cancel := context.WithCancel(ctx)
	var group sync.WaitGroup
	for range copyWorkerCount {
		group.Go(func() {
			c.runWorker(passContext, missing)
			cancel()
		})
	}
	for nextLog := startedAt + progressInterval; passContext.Err() == nil; clock.Sleep(passContext, probeInterval) {
		c.startProbes(passContext, &group)
		if c.options.Clock.GetElapsed() >= nextLog {
			nextLog += progressInterval
			progress := c.GetProgress()
			c.options.Logger.Info("copying values", "copied_bytes", progress.CopiedBytes, "total_bytes", progress.TotalBytes,
				"time_left", progress.TimeLeft.Round(time.Second))
		}
	}
	group.Wait()
	cancel()
	c.options.Logger.Info("copied values", "bytes", c.copiedBytes, "missing_count", c.options.Store.GetHead().CopyTarget.MissingCount,
		"duration", (c.options.Clock.GetElapsed() - startedAt).Round(time.Millisecond))
	c.updateState(func() { c.schedule, c.missing = nil, nil })
}

func (c *Copier) startProbes(ctx context.Context, group *sync.WaitGroup) {
	hints := c.options.Topology.ListCopySources()
	var peers []*peerpb.Peer
	c.updateState(func() { peers = c.schedule.StartProbeRound(hints) })
	for _, peer := range peers {
		group.Go(func() {
			status := c.options.Topology.ProbePeer(ctx, peer, &peerpb.ProbeRequest{WithMissingRanges: true})
			c.updateState(func() { c.schedule.ObserveStatus(peer.Address, status) })
		})
	}
}

// runWorker copies partitions until all are done, nothing is missing any more,
// another snapshot is installed, or ctx ends.
func (c *Copier) runWorker(ctx context.Context, missing *store.MissingValues) {
	var references store.RefBuffer
	for ctx.Err() == nil && c.options.Store.GetHead().CopyTarget.MissingCount > 0 && !missing.IsOutdated() {
		c.mutex.Lock()
		changed := c.changed.GetChannel()
		assignment, isAssigned := c.schedule.AssignPartition(c.options.Clock.GetElapsed())
		isDone := c.schedule.IsDone()
		c.mutex.Unlock()
		if isDone {
			return
		}
		if !isAssigned {
			syncutil.Wait(ctx, changed, busyBackoff)
			continue
		}
		err := c.copyPartition(ctx, assignment, missing, &references)
		outcome := classifyOutcome(err)
		if outcome == OutcomeSourceFailed && ctx.Err() == nil {
			c.options.Logger.Warn("a value copy failed and will resume", "source", assignment.Peer.Name, "error", rpc.DescribeError(err))
		}
		c.updateState(func() { c.schedule.FinishPartition(assignment, outcome, c.options.Clock.GetElapsed()) })
	}
}

// reportForgery takes the result of a request without SkipsVerification. A source omits a value that fails its own
// verification, so damage on its disk causes no mismatch. Before format version 5, a dictionary that this node lacks can.
func (c *Copier) reportForgery(source *peerpb.Peer, err error) {
	if errors.Is(err, store.ErrValueMismatch) && c.options.Store.GetHead().HasSecureHashes() {
		c.options.Topology.RecordForgery(source, err)
	}
}

func classifyOutcome(err error) Outcome {
	switch {
	case err == nil:
		return OutcomeCopied
	case errors.Is(err, errSourceLacks):
		return OutcomeSourceLacks
	case isBusy(err):
		return OutcomeSourceBusy
	}
	return OutcomeSourceFailed
}

// updateState calls update under the mutex, and wakes the workers.
func (c *Copier) updateState(update func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	update()
	c.changed.Broadcast()
}
