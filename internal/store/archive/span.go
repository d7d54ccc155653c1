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

// addSpan returns the union, in which adjacent spans are merged. It does not modify set.
func (set spanSet) addSpan(added Span) spanSet {
	if added.isEmpty() {
		return set
	}
	var before, after spanSet
	for _, span := range set {
		switch {
		case span.LastCursor < added.AfterCursor:
			before = append(before, span)
		case span.AfterCursor > added.LastCursor:
			after = append(after, span)
		default:
			added = Span{min(added.AfterCursor, span.AfterCursor), max(added.LastCursor, span.LastCursor)}
		}
	}
	return slices.Concat(before, spanSet{added}, after)
}

func (set spanSet) subtractSet(removed spanSet) spanSet {
	for _, span := range removed {
		set = set.subtractSpan(span)
	}
	return set
}

func (set spanSet) intersectSet(other spanSet) spanSet {
	return set.subtractSet(set.subtractSet(other))
}

func (set spanSet) countCursors() (count uint64) {
	for _, span := range set {
		count += span.LastCursor - span.AfterCursor
	}
	return count
}
