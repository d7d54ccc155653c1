package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"slices"
	"sort"

	"github.com/dosmark/tidemark/internal/platform/vfs"
	"github.com/dosmark/tidemark/internal/store"
	"github.com/dosmark/tidemark/internal/store/segment"
)

// maxPageReadSize bounds the disk reads of one page, so that queries take turns.
const maxPageReadSize = 48 << 20

// ReadPage returns the first page of query, which must not be finished. A page
// ends before a gap or the newest change, where the next one fails with ErrNotArchived. It also ends before corrupt data.
func (a *Archive) ReadPage(query Query) (Page, error) {
	page, err := a.readPublished(query)
	if errors.Is(err, store.ErrTrimmed) || errors.Is(err, fs.ErrNotExist) {
		return a.readPublished(query) // A file was finished or removed during the read.
	}
	return page, err
}

// WaitForCursor returns once the archive has passed cursor, which the store reaches about 50 ms earlier.
func (a *Archive) WaitForCursor(ctx context.Context, cursor uint64) error {
	for {
		changed := a.changed.GetChannel()
		if a.published.Load().cursor >= cursor {
			return nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return fmt.Errorf("wait for the archive to reach cursor %d: %w", cursor, ctx.Err())
		}
	}
}

// pageReader fills one page.
type pageReader struct {
	*contents
	saved *store.Reader
	// query is what the page has not covered yet.
	query Query
	page  Page
	size  int
	// referenced reads the replaced records that are not in the file of current.
	current, referenced fileReader
}

func (a *Archive) readPublished(query Query) (Page, error) {
	r := &pageReader{contents: a.published.Load(), saved: a.options.Store.Reader, query: query}
	r.query.Limit = cmp.Or(query.Limit, math.MaxInt)
	r.current.directory, r.referenced.directory = a.directory, a.directory
	defer r.current.closeFile()
	defer r.referenced.closeFile()
	file := r.findFile(query.GetNextCursor())
	if file == nil {
		return Page{}, r.newAbsenceError(query.GetNextCursor())
	}
	for ; file != nil && !r.query.IsFinished() && !r.isFull(); file = r.findFile(r.query.GetNextCursor()) {
		if err := r.readFile(file); err != nil {
			if r.page.Next != (Position{}) && (errors.Is(err, segment.ErrCorrupt) || vfs.IsUnreadable(err)) {
				break // The next page fails, and another archive can supply it without the changes so far.
			}
			return Page{}, err
		}
		if r.hasPassedSince(file) {
			r.advanceTo(r.query.Start)
		}
	}
	return r.page, nil
}

// hasPassedSince reports whether a descending query has read the oldest file, no gap precedes that file,
// and it begins before Since. Unless a clock has stepped back, no removed change then matches the query.
func (r *pageReader) hasPassedSince(file *summary) bool {
	return r.query.IsDescending && r.query.End == NewPositionAfter(file.afterCursor) && file == r.files[0] && len(r.unread) == 0 &&
		file.afterCursor <= max(r.startCursor, r.expiredCursor) && DecodeTime(file.minTime).Before(r.query.Since)
}

// findFile returns the file that has the changes at cursor, or nil.
func (c *contents) findFile(cursor uint64) *summary {
	index := sort.Search(len(c.files), func(i int) bool { return c.files[i].lastCursor >= cursor })
	if index == len(c.files) || c.files[index].afterCursor >= cursor {
		return nil
	}
	return c.files[index]
}

// newAbsenceError is not ErrNotArchived if an unread file may have cursor, since another voter's copy would then omit that change permanently.
func (c *contents) newAbsenceError(cursor uint64) error {
	if cursor <= c.expiredCursor {
		return fmt.Errorf("cursor %d: %w", cursor, ErrExpired)
	}
	for _, unread := range c.unread {
		nextIndex := sort.Search(len(c.files), func(i int) bool { return c.files[i].id > unread.id })
		if unread.afterCursor < cursor && (nextIndex == len(c.files) || cursor <= c.files[nextIndex].afterCursor) {
			return fmt.Errorf("cursor %d may be in %v, which was unreadable when the voter started", cursor, unread.getName())
		}
	}
	return fmt.Errorf("cursor %d: %w", cursor, ErrNotArchived)
}

