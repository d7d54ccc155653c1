package service

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/model/batch"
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
		added := &Watch{keys: keys, connectionID: random.Uint64N(4)}
		watches = slices.Insert(watches, random.IntN(len(watches)+1), added)
		index.addWatch(added)
		if len(watches) > 100 {
			index.removeWatch(watches[0])
			watches = watches[1:]
		}
		var changed [][]byte
		var changes []batch.SavedChange
		for range 1 + random.IntN(4) {
			changed = append(changed, drawKey(1))
			changes = append(changes, batch.SavedChange{Mutation: batch.Mutation{Key: changed[len(changed)-1]}, Cursor: 2})
		}
		block := &changeBlock{afterCursor: 1, lastCursor: 2, chunks: []changeChunk{newChangeChunk(changes)}}
		expected, actual := map[*Watch]bool{}, map[*Watch]bool{}
		for _, watch := range watches {
			expected[watch], actual[watch] = slices.ContainsFunc(changed, watch.keys.ContainsKey), false
		}
		for _, group := range index.matchBlocks([]*changeBlock{block}) {
			require.Equal(t, cursorSpan{2, 2}, group.matched)
			group.matched = cursorSpan{}
			group.sortWatches()
			require.True(t, slices.IsSortedFunc(group.watches, func(a, b *Watch) int { return cmp.Compare(a.connectionID, b.connectionID) }))
			for _, watch := range group.watches {
				actual[watch] = true
			}
		}
		require.True(t, maps.Equal(expected, actual), "keys %q", changed)
	}
	for _, watch := range watches {
		index.removeWatch(watch)
	}
	require.Zero(t, len(index.groups)+len(index.byKey)+len(index.byPrefix)+len(index.prefixLengths))
	require.Nil(t, index.intervals)
}
