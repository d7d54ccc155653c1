package kv

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestPrefixSetOverlapsLikeARangeSet(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		drawText := func(minSize int) *rapid.Generator[[]byte] {
			return rapid.SliceOfN(rapid.SampledFrom([]byte{0, 1, 'a', 0xff}), minSize, 4)
		}
		prefixes := rapid.SliceOfN(drawText(0), 0, 6).Draw(t, "prefixes")
		var expected RangeSet
		for _, prefix := range prefixes {
			expected.AddRange(NewPrefixRange(prefix))
		}
		set := NewPrefixSet(prefixes)
		for range 20 {
			var other RangeSet
			for _, key := range rapid.SliceOfN(drawText(1), 0, 6).Draw(t, "keys") {
				other.AddRange(rapid.SampledFrom([]Range{{Key: key}, NewPrefixRange(key), {Key: key, End: drawText(2).Draw(t, "end")}}).Draw(t, "range"))
			}
			require.Equal(t, expected.OverlapsSet(&other), set.OverlapsSet(&other))
		}
	})
}
