package archive

import (
	"bytes"
	"slices"
	"sort"

	"github.com/dosmark/tidemark/internal/model/kv"
)

// SetRanges makes q select the keys that any of ranges has, which may overlap. ranges must not be empty.
// A voter of an earlier release also returns the keys between them, so the caller must filter the page.
func (q *Query) SetRanges(ranges []kv.Range) {
	var merged []kv.Range
	for _, keys := range slices.SortedFunc(slices.Values(ranges), func(a, b kv.Range) int { return bytes.Compare(a.Key, b.Key) }) {
		if keys.IsSingleKey() {
			keys.End = slices.Concat(keys.Key, []byte{0})
		}
		if last := len(merged) - 1; last < 0 || !merged[last].ContainsKey(keys.Key) {
			merged = append(merged, keys)
		} else if !merged[last].ContainsRange(keys) {
			merged[last].End = keys.End
		}
	}
	q.Keys, q.Subranges = kv.Range{Key: merged[0].Key, End: merged[len(merged)-1].End}, merged
}

// listRanges returns the selected keys as disjoint ranges, in order.
func (q *Query) listRanges() []kv.Range {
	if len(q.Subranges) == 0 {
		return []kv.Range{q.Keys}
	}
	return q.Subranges
}

func (q *Query) containsKey(key []byte) bool {
	if len(q.Subranges) == 0 {
		return q.Keys.ContainsKey(key)
	}
	count := sort.Search(len(q.Subranges), func(i int) bool { return bytes.Compare(q.Subranges[i].Key, key) > 0 })
	return count > 0 && q.Subranges[count-1].ContainsKey(key)
}
