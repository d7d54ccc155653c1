package archive

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/model/batch/batchtest"
	"github.com/dosmark/tidemark/internal/model/kv"
)

// One finished file, whose index has several blocks, and the unfinished one have the same keys.
func TestQueryOfSeveralRangesHasEachOfTheirChangesOnce(t *testing.T) {
	const keyCount = 4000
	f := newFixture(t, 1, Options{})
	for fileIndex := range 2 {
		var writes []batchtest.Write
		for _, number := range f.random.Perm(keyCount) {
			writes = append(writes, batchtest.Write{Key: fmt.Sprintf("%04d", number), Value: []byte("value")})
		}
		f.appendTransaction("publisher", writes...)
		f.sealBatch()
		require.NoError(t, f.runArchive())
		if fileIndex == 0 {
			require.NoError(t, f.archive.Close())
			require.NoError(t, f.store.Close())
			f.openNode()
		}
	}
	drawRange := func() kv.Range {
		number := f.random.IntN(keyCount)
		key := fmt.Appendf(nil, "%04d", number)
		if f.random.IntN(100) == 0 {
			return kv.Range{Key: key, End: []byte{0}}
		}
		return []kv.Range{{Key: key}, kv.NewPrefixRange(key[:2+f.random.IntN(2)]), {Key: key, End: fmt.Appendf(nil, "%04d", number+1+f.random.IntN(200))}}[f.random.IntN(3)]
	}
	for range 30 {
		ranges := make([]kv.Range, 1+f.random.IntN(40))
		for index := range ranges {
			ranges[index] = drawRange()
		}
		query := f.newQuery(allKeys, 1)
		expected := slices.DeleteFunc(f.listExpected(query), func(change Change) bool {
			return !slices.ContainsFunc(ranges, func(keys kv.Range) bool { return keys.ContainsKey(change.Key) })
		})
		query.SetRanges(ranges)
		changes, err := f.readAll(query)
		require.NoError(t, err)
		require.Equal(t, expected, changes)
		require.False(t, slices.ContainsFunc(changes, func(change Change) bool { return !query.Keys.ContainsKey(change.Key) }))
	}
}
