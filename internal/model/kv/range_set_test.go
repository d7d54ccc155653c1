package kv

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestRangeSetEqualsAListOfRanges(t *testing.T) {
	words := rapid.SliceOfN(rapid.SampledFrom([]byte{0, 'a', 'b'}), 1, 2)
	lists := rapid.SliceOfN(rapid.Custom(func(t *rapid.T) Range {
		return Range{Key: words.Draw(t, "key"), End: rapid.OneOf(rapid.Just[[]byte](nil), words).Draw(t, "end")}
	}), 0, 5)
	containsKey := func(list []Range, key []byte) bool {
		return slices.ContainsFunc(list, func(r Range) bool { return r.ContainsKey(key) })
	}
	rapid.Check(t, func(t *rapid.T) {
		first, second, key := lists.Draw(t, "first"), lists.Draw(t, "second"), words.Draw(t, "probe")
		var sets [2]RangeSet
		for i, list := range [][]Range{first, second} {
			for _, r := range list {
				sets[i].AddRange(r)
			}
		}
		require.Equal(t, containsKey(first, key), sets[0].ContainsKey(key))
		overlaps := slices.ContainsFunc(slices.Concat(first, second), func(r Range) bool { return containsKey(first, r.Key) && containsKey(second, r.Key) })
		require.Equal(t, overlaps, sets[0].OverlapsSet(&sets[1]))
	})
}
