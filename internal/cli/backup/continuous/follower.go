package continuous

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"slices"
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
	// catchUpTimeout and finalFlushTimeout end a follower within the 30 s that Kubernetes allows by default.
	catchUpTimeout = 20 * time.Second
	// catchUpQueryTimeout keeps the stop short if the cluster is down.
	catchUpQueryTimeout = 5 * time.Second
	// maxResumeObjectCount bounds the search for the last intact object.
	maxResumeObjectCount = 8
)

// Options configures a Follower. Every field is required.
type Options struct {
	Objects   objectstore.Store
	UseSource SourceFunc
	// EndpointCount is the number of nodes that UseSource tries.
	EndpointCount int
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

	// SnapshotTime is when the newest snapshot was stored, or the follower's start if it knows none.
	SnapshotTime time.Time
	// GapCount is the number of ranges of batches that the latest listing lacks. GapTime is when the newest was closed
	// by a snapshot, or else was last found.
	GapCount int
	GapTime  time.Time
	// DamagedCount is the number of snapshots and journal objects that are known to be damaged.
	DamagedCount int

	FailureCount, SnapshotCount, StoredSize int64
}

// Follower copies a cluster's journal to an object store. All of its state is in that store.
type Follower struct {
	options    Options
	repository repository
	// skipDelay is the constant of that name, except in tests.
	skipDelay time.Duration
	// owner and clusterID are constant after resumeBackup.
	owner     owner
	clusterID string

	// needsListing is set if the head was damaged, because other objects may be too, and when a gap opens or closes.
	needsListing atomic.Bool
	// finalIndex, if not 0, is that of the batch for which a stopping follower waits.
	finalIndex atomic.Uint64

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
	// requestedSnapshotReason is empty unless a snapshot is due for a reason that the other fields do not show.
	requestedSnapshotReason string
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
	now := time.Now()
	f := &Follower{options: options, skipDelay: skipDelay, owner: owner{FollowerID: rand.Text()}, status: Status{Time: now, SnapshotTime: now}}
	f.repository = repository{objectstore.NewRetryingStore(options.Objects, func(err error) { f.reportFailure("a request to the store", err) })}
	return f
}

// GetStatus may be called at any time.
func (f *Follower) GetStatus() Status {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	current := f.status
	if f.snapshot.UploadID != 0 {
		current.SnapshotTime = f.snapshot.UploadTime
	}
	return current
}

// Run follows the journal until ctx ends, stores the writes that were saved by then, and returns nil. It outlasts any outage of the cluster,
// and one of the store that begins after its start. It fails if the store holds another cluster's backup, or another follower takes over.
func (f *Follower) Run(ctx context.Context) error {
	err := f.resumeBackup(ctx)
	if err == nil {
		workContext, cancel := context.WithCancel(context.WithoutCancel(ctx))
		defer cancel()
		tasks, workContext := errgroup.WithContext(workContext)
		for _, task := range []func(context.Context) error{f.copyJournal, f.maintainSnapshots, f.auditObjects, f.watchOwnership} {
			tasks.Go(func() error { return task(workContext) })
		}
		select {
		case <-ctx.Done():
			if err := f.waitForSavedWrites(workContext); err != nil {
				f.reportIncompleteStop(err)
			}
			cancel()
		case <-workContext.Done():
		}
		err = tasks.Wait()
	} else if ctx.Err() != nil {
		f.reportIncompleteStop(fmt.Errorf("it had not finished starting: %w", err))
	}
	if ctx.Err() != nil {
		return nil
	}
	return err
}

func (f *Follower) reportIncompleteStop(err error) {
	f.options.Logger.Warn("the follower stops, and the backup may lack the newest writes", "error", rpc.DescribeError(err))
}

