package archive

import (
	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/coverage"
	"github.com/dosmark/tidemark/internal/store"
)

// getHeldExtent returns coverage.Summary.Held.
func (a *Archive) getHeldExtent(current *contents, head *store.Head) coverage.Extent {
	if current.maxSize <= 0 || current.isStarting(head) {
		return coverage.Extent{}
	}
	unconfirmedCursor := current.findUnconfirmedCursor(head)
	held := coverage.Extent{AfterCursor: current.durableCursor, Size: current.unfinishedSize}
	for _, file := range current.files {
		if file.LastCursor > unconfirmedCursor {
			held.AfterCursor, held.Size = min(held.AfterCursor, file.AfterCursor), held.Size+file.getSize()
		}
	}
	held.AfterCursor = max(held.AfterCursor, unconfirmedCursor)
	if held.AfterCursor <= current.expiredCursor {
		held.MaxAge = a.options.MaxAge
	}
	return held
}

// findUnconfirmedCursor returns the newest cursor that the archive lacks and another voter may have, or 0.
// It includes the changes that are not copied because they do not fit.
func (c *contents) findUnconfirmedCursor(head *store.Head) uint64 {
	unarchived := c.listMissingSpans(head).subtractSet(c.absent)
	for _, file := range c.files { // A damaged file is pending while it can be repaired.
		unarchived = unarchived.subtractSpan(file.Span)
	}
	all := Span{LastCursor: head.Cursor}
	return max(unarchived.findNewestCursor(all), c.listPendingSpans(head).findNewestCursor(all))
}

// lacksOldHistory returns coverage.Summary.LacksOldHistory.
func (c *contents) lacksOldHistory(head *store.Head) bool {
	hasExpiredChanges := c.expiredCursor > max(batch.Genesis.Cursor, c.purgeCursor)
	return c.maxSize <= 0 || c.isStarting(head) || hasExpiredChanges || c.findUnconfirmedCursor(head) != 0
}

// getRequiredExtent returns coverage.Summary.Required.
func (a *Archive) getRequiredExtent(current *contents) coverage.Extent {
	required := coverage.Extent{AfterCursor: current.durableCursor, MaxAge: a.options.MaxAge}
	if current.cursor == 0 && current.failure == nil && a.hadFiles { // The files are not loaded yet, and may have any change.
		required.AfterCursor, required.Size = batch.Genesis.Cursor, a.getRequiredSize(a.options.MaxBytes, getFullFileSize(a.options.MaxBytes))
		return required
	}
	size, largestSize := current.unfinishedSize, int64(0)
	for _, file := range current.files {
		size, largestSize = size+file.getSize(), max(largestSize, file.getSize())
		if !file.isDamaged.Load() {
			required.AfterCursor = min(required.AfterCursor, file.AfterCursor)
		}
	}
	if current.maxSize <= 0 || required.AfterCursor == current.cursor {
		return coverage.Extent{}
	}
	limit := current.maxSize
	if current.isShortOfSpace { // The free space swings, and its minimum decides what is kept.
		limit = min(limit, size)
	}
	// The report may be a voter's last, and the others' files can reach the full size after it.
	required.Size = a.getRequiredSize(limit, max(largestSize, getFullFileSize(limit)))
	return required
}

// getRequiredSize returns the least size of another full archive with the same limit. That one leaves room for its unfinished file,
// and lacks the next file that would exceed the limit. If the free space sets the limit, equal disks also differ by their stores.
func (a *Archive) getRequiredSize(limit, largestFileSize int64) int64 {
	tolerance := getFullFileSize(limit) + largestFileSize
	if limit < a.options.MaxBytes {
		tolerance = max(tolerance, limit/nearlyFullDivisor)
	}
	return max(limit-tolerance, limit/2)
}
