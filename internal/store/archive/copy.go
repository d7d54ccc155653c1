package archive

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sort"
	"time"

	"github.com/dosmark/tidemark/internal/model/compression"
	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/platform/clock"
)

const (
	gapCheckInterval = time.Second
	// minSplitIDCount is the minimum number of file IDs for each part of a split gap.
	minSplitIDCount = 4096
	// reservedIDCount is the number of file IDs that are skipped at a gap, so that its copies keep the IDs in cursor order.
	reservedIDCount = 8 * minSplitIDCount
	// lastFileLimitFactor lets one copy hold all changes of a full file, and the records that they replaced.
	lastFileLimitFactor = 3
)

// ReadPageFunc is ReadPage of the other voters' archives.
type ReadPageFunc func(context.Context, Query) (Page, error)

// gap is the changes after afterCursor, through lastCursor, which the store trimmed before they were archived.
type gap struct {
	afterCursor, lastCursor uint64
	// fileID is the unused ID for the gap's first file.
	fileID uint32
	// isLastID is true if no other ID is unused before the next file, as after the removal of a corrupt one.
	isLastID bool
	// canSplit is true if the unused IDs suffice for two gaps.
	canSplit bool
	// isOldest is true if no file precedes the gap.
	isOldest bool
}

// RunCopies calls CopyGaps until ctx ends.
func (a *Archive) RunCopies(ctx context.Context, readPage ReadPageFunc) {
	for ctx.Err() == nil {
		interval := gapCheckInterval
		if err := a.CopyGaps(ctx, readPage); err != nil {
			interval = errorRetryInterval
			if ctx.Err() == nil && !errors.Is(err, ErrNotArchived) {
				a.options.Logger.Warn("copying history from other voters failed and will be retried", "error", err)
			}
		}
		clock.Sleep(ctx, interval)
	}
}

// CopyGaps fills each gap from its start, for as long as readPage supplies the changes. It may
// run beside Maintain, which never waits for it, but not beside another call of CopyGaps.
func (a *Archive) CopyGaps(ctx context.Context, readPage ReadPageFunc) error {
	var failure error
	for minCursor := uint64(0); ; {
		a.mutex.Lock()
		target, isFound := a.findGap(minCursor)
		copier := gapCopier{readPage: readPage, maxFileSize: min(maxFileSize, a.maxSize/minFilesRetained), maxIndexSize: maxIndexSize, maxFileDuration: a.getMaxFileDuration()}
		copier.copyLimit = a.getCopyLimit(a.maxSize)
		a.mutex.Unlock()
		if !isFound {
			return failure
		}
		copier.copyLimit += copier.maxFileSize // A transaction can begin at any size below maxFileSize.
		if target.isLastID {
			copier.maxFileSize = lastFileLimitFactor*copier.maxFileSize + copier.copyLimit
			copier.maxIndexSize *= lastFileLimitFactor
			copier.maxFileDuration = math.MaxInt64 // A file that was written during a catch-up can span any duration.
		}
		err := a.copyFile(ctx, copier, target, target.afterCursor, target.fileID)
		if errors.Is(err, ErrNotArchived) {
			cursor, absence := findCopyStart(ctx, readPage, target)
			isAbsenceConfirmed := errors.Is(err, ErrNotArchivedByAnyVoter) && (errors.Is(absence, ErrNotArchivedByAnyVoter) || errors.Is(absence, ErrExpired))
			switch {
			case absence == nil:
			case !isAbsenceConfirmed && target.canSplit:
				minCursor, err = a.splitGap(ctx, copier, target, cursor)
			case target.isOldest:
				a.advanceStartCursor(cursor)
				continue
			case isAbsenceConfirmed: // No file ID remains for the skipped changes.
				err = a.copyFile(ctx, copier, target, cursor, target.fileID)
			}
		}
		if err != nil {
			minCursor, failure = target.lastCursor, fmt.Errorf("copy the changes after cursor %d: %w", target.afterCursor, err)
		}
	}
}

// splitGap adds one file to target, with changes after cursor, and returns the file's afterCursor.
// The earlier changes remain a gap with unused IDs, since a voter that has failed may have them.
func (a *Archive) splitGap(ctx context.Context, copier gapCopier, target gap, cursor uint64) (afterCursor uint64, err error) {
	fileID := target.fileID + minSplitIDCount
	if err := a.copyFile(ctx, copier, target, cursor, fileID); !errors.Is(err, ErrNotArchived) {
		return cursor, err
	}
	// The source's retention has passed cursor while findCopyStart waited for an unresponsive voter.
	cursor += (target.lastCursor - cursor) / 2
	return cursor, a.copyFile(ctx, copier, target, cursor, fileID)
}

func (a *Archive) advanceStartCursor(cursor uint64) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.startCursor = max(a.startCursor, cursor)
}

