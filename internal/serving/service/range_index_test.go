package service

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/model/kv"
)

func TestRangeIndexMatchesALinearSearch(t *testing.T) {
	random, index := rand.New(rand.NewPCG(1, 0)), newRangeIndex()
	drawKey := func(minLength int) (key []byte) {
		for range minLength + random.IntN(3) {
			key = append(key, []byte{0, 1, 'a', 0xff}[random.IntN(4)])
		}
		return key
	}
	var watches []*Watch
	for range 5000 {
		keys := []kv.Range{{Key: drawKey(1)}, kv.NewPrefixRange(drawKey(0)), {Key: drawKey(0), End: drawKey(1)}}[random.IntN(3)]
		added := &Watch{keys: keys}
		watches = slices.Insert(watches, random.IntN(len(watches)+1), added)
		index.addWatch(added)
		if len(watches) > 100 {
			index.removeWatch(watches[0])
			watches = watches[1:]
		}
		key, expected, actual := drawKey(1), map[*Watch]bool{}, map[*Watch]bool{}
		for _, watch := range watches {
			expected[watch], actual[watch] = watch.keys.ContainsKey(key), false
		}
		for _, group := range index.matchKey(nil, key, 2) {
			group.matched = cursorSpan{}
			for _, watch := range group.watches {
				actual[watch] = true
			}
		}
		require.True(t, maps.Equal(expected, actual), "key %q", key)
	}
	for _, watch := range watches {
		index.removeWatch(watch)
	}
	require.Zero(t, len(index.groups)+len(index.byKey)+len(index.byPrefix)+len(index.prefixLengths))
	require.Nil(t, index.intervals)
}
