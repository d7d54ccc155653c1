package continuous

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/dosmark/tidemark/internal/cli/backup"
	"github.com/dosmark/tidemark/internal/cli/backup/objectstore"
	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/transport/rpc"
)

const (
	minRetryDelay = 250 * time.Millisecond
	// A failed snapshot has cost a copy of the data, so its retries become rarer than those of the journal.
	maxJournalRetryDelay  = 2 * time.Second
	maxSnapshotRetryDelay = time.Minute
)

// Options configures a Follower. Every field is required.
type Options struct {
	Objects   objectstore.Store
	UseSource SourceFunc
	// Retention is the time for which every cursor stays restorable.
	Retention time.Duration
	// SnapshotInterval is the longest time between two snapshots.
	SnapshotInterval time.Duration
	Logger           *slog.Logger
}

// Status is the state of a Follower, for its metrics.
type Status struct {
	// Cursor is the newest that a restore reaches. Time is the writer's clock when that state was
	// last known to be current, or the follower's start if it has none.
	Cursor uint64
	Time   time.Time

	FailureCount, SnapshotCount, StoredSize int64
}

// Follower copies a cluster's journal to an object store. All of its state is in that store.
type Follower struct {
	options    Options
	repository repository
	id         string
	// clusterID is constant after resumeBackup.
	clusterID string

	// needsListing is set if the head was damaged, because other objects may be too.
	needsListing atomic.Bool
	// snapshotMutex is held while a snapshot is taken.
	snapshotMutex sync.Mutex

	// mutex guards the fields below.
	mutex  sync.Mutex
	status Status
	// position is the end of the stored journal. Only the goroutine of copyJournal changes it.
	position batch.Position
	// snapshot is the newest one.
	snapshot manifest
	// journalSize is that of the objects since snapshot.
	journalSize int64
	purge       purge
}

// permanentError is one that no retry cures.
type permanentError struct{ error }

func (e permanentError) Unwrap() error { return e.error }

// explainRefusal makes the error of a node with another journal permanent.
func explainRefusal(err error) error {
	if code := status.Code(err); code == codes.FailedPrecondition || code == codes.InvalidArgument {
		return permanentError{fmt.Errorf("the cluster does not continue the backup at this URL; after a restore or a forced quorum, use a new URL: %s", rpc.DescribeError(err))}
	}
	return err
}

// NewFollower sends no request.
func NewFollower(options Options) *Follower {
	return &Follower{options: options, repository: repository{options.Objects}, id: rand.Text(), status: Status{Time: time.Now()}}
}

// GetStatus may be called at any time.
func (f *Follower) GetStatus() Status {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.status
}

// Run follows the journal until ctx ends, and then returns nil. It outlasts any outage of the cluster, and one of the
// store that begins after its start. It fails if the store holds another cluster's backup, or another follower takes over.
func (f *Follower) Run(ctx context.Context) error {
	err := f.resumeBackup(ctx)
	if err == nil {
		tasks, ctx := errgroup.WithContext(ctx)
		tasks.Go(func() error { return f.copyJournal(ctx) })
		tasks.Go(func() error { return f.maintainSnapshots(ctx) })
		err = tasks.Wait()
	}
	if ctx.Err() != nil {
		return nil
	}
	return err
}

