package archive

import "slices"

// Span is the cursors after AfterCursor, through LastCursor.
type Span struct{ AfterCursor, LastCursor uint64 }

func (s Span) isEmpty() bool { return s.AfterCursor >= s.LastCursor }

func (s Span) containsCursor(cursor uint64) bool {
	return s.AfterCursor < cursor && cursor <= s.LastCursor
}

// spanSet is disjoint, nonempty spans in ascending order.
type spanSet []Span

func (set spanSet) appendSpan(span Span) spanSet {
	if span.isEmpty() {
		return set
	}
	return append(set, span)
}

// subtractSpan does not modify set.
func (set spanSet) subtractSpan(removed Span) (rest spanSet) {
	if set.findNewestCursor(removed) == 0 {
		return set
	}
	for _, span := range set {
		rest = rest.appendSpan(Span{span.AfterCursor, min(span.LastCursor, removed.AfterCursor)})
		rest = rest.appendSpan(Span{max(span.AfterCursor, removed.LastCursor), span.LastCursor})
	}
	return rest
}

// findNewestCursor returns the highest cursor that is in both set and target, or 0.
func (set spanSet) findNewestCursor(target Span) uint64 {
	for _, span := range slices.Backward(set) {
		common := Span{max(span.AfterCursor, target.AfterCursor), min(span.LastCursor, target.LastCursor)}
		if !common.isEmpty() {
			return common.LastCursor
		}
	}
	return 0
}
