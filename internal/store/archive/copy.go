package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/store"
)

const (
	copyInterval = time.Second
	// pendingCopyInterval is shorter, because readiness waits for the next round.
	pendingCopyInterval = 200 * time.Millisecond
	// mergeRetryInterval bounds the work on a file that is corrupt at the same offset on every voter.
	mergeRetryInterval = time.Minute
)

// offeredFile is a file of the source at sourceIndex.
type offeredFile struct {
	*summary
	sourceIndex int
	// isDeferred is true if the file may be copied only in a later round.
	isDeferred bool
}

// RunCopies calls CopyFiles until ctx ends.
func (a *Archive) RunCopies(ctx context.Context, getSources func() []Source) {
	for interval := pendingCopyInterval; clock.Sleep(ctx, interval); {
		interval = copyInterval
		if err := a.CopyFiles(ctx, getSources()); err != nil && ctx.Err() == nil {
			a.options.Logger.Warn("copying history from other voters failed and will be retried", "error", err)
			interval = errorRetryInterval
		} else if a.GetStats().HasPendingCopy {
			interval = pendingCopyInterval
		}
	}
}

// CopyFiles copies the files of sources, which are all other voters, that have missing changes. It takes the newest first, prefers
// the earlier of two sources, and skips a source that fails. It may run beside Maintain, but not beside itself.
func (a *Archive) CopyFiles(ctx context.Context, sources []Source) error {
	if a.options.MaxBytes < 0 {
		return nil
	}
	head := a.options.Store.GetHead()
	requested := a.published.Load().listMissingSpans(head)
	if len(requested) == 0 {
		return a.finishCopies(nil, nil, nil, false)
	}
	listings := FetchListings(ctx, sources, requested)
	rejectInvalidListings(listings)
	offered := collectOffers(listings, head)
	a.beginCopies(requested, listings, offered)
	mayMerge := head.Uptime >= a.nextMergeUptime
	var failure error
	for ctx.Err() == nil {
		index := a.selectOffer(offered, mayMerge)
		if index < 0 {
			break
		}
		file := offered[index]
		offered[index].isDeferred = true
		err := a.copyFile(ctx, sources[file.sourceIndex], file.summary, head.GetPurgeCursor())
		if err != nil && (file.isDamaged.Load() || !errors.Is(err, ErrNotArchived)) { // A source's retention may remove a file at any time.
			failure = fmt.Errorf("copy the changes after cursor %d: %w", file.AfterCursor, err)
		}
		switch {
		case errors.Is(err, ErrNotArchived) && file.isDamaged.Load():
			offered = slices.Delete(offered, index, index+1) // The source knows that it cannot read the file.
		case err != nil && !errors.Is(err, ErrNotArchived):
			for other := range offered {
				offered[other].isDeferred = offered[other].isDeferred || offered[other].sourceIndex == file.sourceIndex
			}
		}
	}
	return cmp.Or(ctx.Err(), a.finishCopies(requested, listings, offered, mayMerge && failure == nil && ctx.Err() == nil), failure)
}

// listMissingSpans returns the changes that are in no whole file, and that Maintain will not archive.
func (c *contents) listMissingSpans(head *store.Head) spanSet {
	lastCursor := max(c.durableCursor, head.TrimCursor)
	switch {
	case c.cursor == 0:
		return nil
	case c.maxSize <= 0: // A request for newer changes would make each source finish a file.
		lastCursor = head.TrimCursor
	}
	return subtractWholeFiles(Span{c.expiredCursor, lastCursor}, c.files).subtractSpan(GetRestoreGap(head))
}

func subtractWholeFiles(span Span, files []*summary) spanSet {
	rest := spanSet(nil).appendSpan(span)
	for _, file := range files {
		if file.isWhole() {
			rest = rest.subtractSpan(file.Span)
		}
	}
	return rest
}

// FetchListings calls ListFiles of all sources at once, and returns nil for each that fails.
func FetchListings(ctx context.Context, sources []Source, spans []Span) []*Listing {
	listings := make([]*Listing, len(sources))
	var calls sync.WaitGroup
	for i, source := range sources {
		calls.Go(func() {
			if listing, err := source.ListFiles(ctx, spans); err == nil {
				listings[i] = &listing
			}
		})
	}
	calls.Wait()
	return listings
}

