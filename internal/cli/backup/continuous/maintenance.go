package continuous

import (
	"context"
	"time"

	"github.com/dosmark/tidemark/internal/platform/clock"
)

const (
	maintenanceInterval = 250 * time.Millisecond
	// minReplaySize spares a small data set a snapshot every few seconds.
	minReplaySize = 4 << 30
)

// purge is what the follower knows of the latest purge of the history.
type purge struct {
	cursor uint64
	// lastIndex is that of the last batch with purged text that this process has received.
	lastIndex uint64
}

// isErasedIn reports whether neither snapshot nor any later batch holds purged text.
func (p purge) isErasedIn(snapshot manifest) bool {
	return snapshot.PurgeCursor >= p.cursor && snapshot.Position.Index >= p.lastIndex
}

// maintainSnapshots returns only a permanent error, or that of ctx. It neither lists nor deletes, so no failure of those delays it.
func (f *Follower) maintainSnapshots(ctx context.Context) error {
	for clock.Sleep(ctx, maintenanceInterval) {
		err := f.retryTask(ctx, "taking a snapshot", maxSnapshotRetryDelay, func() error {
			if reason := f.getSnapshotReason(); reason != "" {
				return f.takeSnapshot(ctx, reason)
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return ctx.Err()
}

// getSnapshotReason returns the empty string unless a snapshot is due.
func (f *Follower) getSnapshotReason() string {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	switch {
	case !f.purge.isErasedIn(f.snapshot):
		return "the history was purged"
	case time.Since(f.snapshot.UploadTime).Abs() >= f.options.SnapshotInterval: // The clock may have stepped back.
		return "the snapshot interval has passed"
	case f.journalSize >= max(f.snapshot.Size, minReplaySize):
		return "the journal is larger than the newest snapshot"
	}
	return f.requestedSnapshotReason
}

// requestSnapshot does nothing if the newest snapshot is no longer previous.
func (f *Follower) requestSnapshot(previous manifest, reason string) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.snapshot.UploadID == previous.UploadID {
		f.requestedSnapshotReason = reason
	}
}

// takeSnapshot is called by one goroutine at a time.
func (f *Follower) takeSnapshot(ctx context.Context, reason string) error {
	if err := f.checkOwnership(ctx); err != nil { // This also spares the node a copy while the store is down.
		return err
	}
	f.options.Logger.Info("taking a snapshot", "reason", reason)
	snapshot, summary, err := f.repository.uploadSnapshot(ctx, f.options.UseSource, f.clusterID)
	if err != nil {
		return err
	}
	if err := f.checkOwnership(ctx); err != nil {
		return err
	}
	previous := f.getSnapshot()
	snapshot.FollowsPurge = previous.UploadID != 0 && snapshot.PurgeCursor > previous.PurgeCursor
	if err := f.repository.writeJSON(ctx, snapshot.getName(), snapshot); err != nil {
		return err
	}
	f.options.Logger.Info("stored a snapshot", "cluster_id", f.clusterID, "index", snapshot.Position.Index, "cursor", snapshot.Position.Cursor,
		"records", summary.RecordCount, "bytes", snapshot.Size)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.snapshot, f.journalSize, f.requestedSnapshotReason = snapshot, 0, ""
	f.status.SnapshotCount++
	f.status.StoredSize += snapshot.Size
	return nil
}

func (f *Follower) getSnapshot() manifest {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.snapshot
}

// skipToSnapshot continues the journal after snapshot, which is ahead of it.
func (f *Follower) skipToSnapshot(ctx context.Context, snapshot manifest) error {
	err := f.retryTask(ctx, "storing the head", maxJournalRetryDelay, func() error { return f.writeHead(ctx, snapshot.Position) })
	if err == nil {
		f.recordProgress(snapshot.Position, snapshot.Time)
		f.needsListing.Store(true)
	}
	return err
}
