package kv

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

var shortKeys = rapid.SliceOfN(rapid.SampledFrom([]byte{0, 1, 0xfe, 0xff}), 0, 3)

func TestPrefixRangeSelectsExactlyThePrefix(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		prefix, key := shortKeys.Draw(t, "prefix"), shortKeys.Draw(t, "key")
		require.Equal(t, bytes.HasPrefix(key, prefix), NewPrefixRange(prefix).ContainsKey(key))
		require.Equal(t, bytes.HasPrefix(key, prefix), NewPrefixRange(prefix).ContainsRange(NewPrefixRange(key)))
	})
}

func TestContainedRangeHasNoKeyOutside(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		outer := NewPrefixRange(shortKeys.Draw(t, "prefix"))
		inner := Range{Key: shortKeys.Draw(t, "start"), End: shortKeys.Draw(t, "end")}
		for _, key := range rapid.SliceOfN(shortKeys, 20, 20).Draw(t, "keys") {
			require.False(t, outer.ContainsRange(inner) && inner.ContainsKey(key) && !outer.ContainsKey(key))
		}
	})
}
