package index

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/model/lease"
)

// Few keys have a TTL, so most leaves have none. The key set grows and shrinks, so leaves split and merge.
func TestCountOfUnexpiredKeysMatchesAScan(t *testing.T) {
	const keyCount, changeCount, retainedCount, maxDeadline = 6000, 80_000, 500, 100
	random, x := rand.New(rand.NewPCG(1, 0)), New()
	historyEnds := make([]uint64, changeCount+1)
	for cursor := uint64(1); cursor <= changeCount; cursor++ {
		key := fmt.Append(nil, random.IntN(keyCount))
		previous, deletePercent := x.Get(key, cursor), []int{10, 99}[cursor/20_000%2]
		switch {
		case random.IntN(100) >= deletePercent:
			x.Set(key, newPut(cursor), Position{})
			if random.IntN(200) == 0 {
				x.SetLease(key, lease.EncodeTTLDeadline(lease.Milliseconds(random.IntN(maxDeadline))))
			}
		case previous.IsLive():
			x.Set(key, newTombstone(cursor), Position{})
		}
		historyEnds[cursor] = x.GetHistoryEnd()
		if cursor <= retainedCount || cursor%100 != 0 {
			continue
		}
		trimFully(x, historyEnds[cursor-retainedCount])
		readCursor, now := cursor-random.Uint64N(retainedCount), lease.Milliseconds(random.IntN(maxDeadline))
		expectedCount := 0
		x.Scan(&Interval{}, readCursor, false, keyCount, func(key []byte, revision *Revision) {
			if !lease.HasExpired(x.GetLease(key, revision), now) {
				expectedCount++
			}
		})
		total := 0
		for remaining, done := (Interval{}), false; !done; {
			var count int
			count, done = x.Count(&remaining, readCursor, now)
			total += count
		}
		require.Equal(t, expectedCount, total, "at cursor %d of %d", readCursor, cursor)
	}
	for _, l := range x.leaves {
		require.Equal(t, l.liveCount-x.countLiveItems(l.items, latestCursor, lease.EndOfTime), l.ttlCount)
	}
}
