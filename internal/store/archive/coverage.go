package archive

import (
	"slices"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/coverage"
	"github.com/dosmark/tidemark/internal/store"
)

// maxSummarySpanCount bounds each list of a coverage.Summary, which is part of every report to the other voters.
const maxSummarySpanCount = 64

// buildCoverageSummary describes the files that the archive has. Only Irreparable and Absent depend on what other voters have answered.
func (a *Archive) buildCoverageSummary(current *contents, head *store.Head) coverage.Summary {
	var whole, damaged spanSet
	files := current.files
	if current.unfinished != nil {
		files = append(slices.Clip(files), current.unfinished)
	}
	for _, file := range files {
		if file.isWhole() {
			whole = whole.addSpan(file.Span)
		} else {
			damaged = damaged.addSpan(file.Span)
		}
	}
	isStarting := !current.isLoaded || current.isStarting(head)
	if current.maxSize > 0 && current.failure == nil && !isStarting {
		whole = whole.addSpan(Span{max(current.cursor, head.TrimCursor), coverage.MaxCursor})
	}
	damaged = damaged.subtractSet(whole)
	absent := current.absent.addSpan(GetRestoreGap(head)).subtractSet(whole).subtractSet(damaged)
	for _, file := range current.unread {
		absent = absent.subtractSpan(file.Span)
	}
	return coverage.Summary{
		Runs: current.convertToRuns(whole), Damaged: convertNewestSpans(damaged),
		Irreparable: convertNewestSpans(damaged.intersectSet(current.merged)), Absent: convertNewestSpans(absent),
		MayHaveMore: isStarting || len(current.unread) > 0 || max(len(whole), len(damaged)) > maxSummarySpanCount,
		MaxSize:     a.getSizeLimit(current), MaxAge: a.options.MaxAge, ExpiredCursor: current.expiredCursor,
		PurgeCursor: max(batch.Genesis.Cursor, head.GetPurgeCursor()), TrimCursor: head.TrimCursor, StoreCursor: head.Cursor,
	}
}

func (c *contents) convertToRuns(whole spanSet) (runs []coverage.Run) {
	for _, span := range convertNewestSpans(whole) {
		runs = append(runs, coverage.Run{Span: span, NewerSize: c.measureSizeAfter(span.AfterCursor)})
	}
	return runs
}

func convertNewestSpans(spans spanSet) (converted []coverage.Span) {
	for _, span := range spans[max(len(spans)-maxSummarySpanCount, 0):] {
		converted = append(converted, coverage.Span(span))
	}
	return converted
}

// measureSizeAfter returns the size of the files that have no change through cursor.
func (c *contents) measureSizeAfter(cursor uint64) (size int64) {
	if c.durableCursor >= cursor {
		size = c.unfinishedSize
	}
	for _, file := range c.files {
		if file.AfterCursor >= cursor {
			size += file.getSize()
		}
	}
	return size
}

// getHeldExtent returns the newest part of the archive that lacks no change which another voter may have.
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

// getRequiredExtent returns Listing.Required.
func (a *Archive) getRequiredExtent(current *contents) coverage.Extent {
	required := coverage.Extent{AfterCursor: current.durableCursor, Size: a.getSizeLimit(current), MaxAge: a.options.MaxAge}
	for _, file := range current.files {
		if !file.isDamaged.Load() {
			required.AfterCursor = min(required.AfterCursor, file.AfterCursor)
		}
	}
	if current.maxSize <= 0 || required.AfterCursor == current.cursor {
		return coverage.Extent{}
	}
	return required
}

// getSizeLimit returns coverage.Summary.MaxSize.
func (a *Archive) getSizeLimit(current *contents) int64 {
	limit, largestSize := current.maxSize, int64(0)
	switch {
	case !current.isLoaded:
		limit = a.options.MaxBytes
	case current.isShortOfSpace: // The free space swings, and its minimum decides what is kept.
		limit = min(limit, max(current.measureSizeAfter(0), limit/2))
	}
	if limit <= 0 {
		return 0
	}
	for _, file := range current.files {
		largestSize = max(largestSize, file.getSize())
	}
	// The report may be a voter's last, and the others' files can reach the full size after it.
	return a.getRequiredSize(limit, max(largestSize, getFullFileSize(limit)))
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
