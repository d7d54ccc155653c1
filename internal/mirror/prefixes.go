package mirror

import (
	"maps"
	"slices"
	"strings"
)

// maxHashedLengthCount is the number of hash lookups that cost as much as a binary search.
const maxHashedLengthCount = 6

// prefixSet is immutable.
type prefixSet struct {
	// sorted has no element that is a prefix of another.
	sorted []string
	// lengths holds the distinct lengths of the elements, the most frequent first. elements is nil if they exceed maxHashedLengthCount.
	lengths  []int
	elements map[string]struct{}
}

func newPrefixSet(prefixes []string) *prefixSet {
	set, countsByLength := new(prefixSet), map[int]int{}
	for _, prefix := range slices.Sorted(slices.Values(prefixes)) {
		if len(set.sorted) == 0 || !strings.HasPrefix(prefix, set.sorted[len(set.sorted)-1]) {
			set.sorted = append(set.sorted, prefix)
			countsByLength[len(prefix)]++
		}
	}
	set.lengths = slices.SortedFunc(maps.Keys(countsByLength), func(a, b int) int { return countsByLength[b] - countsByLength[a] })
	if len(set.lengths) <= maxHashedLengthCount {
		set.elements = map[string]struct{}{}
		for _, prefix := range set.sorted {
			set.elements[prefix] = struct{}{}
		}
	}
	return set
}

// containsKey reports whether key starts with an element. So does every key that starts with key.
func (s *prefixSet) containsKey(key string) bool {
	if s.elements == nil {
		index, isElement := slices.BinarySearch(s.sorted, key)
		return isElement || index > 0 && strings.HasPrefix(key, s.sorted[index-1])
	}
	for _, length := range s.lengths {
		_, isElement := s.elements[key[:min(length, len(key))]]
		if isElement {
			return true
		}
	}
	return false
}
