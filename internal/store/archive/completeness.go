package archive

import (
	"cmp"
	"slices"

	"github.com/dosmark/tidemark/internal/model/coverage"
	"github.com/dosmark/tidemark/internal/store"
)

// completeness is what the other voters have said about the changes that an archive lacks. A missing change is
// pending until their answers show that none can supply it. A voter that does not answer is no such evidence.
type completeness struct {
	// uncopiable is the changes that no other voter has, or that this archive would not retain. The start marker keeps its prefix.
	uncopiable spanSet
	// absent is the missing changes that no voter had when all of them last answered.
	absent spanSet
	// merged is the damaged changes of which the archive took every intact part from all voters, when all of them last answered.
	merged spanSet
	// awaited is the changes that a voter had when it last answered. It is disjoint from uncopiable.
	awaited spanSet
	// hasUnfitOffer is true if another voter has a missing file for which only the disk space is too small.
	hasUnfitOffer bool
	// uncovered is zero, or the oldest extent that another voter required when it last answered, and this archive does not cover.
	uncovered coverage.Extent
	// isNew is true from the start on an empty disk until the first round that leaves nothing to copy, and no isDiskTooSmall.
	// The start marker keeps it.
	isNew bool
	// Changes through valuesCursor may have replaced values that the store had not copied. It is unknown while awaitsValues.
	valuesCursor uint64
	awaitsValues bool
	// silentSourceCount is the number of voters that have not answered the latest listing.
	silentSourceCount int
}

// markUncopiable records that the retention excludes the changes through cursor.
func (c *completeness) markUncopiable(cursor uint64) {
	span := Span{LastCursor: cursor}
	c.uncopiable, c.awaited = c.uncopiable.addSpan(span), c.awaited.subtractSpan(span)
}

// getUncopiableCursor returns the end of the prefix of uncopiable, or 0.
func (c *completeness) getUncopiableCursor() uint64 {
	if len(c.uncopiable) == 0 || c.uncopiable[0].AfterCursor > 0 {
		return 0
	}
	return c.uncopiable[0].LastCursor
}

// listPendingSpans returns the missing changes that another voter has, or may have.
func (c *contents) listPendingSpans(head *store.Head) spanSet {
	if c.maxSize <= 0 {
		return nil
	}
	pending := c.listMissingSpans(head).subtractSet(c.uncopiable)
	if c.unfinished != nil && c.unfinished.missingRecordCount > 0 {
		return pending.addSpan(c.unfinished.Span)
	}
	return pending
}

// observeValues maintains valuesCursor. Call it before the archive's cursor moves to the trim point of a snapshot.
func (s *state) observeValues(head *store.Head) {
	s.awaitsValues = s.awaitsValues || !head.IsComplete() || s.cursor < head.TrimCursor
	if s.awaitsValues && head.IsComplete() {
		s.valuesCursor, s.awaitsValues = head.Cursor, false
	}
}

// isStarting is true until the archive has loaded its files, and passed the changes from while the store joined the cluster.
// Only then is it known what is missing.
func (c *contents) isStarting(head *store.Head) bool {
	return c.cursor == 0 || head.Index == 0 || c.cursor < c.valuesCursor || c.awaitsValues && head.IsComplete()
}

// isComplete reports whether the archive has every change through head, within its limits of age and size, that any voter has.
func (c *contents) isComplete(head *store.Head) bool {
	return c.maxSize > 0 && !c.lacksSpace && !c.hasUnfitOffer && !c.isStarting(head) && len(c.listPendingSpans(head)) == 0
}