// findCopyStart returns the cursor before the consecutive changes that readPage has at the end of target,
// and the ErrNotArchived for that cursor. absence is nil if those are all or none of target, or after another error.
func findCopyStart(ctx context.Context, readPage ReadPageFunc, target gap) (cursor uint64, absence error) {
	// No change matches Until, so a page passes all consecutive files of an archive without reading them.
	query := Query{
		Keys: kv.NewPrefixRange(nil), Start: NewPositionAfter(target.afterCursor), End: NewPositionAfter(target.lastCursor),
		IsDescending: true, Until: time.Unix(0, 1),
	}
	for !query.IsFinished() {
		page, err := readPage(ctx, query)
		if err == nil {
			query.Advance(page)
			continue
		}
		if cursor = query.GetNextCursor(); errors.Is(err, ErrNotArchived) && cursor != target.lastCursor {
			return cursor, err
		}
		break
	}
	return 0, nil
}

// findGap returns the first gap from minCursor on that has an unused file ID. The caller holds the mutex.
func (a *Archive) findGap(minCursor uint64) (_ gap, isFound bool) {
	if len(a.unloaded) > 0 || len(a.unread) > 0 { // Those files have IDs, and unknown cursors.
		return gap{}, false
	}
	end := &summary{id: a.lastID + 1, afterCursor: a.cursor}
	if a.builder != nil {
		end = &a.builder.summary
	}
	previous := &summary{}
	for _, next := range append(slices.Clip(a.files), end) {
		found := gap{afterCursor: max(previous.lastCursor, a.expiredCursor), lastCursor: next.afterCursor, fileID: previous.id + 1, isLastID: previous.id+2 == next.id}
		if previous.id == 0 {
			found.afterCursor, found.isOldest = max(found.afterCursor, a.startCursor), true
		}
		if minCursor <= found.afterCursor && found.afterCursor < found.lastCursor && found.fileID < next.id {
			found.canSplit = next.id-found.fileID >= 2*minSplitIDCount
			return found, true
		}
		previous = next
	}
	return gap{}, false
}

// skipTrimmedChanges leaves a gap through trimCursor, unless the archive has passed it.
func (a *Archive) skipTrimmedChanges(trimCursor uint64) {
	if len(a.files) > 0 && a.cursor < trimCursor {
		a.lastID = max(a.lastID, a.files[len(a.files)-1].id+reservedIDCount)
	} else if max(a.cursor, a.startCursor) < trimCursor {
		a.lastID = max(a.lastID, reservedIDCount)
	}
	a.cursor = max(a.cursor, trimCursor)
}

// copyFile adds one file to target, with the changes after afterCursor.
func (a *Archive) copyFile(ctx context.Context, copier gapCopier, target gap, afterCursor uint64, fileID uint32) error {
	query := Query{Keys: kv.NewPrefixRange(nil), Start: NewPositionAfter(afterCursor), End: NewPositionAfter(target.lastCursor), WithDetails: true}
	page, err := copier.readDetails(ctx, query)
	if err != nil {
		return err
	}
	copier.summary = summary{id: fileID, clusterID: a.options.Store.GetHead().ClusterID, afterCursor: afterCursor}
	if copier.writer, err = a.directory.Create(copier.getName()); err != nil {
		return err
	}
	if err := copier.appendPages(ctx, query, page); err != nil {
		copier.writer.Abort()
		return err
	}
	if err := copier.finishFile(); err != nil {
		return err
	}
	return errors.Join(a.insertFile(new(copier.summary), target), a.directory.Sync())
}

// insertFile publishes a copied file, or removes it if the retention or a purge has changed its gap meanwhile.
func (a *Archive) insertFile(file *summary, target gap) error {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if current, _ := a.findGap(target.afterCursor); current.afterCursor != target.afterCursor || current.lastCursor < file.lastCursor || current.fileID != target.fileID {
		return a.directory.Remove(file.getName())
	}
	index := slices.IndexFunc(a.files, func(next *summary) bool { return next.id > file.id })
	if index < 0 {
		index = len(a.files)
	}
	a.files = slices.Concat(a.files[:index], []*summary{file}, a.files[index:])
	a.publishContents()
	a.options.Logger.Info("copied history from other voters", "after_cursor", file.afterCursor, "last_cursor", file.lastCursor)
	return nil
}

// gapCopier builds one file from the pages of other archives. The file refers to no other file.
type gapCopier struct {
	fileBuilder
	readPage        ReadPageFunc
	maxFileSize     int64
	maxIndexSize    int
	maxFileDuration time.Duration
}

func (c *gapCopier) readDetails(ctx context.Context, query Query) (Page, error) {
	page, err := c.readPage(ctx, query)
	if err == nil && len(page.Details) != len(page.Changes) {
		return Page{}, fmt.Errorf("a page has %d changes and %d details; upgrade the other voters", len(page.Changes), len(page.Details))
	}
	return page, err
}

// appendPages adds page, the first one of query, and the following ones until the file is full or the other archives end.
func (c *gapCopier) appendPages(ctx context.Context, query Query, page Page) error {
	for {
		truncatePage(&query, &page, c.findFileEnd(page))
		count, err := c.appendPageRecords(ctx, query, page)
		if err != nil {
			return err
		}
		truncatePage(&query, &page, count)
		for i := range page.Changes {
			c.appendCopiedChange(&page.Changes[i], page.Details[i])
		}
		if query.Advance(page); query.IsFinished() {
			break
		}
		if page, err = c.readDetails(ctx, query); errors.Is(err, ErrNotArchived) && query.Start.Index == 0 {
			break
		} else if err != nil {
			return err
		}
	}
	if c.lastCursor == 0 {
		return ErrNotArchived // A file must have a change.
	}
	c.lastCursor = query.Start.Cursor - 1
	return nil
}

