package kv

import (
	"bytes"
	"slices"
	"sort"
)

// RangeSet is a union of ranges. The zero value is empty.
type RangeSet struct {
	// ranges are sorted, disjoint and not empty, and none is a single key.
	ranges []Range
}

// AddRange adds the keys of added.
func (s *RangeSet) AddRange(added Range) {
	if added.IsSingleKey() {
		added.End = slices.Concat(added.Key, []byte{0})
	}
	if !added.ContainsKey(added.Key) {
		return
	}
	start := s.findFirstEndingAfter(added.Key)
	end := start
	for ; end < len(s.ranges) && added.endsAfter(s.ranges[end].Key); end++ {
		merged := s.ranges[end]
		if bytes.Compare(merged.Key, added.Key) < 0 {
			added.Key = merged.Key
		}
		if !added.IsUnbounded() && merged.endsAfter(added.End) {
			added.End = merged.End
		}
	}
	s.ranges = slices.Replace(s.ranges, start, end, added)
}

// ContainsKey reports whether any range selects key.
func (s *RangeSet) ContainsKey(key []byte) bool {
	index := s.findFirstEndingAfter(key)
	return index < len(s.ranges) && bytes.Compare(s.ranges[index].Key, key) <= 0
}

// OverlapsSet reports whether some key is in both sets.
func (s *RangeSet) OverlapsSet(other *RangeSet) bool {
	return slices.ContainsFunc(other.ranges, func(r Range) bool {
		index := s.findFirstEndingAfter(r.Key)
		return index < len(s.ranges) && r.endsAfter(s.ranges[index].Key)
	})
}

func (s *RangeSet) findFirstEndingAfter(key []byte) int {
	return sort.Search(len(s.ranges), func(i int) bool { return s.ranges[i].endsAfter(key) })
}

func (r Range) endsAfter(key []byte) bool { return r.IsUnbounded() || bytes.Compare(r.End, key) > 0 }