// resumeBackup finds the end of the backup or takes its first snapshot, and replaces any other follower.
func (f *Follower) resumeBackup(ctx context.Context) error {
	c, err := f.repository.loadCatalog(ctx)
	if err != nil {
		return err
	}
	// A follower that cannot read the right cluster must not replace one that can.
	err = f.retryTask(ctx, "reading the cluster", maxJournalRetryDelay, func() error { return f.identifyCluster(ctx, c.clusterID) })
	if err != nil {
		return err
	}
	// The wait for the cluster has no limit, so another follower may have started since the listing.
	switch err := f.repository.readJSON(ctx, headName, &c.head); {
	case err != nil && !isDamage(err):
		return err
	case err == nil && c.head.ClusterID != f.clusterID:
		return newForeignError(headName, c.head.ClusterID, f.clusterID)
	}
	c.head.ClusterID, c.head.FollowerID = f.clusterID, f.id
	if err := f.repository.writeJSON(ctx, headName, c.head); err != nil {
		return err
	}
	if len(c.snapshots) == 0 {
		return f.skipToSnapshot(ctx, "the backup has no snapshot")
	}
	f.snapshot = c.snapshots[len(c.snapshots)-1]
	f.recordProgress(f.snapshot.Position, f.snapshot.Time)
	chain, _ := c.findChain(f.position.Index)
	f.journalSize = sumSizes(chain)
	if count := len(c.journal); len(chain) == 0 && count > 0 && c.journal[count-1].lastIndex < f.position.Index {
		chain = c.journal[count-1:] // The journal has yet to reach the snapshot, and the history needs the batches between them.
	}
	if len(chain) > 0 {
		batches, err := f.repository.readBatches(ctx, chain[len(chain)-1], f.clusterID)
		if isDamage(err) {
			return f.skipToSnapshot(ctx, err.Error())
		} else if err != nil {
			return err
		}
		last := batches[len(batches)-1]
		f.recordProgress(last.GetPosition(), last.GetTime())
	}
	f.options.Logger.Info("resuming the backup", "cluster_id", f.clusterID, "index", f.position.Index, "cursor", f.position.Cursor)
	return nil
}

// identifyCluster sets f.clusterID, which must be storedID unless that is empty.
func (f *Follower) identifyCluster(ctx context.Context, storedID string) error {
	err := f.options.UseSource(ctx, storedID, func(source backup.Source) (err error) {
		f.clusterID, err = source.CheckAccess(ctx)
		return err
	})
	if err != nil && !backup.IsUnavailable(err) && status.Code(err) != codes.ResourceExhausted {
		return permanentError{errors.New(rpc.DescribeError(explainRefusal(err)))}
	}
	return err
}

// recordProgress takes the zero time if the batch has none.
func (f *Follower) recordProgress(position batch.Position, writerTime time.Time) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.position, f.status.Cursor = position, position.Cursor
	if !writerTime.IsZero() {
		f.status.Time = writerTime
	}
}

// retryTask calls task until it succeeds, its error is permanent, or ctx ends.
func (f *Follower) retryTask(ctx context.Context, description string, maxDelay time.Duration, task func() error) error {
	for delay := minRetryDelay; ; delay = min(2*delay, maxDelay) {
		err := task()
		if err == nil || errors.As(err, new(permanentError)) || ctx.Err() != nil {
			return err
		}
		f.reportFailure(description, err)
		if !clock.Sleep(ctx, delay) {
			return ctx.Err()
		}
	}
}

func (f *Follower) reportFailure(description string, err error) {
	f.options.Logger.Warn(description+" failed and will be retried", "error", rpc.DescribeError(err))
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.status.FailureCount++
}

// checkOwnership returns a permanent error if another follower has replaced the head.
// Until that is noticed both write, which is harmless for one cluster, since they copy the same journal.
func (f *Follower) checkOwnership(ctx context.Context) error {
	var current head
	switch err := f.repository.readJSON(ctx, headName, &current); {
	case isDamage(err): // The next write of the head repairs it.
		f.needsListing.Store(true)
		return nil
	case err != nil:
		return err
	case current.ClusterID != f.clusterID || current.FollowerID != f.id && current.FollowerID != "":
		return permanentError{fmt.Errorf("another follower, of cluster %s, has taken over this URL; run only one for each URL", current.ClusterID)}
	}
	return nil
}

func (f *Follower) writeHead(ctx context.Context, position batch.Position) error {
	if err := f.checkOwnership(ctx); err != nil {
		return err
	}
	return f.repository.writeJSON(ctx, headName, head{ClusterID: f.clusterID, FollowerID: f.id, Index: position.Index, Cursor: position.Cursor})
}
