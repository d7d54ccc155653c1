package archive

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/dosmark/tidemark/internal/model/kv"
)

const (
	// maxPageSize ends a page after the change that reaches it.
	maxPageSize = 2 << 20
	// changeOverhead estimates the memory of a change without its key, value and author.
	changeOverhead = 128
	// PageMemorySize bounds the memory of a page and one encoding of it.
	PageMemorySize = 2 * (maxPageSize + kv.MaxValueSize)
)

var (
	// ErrNotArchived reports changes that this archive lacks. Another one may have them.
	ErrNotArchived = errors.New("the changes are not in the archive")
	// ErrExpired is ErrNotArchived for changes that were purged, or are older than Options.MaxAge.
	ErrExpired = fmt.Errorf("%w any more", ErrNotArchived)
	// ErrGap is ErrNotArchived for changes within this archive's retention, which another one probably has.
	ErrGap = fmt.Errorf("%w, which has a gap", ErrNotArchived)
)

// Position orders all changes, and is the same on every node.
type Position struct {
	Cursor uint64
	// Index counts the changes of one transaction from 0.
	Index uint64
}

// NewPositionAfter returns the position of the first change after cursor.
func NewPositionAfter(cursor uint64) Position { return Position{Cursor: cursor + 1} }

func comparePositions(a, b Position) int {
	return cmp.Or(cmp.Compare(a.Cursor, b.Cursor), cmp.Compare(a.Index, b.Index))
}

// Query selects the changes of Keys from Start up to, but not including, End.
type Query struct {
	Keys kv.Range
	// Subranges, unless it is empty, narrows Keys to these ranges, which are disjoint and in order. See SetRanges.
	Subranges  []kv.Range
	Start, End Position
	// IsDescending selects the newest changes first.
	IsDescending bool
	// Since and Until, unless they are zero, are the earliest and latest time of a change.
	Since, Until time.Time
	// Limit, if not 0, bounds the changes of a page.
	Limit int
	// UndoCursor, if not 0, selects only the changes that replaced a record of that cursor or
	// created a key. Each is returned as the change that undoes it. So the first result for a key after
	// UndoCursor restores the key's state at that cursor. A record with a lease counts as absent.
	UndoCursor uint64
}

// IsFinished reports whether no change lies between Start and End.
func (q *Query) IsFinished() bool { return comparePositions(q.Start, q.End) >= 0 }

// Advance removes the part that page has covered.
func (q *Query) Advance(page Page) {
	if q.IsDescending {
		q.End = page.Next
	} else {
		q.Start = page.Next
	}
}

// GetNextCursor returns the cursor at which the next page begins.
func (q *Query) GetNextCursor() uint64 {
	switch {
	case !q.IsDescending:
		return q.Start.Cursor
	case q.End.Index == 0:
		return q.End.Cursor - 1
	default:
		return q.End.Cursor
	}
}

// overlapsTimes reports whether the query accepts a time from first through last, in Unix nanoseconds.
func (q *Query) overlapsTimes(first, last int64) bool {
	return (q.Since.IsZero() || !time.Unix(0, last).Before(q.Since)) && (q.Until.IsZero() || !time.Unix(0, first).After(q.Until))
}

func (q *Query) matchesEntry(e *entry) bool {
	return comparePositions(q.Start, e.Position) <= 0 && comparePositions(e.Position, q.End) < 0 && q.containsKey(e.key) &&
		e.previousVersion <= cmp.Or(q.UndoCursor, math.MaxUint64) && q.overlapsTimes(e.unixNanoseconds, e.unixNanoseconds)
}

// getBoundAfter returns the Page.Next of a page whose last change is at position.
func (q *Query) getBoundAfter(position Position) Position {
	if !q.IsDescending {
		position.Index++
	}
	return position
}

// Change is one saved change of a key.
type Change struct {
	Key, Value []byte
	IsDelete   bool
	Cursor     uint64
	// Author is empty without TLS, and for a delete at the end of a lease.
	Author []byte
	// Time is the writer's wall time, which is information only.
	Time time.Time
}

// EncodeTime returns t in Unix nanoseconds, within their range, or 0 for the zero time.
func EncodeTime(t time.Time) int64 {
	if t.IsZero() {
		return 0
	}
	return max(int64(t.Sub(time.Unix(0, 0))), 1) // Sub saturates.
}

// DecodeTime is the inverse of EncodeTime.
func DecodeTime(unixNanoseconds int64) time.Time {
	if unixNanoseconds == 0 {
		return time.Time{}
	}
	return time.Unix(0, unixNanoseconds)
}

// Page is the first results of a query. It may be empty although more follow.
type Page struct {
	Changes []Change
	// Next is the Start of the remaining query, or its End if it is descending.
	Next Position
}

// selection keeps the first matches of a query, in bounded memory, while they arrive in the order of keys.
type selection struct {
	// query narrows as later matches are dropped.
	query Query
	// These are what remains of the page.
	maxSize, maxCount int
	entries           []entry
	size              int
	// isTruncated is true if a match was dropped.
	isTruncated bool
}

func getPageCost(key, author []byte, valueSize int) int {
	return len(key) + len(author) + valueSize + changeOverhead
}

func (s *selection) addEntry(e *entry) {
	if !s.query.matchesEntry(e) {
		return
	}
	kept := *e
	kept.key, kept.author = bytes.Clone(e.key), bytes.Clone(e.author)
	s.entries, s.size = append(s.entries, kept), s.size+getPageCost(e.key, e.author, int(e.valueSize))
	if s.size > 2*(s.maxSize+kv.MaxValueSize) || len(s.entries)/2 > s.maxCount {
		s.truncateEntries()
	}
}

// truncateEntries sorts the entries, and drops those that exceed the page.
func (s *selection) truncateEntries() {
	slices.SortFunc(s.entries, func(a, b entry) int { return comparePositions(a.Position, b.Position) })
	if s.query.IsDescending {
		slices.Reverse(s.entries)
	}
	count := 0
	for s.size = 0; count < min(len(s.entries), s.maxCount) && s.size < s.maxSize; count++ {
		s.size += getPageCost(s.entries[count].key, s.entries[count].author, int(s.entries[count].valueSize))
	}
	if count == len(s.entries) {
		return
	}
	s.entries, s.isTruncated = s.entries[:count], true
	if bound := s.query.getBoundAfter(s.entries[count-1].Position); s.query.IsDescending {
		s.query.Start = bound
	} else {
		s.query.End = bound
	}
}