// recordListings updates completeness from the sources' answers for requested. listings is nil for each that has failed.
// offered is their files, without those that have proved unreadable. The caller holds the mutex.
func (a *Archive) recordListings(requested spanSet, listings []*Listing, offered []offeredFile) {
	current, head := &contents{state: a.state, durableCursor: a.getDurableCursor()}, a.options.Store.GetHead()
	missing, awaited := current.listMissingSpans(head), a.awaited
	var settledCursor uint64
	a.silentSourceCount = 0
	for _, listing := range listings {
		if listing == nil {
			a.silentSourceCount++
			continue
		}
		awaited = listing.subtractFiles(awaited)
		if listing.IsComplete { // It has all that the silent voters had.
			settledCursor = max(settledCursor, listing.Pending.LastCursor)
		}
	}
	if len(listings) > 0 && a.silentSourceCount == 0 {
		awaited, a.hasUnfitOffer, a.uncovered, settledCursor = nil, false, coverage.Extent{}, head.Cursor
		a.absent = requested.subtractSet(requested.subtractSet(subtractPendingSpans(requested, listings)).subtractSet(a.absent))
	}
	for _, listing := range listings {
		if listing != nil {
			awaited, a.absent = awaited.addSpan(listing.Pending), a.absent.subtractSpan(listing.Pending)
		}
	}
	isLimitedByDisk := a.lacksSpace || a.maxSize < a.options.MaxBytes
	for _, file := range offered {
		a.absent = a.absent.subtractSpan(file.Span)
		held := current.findFooter(file.footer)
		switch {
		case missing.findNewestCursor(file.Span) == 0, held != nil && (!held.isDamaged.Load() || file.isDamaged.Load()):
		case a.wouldRetain(file.summary, current, head):
			awaited = awaited.addSpan(file.Span)
		case a.isWithinLimits(file.summary, current, head, a.options.MaxBytes):
			a.hasUnfitOffer = true
		case !a.isExpired(file.summary, head) && file.AfterCursor >= head.GetPurgeCursor():
			a.recordOversize(file.summary)
		}
	}
	a.hasUnfitOffer, a.awaited = a.hasUnfitOffer && isLimitedByDisk && len(missing) > 0, awaited.intersectSet(missing).subtractSpan(a.getRecentlyEvictedSpan(head))
	for _, span := range missing.intersectSet(requested).intersectSet(spanSet{{LastCursor: settledCursor}}) {
		a.uncopiable = a.uncopiable.addSpan(span)
	}
	a.uncopiable = a.uncopiable.subtractSet(a.awaited)
	a.recordUncoveredExtent(listings, head)
	isSettled := len(missing.subtractSet(a.uncopiable)) == 0 && (a.maxSize > 0 || settledCursor > 0 || len(missing) == 0)
	a.isNew = a.isNew && (!isSettled || a.isDiskTooSmall() || current.isStarting(head))
}

// recordMergedSpans updates merged after a round of copies. The caller holds the mutex.
func (a *Archive) recordMergedSpans(requested spanSet, listings []*Listing, hasMerged bool) {
	if hasMerged && a.silentSourceCount == 0 {
		a.merged = subtractPendingSpans(requested, listings)
	}
	var damaged spanSet
	for _, file := range a.files {
		if !file.isWhole() {
			damaged = damaged.addSpan(file.Span)
		}
	}
	a.merged = a.merged.intersectSet(damaged)
}

// subtractPendingSpans returns the part of spans that no voter of listings will archive later. One that lags may yet archive the changes after its cursor.
func subtractPendingSpans(spans spanSet, listings []*Listing) spanSet {
	for _, listing := range listings {
		spans = spans.subtractSpan(Span{listing.Pending.AfterCursor, coverage.MaxCursor})
	}
	return spans
}

// recordUncoveredExtent updates uncovered. The caller holds the mutex.
func (a *Archive) recordUncoveredExtent(listings []*Listing, head *store.Head) {
	held := a.getHeldExtent(a.buildContents(), head)
	if held.CoversExtent(a.uncovered) {
		a.uncovered = coverage.Extent{}
	}
	for _, listing := range listings {
		if listing == nil {
			continue
		}
		required := cmp.Or(listing.Required, a.estimateRequiredExtent(listing, held))
		if !held.CoversExtent(required) && (a.uncovered.AfterCursor == 0 || required.AfterCursor < a.uncovered.AfterCursor) {
			a.uncovered = required
		}
	}
}

// estimateRequiredExtent is for a listing of the previous release, which reports no limits. It assumes that the archive is full.
func (a *Archive) estimateRequiredExtent(listing *Listing, held coverage.Extent) (required coverage.Extent) {
	size, largestSize := held.Size, int64(0)
	for _, listed := range slices.Backward(listing.Files) {
		if file, err := decodeFooter(listed.Footer); err == nil && !listed.IsDamaged && (held.AfterCursor == 0 || file.LastCursor <= held.AfterCursor) {
			size, largestSize = size+file.getSize(), max(largestSize, file.getSize())
			required = coverage.Extent{AfterCursor: file.AfterCursor, Size: a.getRequiredSize(size, largestSize), MaxAge: a.options.MaxAge}
		}
	}
	return required
}

// isDiskTooSmall reports whether the free space keeps this archive from covering another.
func (c *completeness) isDiskTooSmall() bool { return c.hasUnfitOffer && c.uncovered.AfterCursor != 0 }

// subtractFiles returns the part of spans that is in none of the listed files.
func (l *Listing) subtractFiles(spans spanSet) spanSet {
	for _, listed := range l.Files {
		if file, err := decodeFooter(listed.Footer); err == nil {
			spans = spans.subtractSpan(file.Span)
		}
	}
	return spans
}

// rejectInvalidListings replaces each listing that is empty or has an invalid footer with nil, since it does not show what its source lacks.
func rejectInvalidListings(listings []*Listing) {
	isInvalid := func(listed ListedFile) bool {
		_, err := decodeFooter(listed.Footer)
		return err != nil
	}
	for index, listing := range listings {
		if listing != nil && (listing.Pending.LastCursor == 0 || slices.ContainsFunc(listing.Files, isInvalid)) {
			listings[index] = nil
		}
	}
}