func (r *pageReader) isFull() bool {
	return r.size >= maxPageSize || len(r.page.Changes) >= r.query.Limit || r.current.readSize+r.referenced.readSize >= maxPageReadSize
}

func (r *pageReader) advanceTo(next Position) {
	r.page.Next = next
	r.query.Advance(r.page)
}

// readFile adds the matches in file until the page is full.
func (r *pageReader) readFile(file *summary) error {
	selected, err := r.selectEntries(file)
	if err != nil {
		return err
	}
	for i := range selected.entries {
		e := &selected.entries[i]
		change, err := r.readChange(file, e)
		if err == nil {
			r.page.Changes, r.size = append(r.page.Changes, change), r.size+getPageCost(e.key, e.author, len(change.Value))
			if r.query.WithDetails {
				r.page.Details = append(r.page.Details, ChangeDetail{Index: e.Index, PreviousVersion: e.previousVersion, HasLease: e.kind == kindLeasedPut, Uptime: file.lastUptime})
			}
		} else if !r.query.SkipsMissingRecords || !errors.Is(err, ErrNotArchived) {
			return err
		}
		r.advanceTo(r.query.getBoundAfter(e.Position))
		if r.isFull() && i < len(selected.entries)-1 {
			return nil
		}
	}
	switch {
	case selected.isTruncated:
	case r.query.IsDescending:
		r.advanceTo(slices.MaxFunc([]Position{NewPositionAfter(file.afterCursor), r.query.Start}, comparePositions))
	default:
		r.advanceTo(slices.MinFunc([]Position{NewPositionAfter(file.lastCursor), r.query.End}, comparePositions))
	}
	return nil
}

func (r *pageReader) selectEntries(file *summary) (*selection, error) {
	selected := &selection{query: r.query, maxSize: maxPageSize - r.size, maxCount: r.query.Limit - len(r.page.Changes)}
	addChange := func(e *entry) {
		if e.Cursor > file.afterCursor {
			selected.addEntry(e)
		}
	}
	var err error
	switch {
	case !r.query.overlapsTimes(file.minTime, file.maxTime):
	case r.isUnfinished(file):
		err = visitEntries(r.unfinishedEntries, addChange)
	default:
		err = r.current.openFile(file)
		if err == nil {
			err = r.current.scanIndex(r.query.Keys, addChange)
		}
	}
	selected.truncateEntries()
	return selected, err
}

// readChange returns the result for e, which is in file.
func (r *pageReader) readChange(file *summary, e *entry) (change Change, err error) {
	change = Change{Key: e.key, Cursor: e.Cursor, Author: e.author, IsDelete: e.kind == kindDelete, Time: DecodeTime(e.unixNanoseconds)}
	switch {
	case r.query.UndoCursor != 0:
		change.Value, change.IsDelete, err = r.readReplaced(file, e)
	case change.IsDelete:
	case r.isUnfinished(file):
		change.Value, _, err = r.readFromStore(e.key, e.Cursor)
	default:
		change.Value, err = r.current.readValue(e)
	}
	return change, err
}

// readFromStore serves the unfinished file, whose changes the store retains.
func (r *pageReader) readFromStore(key []byte, cursor uint64) (value []byte, hasLease bool, err error) {
	record, err := r.saved.Get(key, cursor, nil)
	return record.Value, record.Lease != 0, err
}

// readReplaced returns the value that e replaced, unless the key was absent or had a lease.
func (r *pageReader) readReplaced(file *summary, e *entry) (value []byte, isAbsent bool, err error) {
	if e.previousVersion == 0 {
		return nil, true, nil
	}
	if r.isUnfinished(file) {
		value, hasLease, err := r.readFromStore(e.key, e.Cursor-1)
		if hasLease {
			return nil, true, nil
		}
		return value, false, err
	}
	target, reader := revision{key: e.key, cursor: e.previousVersion}, &r.current
	found, err := reader.findEntry(target)
	if earlier := r.findFile(target.cursor); found == nil && err == nil && earlier != nil {
		reader = &r.referenced
		if err := reader.openFile(earlier); err != nil {
			return nil, false, err
		}
		found, err = reader.findEntry(target)
	}
	switch {
	case err != nil:
		return nil, false, err
	case found == nil:
		return nil, false, r.newAbsenceError(target.cursor)
	case found.kind == kindLeasedPut:
		return nil, true, nil
	}
	value, err = reader.readValue(found)
	return value, false, err
}
