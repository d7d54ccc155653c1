package store

import (
	"math"
	"time"

	"github.com/dosmark/tidemark/internal/model/batch"
)

// A patched value (see compression.Base) pays only if another edit soon replaces it, because compaction, the archive
// and joins must compress the others. So its origin is at most twice originAgeStep old. See journal/patched-values.md.
const originAgeStep = 5 * time.Second

// noOrigin is the oldest origin's version in a batch without patched values.
const noOrigin = math.MaxUint64

// patchTracker bounds the time for which patched values hold text that edits have removed.
type patchTracker struct {
	// stepCursor was the head at stepUptime, and recentCursor at least originAgeStep before that.
	recentCursor, stepCursor uint64
	stepUptime               time.Duration
	// lastPatchedCursor is the end of the last batch with a patched value.
	lastPatchedCursor uint64
	// extendedPurgeCursor is the end of the last batch that a purge must trim for its patched values. A node makes
	// none with an erased origin once it has applied the purge, so these are the batches that were in flight.
	extendedPurgeCursor uint64
}

func findOldestOrigin(changes []batch.SavedChange) uint64 {
	oldestVersion := uint64(noOrigin)
	for i := range changes {
		if changes[i].Value.IsPatched() {
			oldestVersion = min(oldestVersion, changes[i].Value.GetOriginVersion())
		}
	}
	return oldestVersion
}

// recordBatch takes the result of findOldestOrigin for the batch that leads from previous to next.
func (t *patchTracker) recordBatch(previous, next *batchRecord, oldestOriginVersion uint64) {
	if uptime := next.cluster.Uptime; uptime >= t.stepUptime+originAgeStep {
		t.recentCursor, t.stepCursor, t.stepUptime = t.stepCursor, previous.position.Cursor, uptime
	}
	if oldestOriginVersion != noOrigin {
		t.lastPatchedCursor = next.position.Cursor
	} else if len(next.stateChanges) == 0 {
		return
	}
	purgeCursor := getPurgeCursor(next.cluster.State)
	if oldestOriginVersion < purgeCursor || purgeCursor != getPurgeCursor(previous.cluster.State) {
		t.extendedPurgeCursor = t.lastPatchedCursor
	}
}

// getPurgeEnd returns the cursor through which purges require the store to trim.
func (j *journal) getPurgeEnd() uint64 {
	return max(getPurgeCursor(j.getNewest().cluster.State), j.patches.extendedPurgeCursor)
}
