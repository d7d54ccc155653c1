package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"math"
	"slices"
	"sort"

	"github.com/dosmark/tidemark/internal/store"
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
	r.current.archive, r.referenced.archive = a, a
	defer r.current.closeFile()
	defer r.referenced.closeFile()
	for r.skipChangesBeforeSince(); !r.query.IsFinished() && !r.isFull(); r.skipChangesBeforeSince() {
		err := r.readNextFile()
		if r.hasAdvanced() && (isDamage(err) || errors.Is(err, ErrNotArchived)) {
			break // The next page fails, and another archive can supply it without the changes so far.
		} else if err != nil {
			return Page{}, err
		}
	}
	return r.page, nil
}

// readNextFile advances the page within any file that has the next change.
func (r *pageReader) readNextFile() (err error) {
	next, cursor := r.page.Next, r.query.GetNextCursor()
	for file := range r.findFiles(cursor) {
		err = r.readFile(file)
		if r.page.Next != next {
			return nil // After an error, the next call tries the other files too.
		}
	}
	if r.unfinished != nil && r.unfinished.containsCursor(cursor) {
		return r.readFile(r.unfinished)
	}
	if err != nil {
		return err
	}
	return r.readRetainedBatch(cursor)
}

// skipChangesBeforeSince finishes a descending query if every remaining change is known to be older than Since, even if it is removed.
func (r *pageReader) skipChangesBeforeSince() {
	if !r.query.IsDescending || r.query.Since.IsZero() || r.query.IsFinished() {
		return
	}
	isBeforeSince := func(maxTime int64) bool { return maxTime != 0 && DecodeTime(maxTime).Before(r.query.Since) }
	cursor := r.query.GetNextCursor()
	isProof := func(file *summary) bool { return file.AfterCursor >= cursor && isBeforeSince(file.priorMaxTime) }
	if isBeforeSince(r.saved.GetMaxChangeTime(cursor)) || slices.ContainsFunc(r.files, isProof) {
		r.advanceTo(r.query.Start)
	}
}

// findFiles iterates over the finished files that have the changes at cursor.
func (c *contents) findFiles(cursor uint64) iter.Seq[*summary] {
	return func(yield func(*summary) bool) {
		start := sort.Search(len(c.files), func(i int) bool { return c.files[i].LastCursor >= cursor })
		for _, file := range c.files[start:] {
			if file.containsCursor(cursor) && !yield(file) {
				return
			}
		}
	}
}

// newAbsenceError is not ErrNotArchived if an unread file may have cursor.
func (c *contents) newAbsenceError(cursor uint64) error {
	if cursor <= c.expiredCursor {
		return fmt.Errorf("cursor %d: %w", cursor, ErrExpired)
	}
	for _, unread := range c.unread {
		if unread.containsCursor(cursor) {
			return fmt.Errorf("cursor %d may be in %v, which was unreadable when the voter started", cursor, unread.name)
		}
	}
	if cursor > c.startCursor {
		return fmt.Errorf("cursor %d: %w", cursor, ErrGap)
	}
	return fmt.Errorf("cursor %d: %w", cursor, ErrNotArchived)
}

func (r *pageReader) hasAdvanced() bool { return r.page.Next != Position{} }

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
		if err != nil {
			return err
		}
		r.page.Changes, r.size = append(r.page.Changes, change), r.size+getPageCost(e.key, e.author, len(change.Value))
		r.advanceTo(r.query.getBoundAfter(e.Position))
		if r.isFull() && i < len(selected.entries)-1 {
			return nil
		}
	}
	switch {
	case selected.isTruncated:
	case r.query.IsDescending:
		r.advanceTo(slices.MaxFunc([]Position{NewPositionAfter(file.AfterCursor), r.query.Start}, comparePositions))
	default:
		r.advanceTo(slices.MinFunc([]Position{NewPositionAfter(file.LastCursor), r.query.End}, comparePositions))
	}
	return nil
}

func (r *pageReader) selectEntries(file *summary) (*selection, error) {
	selected := &selection{query: r.query, maxSize: maxPageSize - r.size, maxCount: r.query.Limit - len(r.page.Changes)}
	addChange := func(e *entry) {
		if e.Cursor > file.AfterCursor {
			selected.addEntry(e)
		}
	}
	var err error
	switch {
	case !r.query.overlapsTimes(file.minTime, file.maxTime):
	case file == r.unfinished:
		err = visitEntries(r.unfinishedEntries, addChange)
	default:
		err = r.current.openFile(file)
		if err == nil {
			err = r.current.scanIndex(r.query.listRanges(), addChange)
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
	case file == r.unfinished:
		change.Value, _, err = r.readFromStore(e.key, e.Cursor)
	default:
		change.Value, err = r.current.readValue(&e.valueLocation)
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
	if file == r.unfinished {
		return r.readReplacedFromStore(e)
	}
	target := revision{key: e.key, cursor: e.previousVersion}
	value, isAbsent, err = readRecord(&r.current, file, target)
	for earlier := range r.findFiles(target.cursor) {
		if err == nil {
			break
		}
		value, isAbsent, err = readRecord(&r.referenced, earlier, target)
	}
	if errors.Is(err, ErrNotArchived) {
		if value, isAbsent, err := r.readReplacedFromStore(e); err == nil {
			return value, isAbsent, nil
		}
		err = r.newAbsenceError(target.cursor)
		if file.missingRecordCount > 0 {
			err = fmt.Errorf("the record that cursor %d replaced: %w", e.Cursor, ErrGap)
		}
	}
	return value, isAbsent, err
}

// readReplacedFromStore is readReplaced for a change that the store retains.
func (r *pageReader) readReplacedFromStore(e *entry) (value []byte, isAbsent bool, err error) {
	value, hasLease, err := r.readFromStore(e.key, e.Cursor-1)
	if hasLease {
		return nil, true, nil
	}
	return value, false, err
}

// readRecord is readReplaced within one file.
func readRecord(reader *fileReader, file *summary, target revision) (value []byte, isAbsent bool, err error) {
	if err := reader.openFile(file); err != nil {
		return nil, false, err
	}
	found, err := reader.findEntry(target)
	switch {
	case err != nil:
		return nil, false, err
	case found == nil:
		return nil, false, ErrNotArchived
	case found.kind == kindLeasedPut:
		return nil, true, nil
	}
	value, err = reader.readValue(&found.valueLocation)
	return value, false, err
}
