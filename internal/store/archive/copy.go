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
	// mergeRetryInterval bounds the work on a file that is corrupt at the same offset on every voter.
	mergeRetryInterval = time.Minute
)

// offeredFile is a file of the source at sourceIndex.
type offeredFile struct {
	*summary
	sourceIndex int
}

// RunCopies calls CopyFiles until ctx ends.
func (a *Archive) RunCopies(ctx context.Context, getSources func() []Source) {
	for interval := copyInterval; clock.Sleep(ctx, interval); {
		interval = copyInterval
		if err := a.CopyFiles(ctx, getSources()); err != nil && ctx.Err() == nil {
			a.options.Logger.Warn("copying history from other voters failed and will be retried", "error", err)
			interval = errorRetryInterval
		}
	}
}

// CopyFiles copies the files of sources that have missing changes, newest first, and prefers the earlier of two sources. It skips a
// source that fails, and no later call depends on what this one found. It may run beside Maintain, but not beside itself.
func (a *Archive) CopyFiles(ctx context.Context, sources []Source) error {
	head := a.options.Store.GetHead()
	requested := a.published.Load().listMissingSpans(head)
	if len(requested) == 0 {
		return a.finishCopies(nil, nil, true)
	}
	listings := FetchListings(ctx, sources, requested)
	offered, isSettled := collectOffers(listings, head)
	mayMerge := head.Uptime >= a.nextMergeUptime
	var failure error
	for ctx.Err() == nil {
		index := a.selectOffer(offered, mayMerge)
		if index < 0 {
			break
		}
		file := offered[index]
		offered = slices.Delete(offered, index, index+1)
		err := a.copyFile(ctx, sources[file.sourceIndex], file.summary, head.GetPurgeCursor())
		isSettled = isSettled && err == nil
		if err != nil && (file.isDamaged.Load() || !errors.Is(err, ErrNotArchived)) { // A source's retention may remove a file at any time.
			failure = fmt.Errorf("copy the changes after cursor %d: %w", file.AfterCursor, err)
		}
		if err != nil && !errors.Is(err, ErrNotArchived) {
			offered = slices.DeleteFunc(offered, func(other offeredFile) bool { return other.sourceIndex == file.sourceIndex })
		}
	}
	return cmp.Or(ctx.Err(), a.finishCopies(requested, listings, isSettled), failure)
}

// listMissingSpans returns the changes that are in no whole file, and that Maintain will not archive.
func (c *contents) listMissingSpans(head *store.Head) spanSet {
	if c.maxSize <= 0 {
		return nil
	}
	return subtractWholeFiles(Span{c.expiredCursor, max(c.durableCursor, head.TrimCursor)}, c.files).subtractSpan(GetRestoreGap(head))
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

// collectOffers returns the files that may be copied now. isSettled is false if no source answered, or if one will offer more later.
func collectOffers(listings []*Listing, head *store.Head) (offered []offeredFile, isSettled bool) {
	isSettled = slices.ContainsFunc(listings, func(listing *Listing) bool { return listing != nil })
	for sourceIndex, listing := range listings {
		if listing == nil {
			continue
		}
		for _, listed := range listing.Files {
			file, err := decodeFooter(listed.Footer)
			// Until a source carries out a purge, its later files can refer to records in those that the purge removes.
			if err != nil || listing.PurgeCursor < head.GetPurgeCursor() || file.LastCursor > head.Cursor {
				isSettled = false
				continue
			}
			file.isDamaged.Store(listed.IsDamaged)
			offered = append(offered, offeredFile{file, sourceIndex})
		}
	}
	return offered, isSettled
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
			if cursor == 0 || cursor < selectedCursor || file.isWhole() != isWhole || !a.wouldRetain(file.summary, current, head) {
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

// finishCopies records which of the requested changes no voter has, and removes the files that whole ones have replaced.
func (a *Archive) finishCopies(requested spanSet, listings []*Listing, isSettled bool) error {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.maxSize <= 0 {
		return nil
	}
	defer a.publishContents()
	gaps, oldestCursor := requested, a.getDurableCursor()
	for _, file := range a.files {
		gaps, oldestCursor = gaps.subtractSpan(file.Span), min(oldestCursor, file.AfterCursor)
	}
	for _, listing := range listings {
		if listing == nil {
			continue
		}
		gaps, requested = listing.subtractFrom(gaps), requested.subtractSpan(listing.Pending)
		if isSettled { // A new voter learns where the history starts.
			a.startCursor = max(a.startCursor, min(listing.StartCursor, oldestCursor))
		}
	}
	a.gaps = gaps.subtractSpan(Span{LastCursor: a.startCursor})
	if isSettled && a.failure == nil {
		a.uncopiable = requested
	}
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
	for _, listed := range l.Files {
		if file, err := decodeFooter(listed.Footer); err == nil {
			spans = spans.subtractSpan(file.Span)
		}
	}
	return spans.subtractSpan(l.Pending).subtractSpan(Span{LastCursor: l.StartCursor})
}

// HasPendingCopy reports whether the archive lacks changes that it may yet copy from a reachable voter.
func (a *Archive) HasPendingCopy() bool {
	current := a.published.Load()
	missing := current.listMissingSpans(a.options.Store.GetHead())
	for _, span := range current.uncopiable {
		missing = missing.subtractSpan(span)
	}
	return len(missing) > 0 || current.cursor == 0
}
