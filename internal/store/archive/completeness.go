package archive

import (
	"slices"

	"github.com/dosmark/tidemark/internal/store"
)

// completeness is what the other voters have said about the changes that an archive lacks. A missing change is
// pending until their answers show that none can supply it. A voter that does not answer is no such evidence.
type completeness struct {
	// uncopiable is the changes that no other voter has, or that this archive would not retain. The start marker keeps its prefix.
	uncopiable spanSet
	// awaited is the changes that a voter had when it last answered. It is disjoint from uncopiable.
	awaited spanSet
	// hasUnfitOffer is true if another voter has a missing file for which only the disk space is too small.
	hasUnfitOffer bool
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
	return c.listMissingSpans(head).subtractSet(c.uncopiable)
}

// isStarting is true until the archive has loaded its files, and the store has joined the cluster. Nothing is known to be missing before.
func (c *contents) isStarting(head *store.Head) bool { return c.cursor == 0 || head.Index == 0 }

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
		awaited, a.hasUnfitOffer, settledCursor = nil, false, head.Cursor
	}
	for _, listing := range listings {
		if listing != nil {
			awaited = awaited.addSpan(listing.Pending)
		}
	}
	isLimitedByDisk := a.lacksSpace || a.maxSize < a.options.MaxBytes
	for _, file := range offered {
		held := current.findFooter(file.footer)
		switch {
		case missing.findNewestCursor(file.Span) == 0, held != nil && (!held.isDamaged.Load() || file.isDamaged.Load()):
		case a.wouldRetain(file.summary, current, head):
			awaited = awaited.addSpan(file.Span)
		case a.isWithinLimits(file.summary, current, head, a.options.MaxBytes):
			a.hasUnfitOffer = true
		}
	}
	a.hasUnfitOffer, a.awaited = a.hasUnfitOffer && isLimitedByDisk && len(missing) > 0, awaited.intersectSet(missing).subtractSpan(a.getRecentlyEvictedSpan(head))
	for _, span := range missing.intersectSet(requested).intersectSet(spanSet{{LastCursor: settledCursor}}) {
		a.uncopiable = a.uncopiable.addSpan(span)
	}
	a.uncopiable = a.uncopiable.subtractSet(a.awaited)
}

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
