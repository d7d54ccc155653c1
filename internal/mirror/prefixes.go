package mirror

import (
	"slices"
	"strings"
)

// prefixSet is sorted, and no element is a prefix of another.
type prefixSet []string

func newPrefixSet(prefixes []string) (set prefixSet) {
	for _, prefix := range slices.Sorted(slices.Values(prefixes)) {
		if len(set) == 0 || !strings.HasPrefix(prefix, set[len(set)-1]) {
			set = append(set, prefix)
		}
	}
	return set
}

// containsKey reports whether key starts with an element. So does every key that starts with key.
func (s prefixSet) containsKey(key string) bool {
	index, isElement := slices.BinarySearch(s, key)
	return isElement || index > 0 && strings.HasPrefix(key, s[index-1])
}