// truncatePage ends page and query before the change at index count, if page has one.
func truncatePage(query *Query, page *Page, count int) {
	if count < len(page.Changes) {
		query.End = Position{Cursor: page.Changes[count].Cursor}
		*page = Page{Changes: page.Changes[:count], Details: page.Details[:count], Next: query.End}
	}
}

// findFileEnd returns the number of page's changes that belong in the file. A file ends between two transactions.
func (c *gapCopier) findFileEnd(page Page) int {
	isEmpty := c.lastCursor == 0
	isFull := !isEmpty && (c.getCurrentSize() >= c.maxFileSize || len(c.entries) >= c.maxIndexSize)
	for i, detail := range page.Details {
		if isEmpty && i == 0 {
			c.firstUptime = detail.Uptime
		} else if detail.Index == 0 && (isFull || detail.Uptime-c.firstUptime >= c.maxFileDuration) {
			return i
		}
	}
	return len(page.Changes)
}

// appendPageRecords adds the records that the changes of page replaced, and returns the number of those changes that belong in the file.
// One missing record fails a whole query on a voter of an earlier release, so each source file, which Uptime identifies, has its own.
func (c *gapCopier) appendPageRecords(ctx context.Context, query Query, page Page) (count int, err error) {
	for i, detail := range page.Details {
		if i+1 < len(page.Details) && page.Details[i+1].Uptime == detail.Uptime {
			continue
		}
		query.End = Position{Cursor: page.Changes[i].Cursor, Index: detail.Index + 1}
		lastCursor, err := c.appendReplacedRecords(ctx, query)
		if err != nil {
			return 0, err
		}
		if lastCursor != 0 {
			return sort.Search(len(page.Changes), func(j int) bool { return page.Changes[j].Cursor > lastCursor }), nil
		}
		query.Start = query.End
	}
	return len(page.Changes), nil
}

// appendReplacedRecords adds the records from before the file that the changes of query replaced. It stops after the transaction
// at which the file reaches maxFileSize and returns its cursor, or else 0. Without a record, which no voter may have, an undo fails.
func (c *gapCopier) appendReplacedRecords(ctx context.Context, query Query) (lastCursor uint64, err error) {
	query.UndoCursor = c.afterCursor
	for !query.IsFinished() && c.getCurrentSize() < c.copyLimit {
		page, err := c.readReplacedRecords(ctx, query)
		if errors.Is(err, ErrNotArchived) {
			break
		} else if err != nil {
			return 0, err
		}
		for i, change := range page.Changes {
			if lastCursor != 0 && change.Cursor > lastCursor {
				return lastCursor, nil
			}
			if version := page.Details[i].PreviousVersion; version != 0 {
				// An undo deletes an existing record only if that had a lease.
				c.addCopiedPut(entry{key: change.Key, Position: Position{Cursor: version}}, change.Value, change.IsDelete)
			}
			if c.getCurrentSize() >= c.maxFileSize {
				lastCursor = change.Cursor
				query.End = slices.MinFunc([]Position{query.End, NewPositionAfter(lastCursor)}, comparePositions)
			}
		}
		query.Advance(page)
	}
	return lastCursor, nil
}

// readReplacedRecords returns the next page of the undo query. If no voter has all of its records, it returns those that one voter has.
func (c *gapCopier) readReplacedRecords(ctx context.Context, query Query) (Page, error) {
	page, err := c.readDetails(ctx, query)
	if errors.Is(err, ErrNotArchived) {
		query.SkipsMissingRecords = true
		return c.readDetails(ctx, query)
	}
	return page, err
}

func (c *gapCopier) appendCopiedChange(change *Change, detail ChangeDetail) {
	e := entry{
		key: change.Key, Position: Position{Cursor: change.Cursor, Index: detail.Index},
		previousVersion: detail.PreviousVersion, unixNanoseconds: EncodeTime(change.Time), author: change.Author,
	}
	if change.IsDelete {
		c.addEntry(&e, nil)
	} else {
		c.addCopiedPut(e, change.Value, detail.HasLease)
	}
	if c.lastCursor == 0 {
		c.minTime = e.unixNanoseconds
	}
	c.lastCursor, c.lastUptime = change.Cursor, max(c.lastUptime, detail.Uptime)
	c.minTime, c.maxTime = min(c.minTime, e.unixNanoseconds), max(c.maxTime, e.unixNanoseconds)
}

func (c *gapCopier) addCopiedPut(e entry, value []byte, hasLease bool) {
	e.kind, e.valueHash, e.valueSize = kindPut, kv.HashValue(value), uint64(len(value))
	if hasLease {
		e.kind = kindLeasedPut
	}
	if compressed := compression.CompressValue(value); compressed != nil {
		value = compressed
	}
	c.addEntry(&e, value)
}
