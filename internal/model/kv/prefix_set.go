package kv

import (
	"bytes"
	"iter"
	"slices"
	"sort"
)

// PrefixSet is an immutable union of prefixes. Each takes 4 bytes beside its own, where a RangeSet takes about 80. The zero value is empty.
type PrefixSet struct {
	// data has the prefixes that no other covers, in order, and endOffsets the end of each.
	data       []byte
	endOffsets []uint32
}

// NewPrefixSet reorders prefixes, and keeps no reference to them.
func NewPrefixSet(prefixes [][]byte) PrefixSet {
	slices.SortFunc(prefixes, bytes.Compare)
	var set PrefixSet
	for _, prefix := range prefixes {
		if count := len(set.endOffsets); count == 0 || !bytes.HasPrefix(prefix, set.getPrefix(count-1)) {
			set.data = append(set.data, prefix...)
			set.endOffsets = append(set.endOffsets, uint32(len(set.data)))
		}
	}
	return set
}

func (s *PrefixSet) getPrefix(index int) []byte {
	var start uint32
	if index > 0 {
		start = s.endOffsets[index-1]
	}
	return slices.Clip(s.data[start:s.endOffsets[index]])
}

// ListPrefixes iterates over the prefixes that no other covers. The caller must not modify them.
func (s *PrefixSet) ListPrefixes() iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for index := range s.endOffsets {
			if !yield(s.getPrefix(index)) {
				return
			}
		}
	}
}

// OverlapsSet reports whether some key of other has a prefix of s.
func (s *PrefixSet) OverlapsSet(other *RangeSet) bool {
	if len(s.endOffsets) < len(other.ranges) {
		for prefix := range s.ListPrefixes() {
			index := other.findFirstEndingAfter(prefix)
			if index < len(other.ranges) && hasKeyFrom(prefix, other.ranges[index].Key) {
				return true
			}
		}
		return false
	}
	return slices.ContainsFunc(other.ranges, func(r Range) bool {
		index := sort.Search(len(s.endOffsets), func(i int) bool { return hasKeyFrom(s.getPrefix(i), r.Key) })
		return index < len(s.endOffsets) && r.endsAfter(s.getPrefix(index))
	})
}

// hasKeyFrom reports whether some key with prefix is at least firstKey.
func hasKeyFrom(prefix, firstKey []byte) bool {
	return bytes.Compare(prefix, firstKey[:min(len(prefix), len(firstKey))]) >= 0
}
