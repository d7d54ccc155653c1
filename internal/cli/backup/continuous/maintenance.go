package continuous

import (
	"context"
	"errors"
	"time"

	"github.com/dosmark/tidemark/internal/platform/clock"
)

const (
	maintenanceInterval = 250 * time.Millisecond
	// maxDeletionInterval is the longest time between two listings for the retention.
	maxDeletionInterval = time.Hour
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

// maintenance is the state of the goroutine that takes the later snapshots and deletes objects.
type maintenance struct {
	*Follower
	// verifiedUploads has the upload ID of each snapshot that this process has read back.
	verifiedUploads map[uint64]bool
	// These describe the latest deletion.
	deletionTime     time.Time
	deletionUploadID uint64
	deletionPurge    purge
}

// maintainSnapshots returns only a permanent error, or that of ctx.
func (f *Follower) maintainSnapshots(ctx context.Context) error {
	m := maintenance{Follower: f, verifiedUploads: map[uint64]bool{}}
	for clock.Sleep(ctx, maintenanceInterval) {
		if err := f.retryTask(ctx, "maintaining the snapshots", maxSnapshotRetryDelay, func() error { return m.runStep(ctx) }); err != nil {
			return err
		}
	}
	return ctx.Err()
}

func (m *maintenance) runStep(ctx context.Context) error {
	m.mutex.Lock()
	snapshot, latestPurge, journalSize, storedIndex := m.snapshot, m.purge, m.journalSize, m.position.Index
	m.mutex.Unlock()
	switch {
	case !latestPurge.isErasedIn(snapshot):
		return m.takeSnapshot(ctx, snapshot, "the history was purged")
	case !m.verifiedUploads[snapshot.UploadID]:
		err := m.verifyOnce(ctx, snapshot)
		if !isDamage(err) {
			return err
		}
		// The error remains, so that a cause that damages every snapshot is counted, and delays the next.
		return errors.Join(err, m.takeSnapshot(ctx, snapshot, "the newest snapshot is damaged"))
	// A journal that is behind the snapshot would store objects that the deletion has passed.
	case storedIndex >= snapshot.Position.Index && (snapshot.UploadID != m.deletionUploadID || latestPurge != m.deletionPurge ||
		m.needsListing.Swap(false) || time.Since(m.deletionTime) >= min(maxDeletionInterval, m.options.Retention)):
		m.deletionTime = time.Time{} // A failed attempt stays due.
		if err := m.deleteExpiredObjects(ctx, latestPurge, storedIndex); err != nil {
			return err
		}
		m.deletionTime, m.deletionUploadID, m.deletionPurge = time.Now(), snapshot.UploadID, latestPurge
	case time.Since(snapshot.UploadTime) >= m.options.SnapshotInterval:
		return m.takeSnapshot(ctx, snapshot, "the snapshot interval has passed")
	case journalSize >= max(snapshot.Size, minReplaySize):
		return m.takeSnapshot(ctx, snapshot, "the journal is larger than the newest snapshot")
	}
	return nil
}

// verifyOnce deletes the manifest of a damaged snapshot, so that a restore uses an earlier one.
func (m *maintenance) verifyOnce(ctx context.Context, snapshot manifest) error {
	if m.verifiedUploads[snapshot.UploadID] {
		return nil
	}
	err := m.repository.verifySnapshot(ctx, snapshot)
	if err == nil {
		m.verifiedUploads[snapshot.UploadID] = true
	} else if isDamage(err) {
		return errors.Join(err, m.repository.DeleteObject(ctx, snapshot.getName()))
	}
	return err
}

// takeSnapshot does nothing if the newest snapshot is no longer previous.
func (f *Follower) takeSnapshot(ctx context.Context, previous manifest, reason string) error {
	f.snapshotMutex.Lock()
	defer f.snapshotMutex.Unlock()
	if f.getSnapshot().UploadID != previous.UploadID {
		return nil
	}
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
	if err := f.repository.writeJSON(ctx, snapshot.getName(), snapshot); err != nil {
		return err
	}
	f.options.Logger.Info("stored a snapshot", "cluster_id", f.clusterID, "index", snapshot.Position.Index, "cursor", snapshot.Position.Cursor,
		"records", summary.RecordCount, "bytes", snapshot.Size)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.snapshot, f.journalSize = snapshot, 0
	f.status.SnapshotCount++
	f.status.StoredSize += snapshot.Size
	return nil
}

func (f *Follower) getSnapshot() manifest {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.snapshot
}

// skipToSnapshot continues the journal after a snapshot that is ahead of it.
func (f *Follower) skipToSnapshot(ctx context.Context, reason string) error {
	return f.retryTask(ctx, "taking a snapshot", maxSnapshotRetryDelay/4, func() error {
		if previous := f.getSnapshot(); previous.Position.Index <= f.position.Index {
			if err := f.takeSnapshot(ctx, previous, reason); err != nil {
				return err
			}
		}
		snapshot := f.getSnapshot()
		if err := f.writeHead(ctx, snapshot.Position); err != nil {
			return err
		}
		f.recordProgress(snapshot.Position, snapshot.Time)
		return nil
	})
}
