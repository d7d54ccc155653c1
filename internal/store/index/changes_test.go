package index

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// A few keys are hot, some transactions change many keys, and the history is trimmed now and then.
func TestListedChangesMatchTheJournal(t *testing.T) {
	const keyCount, lastCursor, trimInterval = 2000, 3000, 700
	random, x := rand.New(rand.NewPCG(1, 0)), New()
	drawKey := func() string { return fmt.Sprintf("%04d", random.IntN(1+random.IntN(keyCount)>>random.IntN(12))) }
	keysByCursor, historyEnds := make([][]string, lastCursor+1), make([]uint64, lastCursor+1)
	for cursor, trimCursor := uint64(1), uint64(0); cursor <= lastCursor; cursor++ {
		for range 1 << max(random.IntN(100)-90, 0) {
			key, revision := drawKey(), newPut(cursor)
			if current := x.Get([]byte(key), cursor); current.IsLive() && random.IntN(3) == 0 {
				revision = newTombstone(cursor)
			}
			if !slices.Contains(keysByCursor[cursor], key) {
				x.Set([]byte(key), revision, Position{})
				keysByCursor[cursor] = append(keysByCursor[cursor], key)
			}
		}
		if historyEnds[cursor] = x.GetHistoryEnd(); cursor%trimInterval == 0 {
			trimCursor = cursor - trimInterval/2
			trimFully(x, historyEnds[trimCursor])
		}

		start, end := drawKey(), drawKey()
		afterCursor := trimCursor + random.Uint64N(cursor-trimCursor)
		list := ChangeList{AfterCursor: afterCursor, LastCursor: cursor - random.Uint64N(cursor-afterCursor), MaxCount: 1 << random.IntN(9)}
		interval, itemCount := Interval{Start: []byte(start), End: []byte(end)}, 0
		estimate := x.EstimateItemCount(&interval)
		for isFinished := false; !isFinished; {
			count, done := x.ListChanges(&interval, &list)
			itemCount, isFinished = itemCount+count, done
		}
		require.InDelta(t, itemCount, estimate, float64(itemCount))
		require.Greater(t, list.LastCursor, afterCursor)
		require.LessOrEqual(t, len(list.Cursors), list.MaxCount)
		var expected []uint64
		for changed := afterCursor + 1; changed <= list.LastCursor; changed++ {
			if slices.ContainsFunc(keysByCursor[changed], func(key string) bool { return start <= key && key < end }) {
				expected = append(expected, changed)
			}
		}
		require.Equal(t, expected, slices.Compact(slices.Sorted(slices.Values(list.Cursors))))
	}
}
