package coverage

import (
	"math"
	"slices"
	"time"
)

// MaxCursor ends a span that includes all future changes.
const MaxCursor = math.MaxUint64

// Span is the cursors after AfterCursor, through LastCursor.
type Span struct{ AfterCursor, LastCursor uint64 }

// Run is a span of which an archive has every change intact.
type Run struct {
	Span
	// NewerSize is the size in bytes of all the archive's files after AfterCursor.
	NewerSize int64
}

// Summary is what a voter reports about its archive. It is immutable. The zero Summary is an archive that keeps nothing.
type Summary struct {
	// Runs ends at MaxCursor while the archive follows its store.
	Runs []Run
	// Damaged is the spans of the files that are not whole.
	Damaged []Span
	// Irreparable is the part of Damaged in which no voter had a further intact change when all of them answered.
	Irreparable []Span
	// Absent is the changes that no voter had when all of them answered.
	Absent []Span
	// MayHaveMore is true if the archive may have changes that are in neither Runs nor Damaged.
	MayHaveMore bool
	// The archive drops changes at MaxSize, in bytes, and at MaxAge. The changes through ExpiredCursor are older than MaxAge.
	MaxSize       int64
	MaxAge        time.Duration
	ExpiredCursor uint64
	// No change through PurgeCursor may be kept.
	PurgeCursor uint64
	// The store has the changes after TrimCursor, through StoreCursor.
	TrimCursor, StoreCursor uint64
}

// Unknown stands for the archive of a voter that has sent no Summary. It may have any change.
var Unknown = Summary{MayHaveMore: true, MaxSize: math.MaxInt64, MaxAge: math.MaxInt64}

// IsCoveredBy reports whether each change that the archive may have is outside its own limits, or in one of remaining.
// If isStale, the archive may have gained any change since s, unless that is absent. witnesses has the current summaries of
// all running voters, which only show where the limits of s end, and which changes are absent.
func (s *Summary) IsCoveredBy(remaining, witnesses []*Summary, isStale bool) bool {
	if s.MaxSize <= 0 {
		return true
	}
	var startCursor, trimCursor uint64
	var absent, irreparable []Span
	for _, witness := range append(slices.Clip(witnesses), s) {
		startCursor, trimCursor = max(startCursor, s.findStartCursor(witness)), max(trimCursor, witness.TrimCursor)
		absent = append(absent, witness.Absent...)
	}
	covered := []Span{{LastCursor: startCursor}}
	for _, other := range remaining {
		for _, run := range other.Runs {
			if other.StoreCursor < trimCursor { // The voter may skip the later changes by installing a snapshot.
				run.LastCursor = min(run.LastCursor, other.StoreCursor)
			}
			covered = append(covered, run.Span)
		}
		irreparable = append(irreparable, other.Irreparable...)
	}
	coveredOrDamaged := slices.Concat(covered, irreparable)
	return !slices.ContainsFunc(s.Runs, func(run Run) bool { return !containsSpan(covered, run.Span) }) &&
		!slices.ContainsFunc(s.Damaged, func(span Span) bool { return !containsSpan(coveredOrDamaged, span) }) &&
		(!isStale && !s.MayHaveMore || containsSpan(slices.Concat(coveredOrDamaged, absent), Span{LastCursor: MaxCursor}))
}

// findStartCursor returns the cursor through which witness shows that the changes are purged, or exceed a limit of s.
func (s *Summary) findStartCursor(witness *Summary) uint64 {
	cursor := witness.PurgeCursor
	if witness.MaxAge >= s.MaxAge {
		cursor = max(cursor, witness.ExpiredCursor)
	}
	for _, run := range witness.Runs {
		if run.NewerSize >= s.MaxSize {
			cursor = max(cursor, run.AfterCursor)
		}
	}
	return cursor
}

// containsSpan reports whether the union of spans, which may overlap and have any order, contains target.
func containsSpan(spans []Span, target Span) bool {
	for cursor := target.AfterCursor; cursor < target.LastCursor; {
		index := slices.IndexFunc(spans, func(span Span) bool { return span.AfterCursor <= cursor && cursor < span.LastCursor })
		if index < 0 {
			return false
		}
		cursor = spans[index].LastCursor
	}
	return true
}