// collectOffers returns the files of all listings, whose footers must be valid.
func collectOffers(listings []*Listing, head *store.Head) (offered []offeredFile) {
	for sourceIndex, listing := range listings {
		if listing == nil {
			continue
		}
		for _, listed := range listing.Files {
			file, _ := decodeFooter(listed.Footer)
			if hasDiscardedChanges(file, head) {
				continue
			}
			file.isDamaged.Store(listed.IsDamaged)
			// Until a source carries out a purge, its later files can refer to records in those that the purge removes.
			isDeferred := file.LastCursor > head.Cursor || listing.PurgeCursor < head.GetPurgeCursor()
			offered = append(offered, offeredFile{file, sourceIndex, isDeferred})
		}
	}
	return offered
}

// selectOffer returns the index of the first file with the newest missing change, or -1. It takes whole files before any other.
func (a *Archive) selectOffer(offered []offeredFile, mayMerge bool) int {
	current, head := a.published.Load(), a.options.Store.GetHead()
	if current.failure != nil {
		return -1
	}
	missing := current.listMissingSpans(head)
	for _, isWhole := range []bool{true, false} {
		selectedIndex, selectedCursor := -1, uint64(0)
		for index, file := range slices.Backward(offered) {
			cursor := missing.findNewestCursor(file.Span)
			if cursor == 0 || file.isDeferred || cursor < selectedCursor || file.isWhole() != isWhole || !a.wouldRetain(file.summary, current, head) {
				continue
			}
			held := current.findFooter(file.footer)
			if held == nil || held.isDamaged.Load() && (mayMerge || !file.isDamaged.Load()) {
				selectedIndex, selectedCursor = index, cursor
			}
		}
		if selectedIndex >= 0 {
			return selectedIndex
		}
	}
	return -1
}

// beginCopies makes the offered changes pending before their copy, which can take hours.
func (a *Archive) beginCopies(requested spanSet, listings []*Listing, offered []offeredFile) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.recordListings(requested, listings, offered)
	a.publishContents()
}

// finishCopies records which of the requested changes no voter has, and removes the files that whole ones have replaced.
// hasMerged is true if no offer was skipped because it is damaged, or has failed.
func (a *Archive) finishCopies(requested spanSet, listings []*Listing, offered []offeredFile, hasMerged bool) error {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	defer a.publishContents()
	a.recordListings(requested, listings, offered)
	a.recordMergedSpans(requested, listings, hasMerged)
	if a.maxSize <= 0 {
		return nil
	}
	gaps, oldestCursor := requested, a.getDurableCursor()
	for _, file := range a.files {
		gaps, oldestCursor = gaps.subtractSpan(file.Span), min(oldestCursor, file.AfterCursor)
	}
	for _, listing := range listings {
		if listing == nil {
			continue
		}
		gaps = listing.subtractFrom(gaps)
		a.startCursor = max(a.startCursor, min(listing.StartCursor, oldestCursor, a.getUncopiableCursor())) // A new voter learns where the history starts.
	}
	a.gaps = gaps.subtractSpan(Span{LastCursor: a.startCursor})
	return errors.Join(
		a.removeFiles(a.unread, a.isCoveredByOthers),
		a.removeFiles(a.files, func(file *summary) bool { return !file.isWhole() && a.isCoveredByOthers(file) }),
	)
}

// isCoveredByOthers excludes file itself, which a concurrent scrub can find intact.
func (a *Archive) isCoveredByOthers(file *summary) bool {
	others := slices.DeleteFunc(slices.Clone(a.files), func(other *summary) bool { return other == file })
	return len(subtractWholeFiles(file.Span, others)) == 0
}

// subtractFrom returns the part of spans that the voter neither has nor has removed by its retention.
func (l *Listing) subtractFrom(spans spanSet) spanSet {
	return l.subtractFiles(spans).subtractSpan(l.Pending).subtractSpan(Span{LastCursor: l.StartCursor})
}