// waitForSavedWrites returns once the backup has every write that was saved before the call.
func (f *Follower) waitForSavedWrites(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, catchUpTimeout)
	defer cancel()
	queryContext, cancelQuery := context.WithTimeout(ctx, catchUpQueryTimeout)
	defer cancelQuery()
	var cursor, index uint64
	err := f.options.UseSource(queryContext, f.clusterID, func(source backup.Source) (err error) {
		cursor, index, err = source.FetchSavedEnd(queryContext)
		return err
	})
	if err != nil {
		return err
	}
	f.finalIndex.Store(index)
	// Without an index, the first sleep lets a current stream deliver the changes that have no cursor.
	for {
		isRunning := clock.Sleep(ctx, maintenanceInterval)
		f.mutex.Lock()
		stored := f.position
		f.mutex.Unlock()
		if stored.Cursor >= cursor && stored.Index >= index {
			return nil
		} else if !isRunning {
			return fmt.Errorf("the backup has cursor %d and batch %d, expected cursor %d and batch %d", stored.Cursor, stored.Index, cursor, index)
		}
	}
}

// resumeBackup finds the end of the backup or takes its first snapshot, and replaces any other follower.
func (f *Follower) resumeBackup(ctx context.Context) error {
	c, err := f.repository.loadCatalog(ctx)
	if err != nil {
		return err
	}
	// A follower that cannot read the right cluster must not replace one that can.
	err = f.retryTask(ctx, "reading the cluster", maxJournalRetryDelay, func() error { return f.identifyCluster(ctx, c.clusterID) })
	if err == nil && c.clusterID == "" {
		err = f.repository.claimURL(ctx, f.clusterID)
	}
	if err != nil {
		return err
	}
	// The wait for the cluster has no limit, so the head may have changed since the listing.
	current, err := f.repository.readHead(ctx, f.clusterID)
	if err != nil {
		return err
	}
	current.ClusterID, current.FollowerID, current.Index = f.clusterID, f.owner.FollowerID, max(current.Index, c.getEndIndex())
	if err := f.takeOwnership(ctx); err != nil {
		return err
	}
	if err := f.repository.writeJSON(ctx, headName, current); err != nil {
		return err
	}
	if len(c.snapshots) > 0 {
		return f.resumeJournal(ctx, c)
	}
	if err := f.retryTask(ctx, "taking a snapshot", maxSnapshotRetryDelay/4, func() error { return f.takeSnapshot(ctx, "the backup has no snapshot") }); err != nil {
		return err
	}
	return f.skipToSnapshot(ctx, f.getSnapshot())
}

// resumeJournal continues after the last intact object, since a node may still have the batches of a damaged one.
func (f *Follower) resumeJournal(ctx context.Context, c *catalog) error {
	snapshot := c.snapshots[len(c.snapshots)-1]
	chain, _ := c.findChain(snapshot.Position.Index)
	f.mutex.Lock()
	f.snapshot, f.journalSize = snapshot, sumSizes(chain)
	f.mutex.Unlock()
	if count := len(c.journal); len(chain) == 0 && count > 0 && c.journal[count-1].lastIndex < snapshot.Position.Index {
		chain = c.journal[count-1:] // The journal has yet to reach the snapshot, and the history needs the batches between them.
	}
	position, writerTime := snapshot.Position, snapshot.Time
	for _, object := range slices.Backward(chain[max(0, len(chain)-maxResumeObjectCount):]) {
		batches, err := f.repository.readBatches(ctx, object, f.clusterID)
		if err == nil {
			last := batches[len(batches)-1]
			position, writerTime = last.GetPosition(), cmp.Or(last.GetTime(), writerTime)
			break
		} else if !isDamage(err) {
			return err
		}
		f.reportFailure("reading back the journal", err)
	}
	f.recordProgress(position, writerTime)
	f.options.Logger.Info("resuming the backup", "cluster_id", f.clusterID, "index", position.Index, "cursor", position.Cursor)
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

// checkHead returns a permanent error if the head belongs to another cluster.
func (f *Follower) checkHead(ctx context.Context) error {
	current, err := f.repository.readHead(ctx, f.clusterID)
	if err == nil && current.ClusterID == "" { // The next write of the head repairs it.
		f.needsListing.Store(true)
	}
	return err
}

func (f *Follower) writeHead(ctx context.Context, position batch.Position) error {
	if err := f.checkHead(ctx); err != nil {
		return err
	}
	return f.repository.writeJSON(ctx, headName, head{ClusterID: f.clusterID, FollowerID: f.owner.FollowerID, Index: position.Index, Cursor: position.Cursor})
}
