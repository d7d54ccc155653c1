package continuous

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/platform/syncutil"
)

const (
	// maxAuditInterval is the longest time between two listings.
	maxAuditInterval = time.Hour
	// recheckInterval bounds the downloads of a snapshot that stays damaged.
	recheckInterval = 24 * time.Hour
)

// auditor is the state of the goroutine that reads the objects back, fills gaps and deletes expired objects.
// These run in turn, so that no gap is filled with text that a purge has deleted.
type auditor struct {
	*Follower
	// verifiedUploadID is that of the newest snapshot that this process has read back, and baseUploadID that of the latest base.
	verifiedUploadID, baseUploadID uint64
	// verifiedIndex is the end of the journal that this process has read back or passed over.
	verifiedIndex  uint64
	damagedJournal map[journalObject]bool
	// recheckTimes is keyed by the upload ID of a snapshot that is marked as damaged.
	recheckTimes map[uint64]time.Time

	// gaps are those of the latest listing that an endpoint may still fill.
	gaps []gap
	// trimmedIndex is the greatest index after which no endpoint has the next batch.
	trimmedIndex uint64
	// trimmedRoundCounts is keyed by gap.afterIndex.
	trimmedRoundCounts map[uint64]int
	fillTime           time.Time
	fillDelay          time.Duration

	// These describe the latest complete audit.
	auditTime     time.Time
	auditUploadID uint64
	auditPurge    purge
}

// auditObjects returns only a permanent error, or that of ctx.
func (f *Follower) auditObjects(ctx context.Context) error {
	a := auditor{
		Follower: f, verifiedIndex: f.getSnapshot().Position.Index,
		damagedJournal: map[journalObject]bool{}, recheckTimes: map[uint64]time.Time{}, trimmedRoundCounts: map[uint64]int{},
	}
	for clock.Sleep(ctx, maintenanceInterval) {
		if err := f.retryTask(ctx, "checking and deleting objects", maxSnapshotRetryDelay, func() error { return a.runStep(ctx) }); err != nil {
			return err
		}
	}
	return ctx.Err()
}

func (a *auditor) runStep(ctx context.Context) error {
	a.fillGaps(ctx)
	a.mutex.Lock()
	snapshot, latestPurge, storedIndex := a.snapshot, a.purge, a.position.Index
	a.mutex.Unlock()
	if snapshot.UploadID != a.verifiedUploadID {
		if err := a.checkSnapshot(ctx, snapshot); err != nil {
			if isDamage(err) { // The error remains, so that a cause that damages every snapshot is counted, and delays the next.
				a.requestSnapshot(snapshot, "the newest snapshot is damaged")
			}
			return err
		}
		a.verifiedUploadID = snapshot.UploadID
	}
	// A journal that is behind the snapshot would store objects that the deletion has passed.
	if storedIndex < snapshot.Position.Index || !latestPurge.isErasedIn(snapshot) {
		return nil
	}
	if !a.needsListing.Swap(false) && snapshot.UploadID == a.auditUploadID && latestPurge == a.auditPurge &&
		time.Since(a.auditTime) < min(maxAuditInterval, a.options.Retention) {
		return nil
	}
	a.auditTime = time.Time{} // A failed attempt stays due.
	c, err := a.repository.loadCatalog(ctx)
	if err != nil {
		return err
	}
	if c.clusterID != "" && c.clusterID != a.clusterID {
		return permanentError{newForeignError(headName, c.clusterID, a.clusterID)}
	}
	if err := a.recheckSnapshots(ctx, c); err != nil {
		return err
	}
	a.gaps = nil
	deletionError := a.deleteExpiredObjects(ctx, c, latestPurge, storedIndex)
	if err := a.verifyJournal(ctx, c); err != nil {
		return errors.Join(deletionError, err)
	}
	if !a.isRestorable(c, storedIndex) {
		a.requestSnapshot(snapshot, "an object of the newest snapshot or of its journal is missing or corrupt")
	}
	a.recordGaps(c, storedIndex)
	if deletionError == nil {
		a.auditTime, a.auditUploadID, a.auditPurge = time.Now(), snapshot.UploadID, latestPurge
	}
	return deletionError
}

// checkSnapshot reads snapshot back, and records in its manifest whether it is damaged.
// It deletes nothing, since the fault may lie in the reads.
func (a *auditor) checkSnapshot(ctx context.Context, snapshot manifest) error {
	err := a.repository.verifySnapshot(ctx, snapshot)
	if err != nil && !isDamage(err) {
		return err
	}
	var stored manifest // A later snapshot may have the same index, and so the same name.
	switch readError := a.repository.readJSON(ctx, snapshot.getName(), &stored); {
	case readError != nil:
		return readError
	case stored.UploadID != snapshot.UploadID || stored.IsDamaged == (err != nil):
		return err
	}
	stored.IsDamaged = err != nil
	if writeError := a.repository.writeJSON(ctx, stored.getName(), stored); writeError != nil {
		return writeError
	}
	return err
}

// recheckSnapshots removes the marks that bad reads have caused, which would delay the retention.
func (a *auditor) recheckSnapshots(ctx context.Context, c *catalog) error {
	for i, snapshot := range c.snapshots {
		if !snapshot.IsDamaged || time.Since(a.recheckTimes[snapshot.UploadID]) < recheckInterval {
			continue
		}
		switch err := a.checkSnapshot(ctx, snapshot); {
		case err == nil:
			c.snapshots[i].IsDamaged = false
		case isDamage(err):
			a.recheckTimes[snapshot.UploadID] = time.Now()
		default:
			return err
		}
	}
	return nil
}

// verifyJournal reads the objects that are new since the last call, or were damaged then.
func (a *auditor) verifyJournal(ctx context.Context, c *catalog) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	maps.DeleteFunc(a.damagedJournal, func(object journalObject, _ bool) bool { return !slices.Contains(c.journal, object) })
	journal := slices.DeleteFunc(slices.Clone(c.journal), func(object journalObject) bool {
		return object.lastIndex <= a.verifiedIndex && !a.damagedJournal[object]
	})
	type result struct {
		object journalObject
		damage error
	}
	readObject := func(object journalObject) (result, error) {
		_, err := a.repository.readObject(ctx, object.getName())
		if isDamage(err) {
			return result{object, err}, nil
		}
		return result{object, nil}, err
	}
	for next, err := range syncutil.MapInOrder(listJournalObjects(journal), transferCount, readObject) {
		switch {
		case err != nil:
			return err
		case next.damage == nil:
			delete(a.damagedJournal, next.object)
		case !a.damagedJournal[next.object]:
			a.damagedJournal[next.object] = true
			a.reportFailure("reading back the journal", next.damage)
		}
		a.verifiedIndex = max(a.verifiedIndex, next.object.lastIndex)
	}
	return nil
}

// isRestorable reports whether the newest snapshot of c and its journal through index are whole.
func (a *auditor) isRestorable(c *catalog, index uint64) bool {
	if len(c.snapshots) == 0 {
		return false
	}
	snapshot := c.snapshots[len(c.snapshots)-1]
	chain, endIndex := c.findChain(snapshot.Position.Index)
	return endIndex >= index && c.isWhole(snapshot) && !slices.ContainsFunc(chain, func(object journalObject) bool { return a.damagedJournal[object] })
}
