package index

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sort"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/dosmark/tidemark/internal/model/kv"
)

// naiveIndex keeps every revision of every key, oldest first.
type naiveIndex map[string][]Revision

func (n naiveIndex) getRevision(key string, cursor uint64) Revision {
	revisions := n[key]
	i := sort.Search(len(revisions), func(i int) bool { return revisions[i].Version > cursor })
	if i == 0 || !revisions[i-1].IsLive() {
		return Revision{}
	}
	return revisions[i-1]
}

func newPut(version uint64) Revision {
	return Revision{
		Version: version, CreateVersion: version, PutCount: 1,
		Location:  Location{Segment: 1, Offset: uint32(version)},
		ValueSize: 10,
	}
}

func newTombstone(version uint64) Revision { return Revision{Version: version} }

func trimFully(x *Index, end uint64) {
	for done := false; !done; {
		done = x.TrimHistory(end)
	}
}

// The key set grows and shrinks in phases, so that leaves split and merge, hash
// shards grow, and items and key space are reused.
func TestIndexMatchesNaiveTwin(t *testing.T) {
	const keyCount, changeCount, retainedCount = 6000, 200_000, 5000
	random := rand.New(rand.NewPCG(1, 0))
	drawKey := func() string { return fmt.Sprint(random.IntN(keyCount)) }
	x, naive := New(), naiveIndex{}
	historyEnds := make([]uint64, changeCount+1)
	for cursor := uint64(1); cursor <= changeCount; cursor++ {
		key, revision := drawKey(), newPut(cursor)
		if random.IntN(5) == 0 {
			key = "hot"
		}
		if deletePercent := []int{10, 99}[cursor/40_000%2]; random.IntN(100) < deletePercent {
			revision = newTombstone(cursor)
		}
		if previous := naive.getRevision(key, cursor); revision.IsLive() || previous.IsLive() {
			x.Set([]byte(key), revision, Position{})
			naive[key] = append(naive[key], revision)
		}
		historyEnds[cursor] = x.GetHistoryEnd()
		if cursor <= retainedCount {
			continue
		}
		trimFully(x, historyEnds[cursor-retainedCount])
		readCursor := cursor - random.Uint64N(retainedCount+1)
		require.True(t, naive.getRevision(key, readCursor) == x.Get([]byte(key), readCursor), "key %s at cursor %d", key, readCursor)
		if cursor%2000 == 0 {
			verifyInterval(t, x, naive, Interval{}, readCursor)
			verifyInterval(t, x, naive, Interval{Start: []byte(drawKey()), End: []byte(drawKey())}, cursor)
		}
	}
}

// The positions that a group finds go out of date as its own keys are inserted.
func TestGroupsOfNewKeysStayOrdered(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	x, naive := New(), naiveIndex{}
	const groupCount = 300
	for cursor := uint64(1); cursor <= groupCount; cursor++ {
		first, keys := random.IntN(1e6), make([][]byte, GroupLength)
		for i := range keys {
			offset := []int{i, -i, random.IntN(100), random.IntN(1e6)}[cursor%4]
			keys[i] = fmt.Append(nil, first+offset)
		}
		hints := x.FindPositions(new(Search), keys)
		for i, key := range keys {
			require.True(t, naive[string(key)] != nil || x.isPositionOf(key, hints[i]), "position %v of key %s", hints[i], key)
		}
		for i, key := range keys {
			x.Set(key, newPut(cursor), hints[i])
			naive[string(key)] = append(naive[string(key)], newPut(cursor))
		}
	}
	verifyInterval(t, x, naive, Interval{}, groupCount)
	verifyInterval(t, x, naive, Interval{Start: []byte("3"), End: []byte("6")}, groupCount/2)
}

func verifyInterval(t *testing.T, x *Index, naive naiveIndex, interval Interval, cursor uint64) {
	var expected []string
	for _, key := range slices.Sorted(maps.Keys(naive)) {
		if revision := naive.getRevision(key, cursor); revision.IsLive() && key >= string(interval.Start) && (interval.End == nil || key < string(interval.End)) {
			expected = append(expected, key)
		}
	}
	total := 0
	for remaining, done := interval, false; !done; {
		var count int
		count, done = x.Count(&remaining, cursor, BeforeAnyDeadline)
		total += count
	}
	require.Len(t, expected, total)
	for _, descending := range []bool{false, true} {
		var actual []string
		for remaining, done := interval, false; !done; {
			done = x.Scan(&remaining, cursor, descending, 100, func(key []byte, _ *Revision) { actual = append(actual, string(key)) })
		}
		require.Equal(t, expected, actual)
		slices.Reverse(expected)
	}
}

func TestDeletedKeysReleaseTheirMemory(t *testing.T) {
	const keyCount = 5000
	x, cursor := New(), uint64(0)
	for round := range 20 {
		for _, newRevision := range []func(uint64) Revision{newPut, newTombstone} {
			cursor++
			for i := range keyCount {
				x.Set(fmt.Appendf(nil, "%02d/%05d", round, i), newRevision(cursor), Position{})
			}
		}
		trimFully(x, x.GetHistoryEnd())
	}
	require.Equal(t, Totals{}, x.GetTotals())
	require.Empty(t, x.segments)
	require.Len(t, x.leaves, 1)
	require.Less(t, x.items.getEnd(), 2*keyCount*getItemWordCount(8))
}

func TestMemoryIsReusedForLongerKeys(t *testing.T) {
	const roundSize, roundCount = 1 << 20, 40
	for _, survivorInterval := range []int{0, 100} {
		x, cursor := New(), uint64(0)
		var survivors [][]byte
		for round := range roundCount {
			keySize := 16 + 8*round
			for _, newRevision := range []func(uint64) Revision{newPut, newTombstone} {
				cursor++
				for i := range roundSize / (itemHeaderSize + keySize) {
					if key := fmt.Appendf(nil, "%0*d", keySize, i); cursor%2 == 0 && survivorInterval != 0 && i%survivorInterval == 0 {
						survivors = append(survivors, key)
					} else {
						x.Set(key, newRevision(cursor), Position{})
					}
				}
			}
			trimFully(x, x.GetHistoryEnd())
		}
		require.Less(t, int(x.items.getEnd())*wordSize, 3*roundSize)
		for _, key := range survivors {
			require.True(t, x.Get(key, cursor).Version != 0)
		}
		if len(survivors) == 0 {
			require.Len(t, slices.Compact(slices.Clone(x.items.chunks)), 2, "expected the chunk of item 0, and emptyChunk")
		}
	}
}

func TestSweepSeesRevisionSupersededMeanwhile(t *testing.T) {
	x := New()
	x.Set([]byte("a"), newPut(1), Position{})
	x.Set([]byte("b"), newPut(2), Position{})
	var versions []uint64
	sweep, visit := Sweep{IncludeHistory: true}, func(id ValueID, _ *Revision) { versions = append(versions, id.Version) }
	require.False(t, x.SweepValues(&sweep, 2, visit))
	x.Set([]byte("b"), newPut(3), Position{})
	require.True(t, x.SweepValues(&sweep, 10, visit))
	require.Equal(t, []uint64{1, 3, 2}, versions)
}

func TestValueIDDoesNotFollowReusedItem(t *testing.T) {
	x := New()
	x.Set([]byte("a"), newPut(1), Position{})
	value, _ := x.FindValue([]byte("a"), 1)
	id := value.ID
	x.Set([]byte("a"), newTombstone(2), Position{})
	trimFully(x, x.GetHistoryEnd())
	_, found := x.GetValue(id)
	require.False(t, found)
	x.items.nextOffset = 0
	x.Set([]byte("b"), newPut(3), Position{})
	value, _ = x.FindValue([]byte("b"), 3)
	require.Equal(t, id.item, value.ID.item)
	_, found = x.GetValue(id)
	require.False(t, found)
}

func TestSweepSeesKeysOfEverySize(t *testing.T) {
	loader := NewLoader(1)
	for size := 1; size <= kv.MaxKeySize; size++ {
		loader.GetBuilder(0).AppendKey(bytes.Repeat([]byte("k"), size), newPut(uint64(size)), 0)
	}
	loader.AppendRun(loader.GetBuilder(0).FinishRun())
	x, count := loader.BuildIndex(), 0
	require.True(t, x.SweepValues(&Sweep{}, 2*kv.MaxKeySize, func(id ValueID, _ *Revision) {
		count++
		value, _ := x.FindValue(bytes.Repeat([]byte("k"), count), uint64(count))
		require.Equal(t, id, value.ID)
	}))
	require.Equal(t, kv.MaxKeySize, count)
}

func TestSortValueIDsMatchesStableSort(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var ids []ValueID
		for i, version := range rapid.SliceOf(rapid.Uint64()).Draw(t, "versions") {
			ids = append(ids, ValueID{Version: version, item: itemID(i)})
		}
		expected := slices.SortedStableFunc(slices.Values(ids), func(a, b ValueID) int { return cmp.Compare(a.Version, b.Version) })
		SortValueIDs(ids)
		require.Equal(t, expected, ids)
	})
}
