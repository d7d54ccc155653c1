package syncutil

import (
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// The clock of synctest advances only while every goroutine sleeps, so each expected duration is exact.
func TestRunInParallelAddsWorkersOnlyForSlowItems(t *testing.T) {
	for _, c := range []struct {
		count                          int
		itemDuration, expectedDuration time.Duration
	}{
		{count: 0},
		{count: 20, itemDuration: 25 * time.Microsecond, expectedDuration: 500 * time.Microsecond},
		{count: 35, itemDuration: 25 * time.Microsecond, expectedDuration: 875 * time.Microsecond},
		{count: 41, itemDuration: 100 * time.Microsecond, expectedDuration: time.Millisecond},
		{count: 1 + 2*maxWorkerCount, itemDuration: time.Second, expectedDuration: 3 * time.Second},
	} {
		synctest.Test(t, func(t *testing.T) {
			startTime, callCounts := time.Now(), make([]atomic.Int32, c.count)
			require.NoError(t, RunInParallel(c.count, func(index int) error {
				callCounts[index].Add(1)
				time.Sleep(c.itemDuration)
				return nil
			}))
			require.Equal(t, c.expectedDuration, time.Since(startTime), "%d items", c.count)
			for index := range callCounts {
				require.EqualValues(t, 1, callCounts[index].Load(), "index %d of %d", index, c.count)
			}
		})
	}
}

func TestRunInParallelStopsAfterAnError(t *testing.T) {
	for _, failingIndex := range []int{0, 1, 50} {
		synctest.Test(t, func(t *testing.T) {
			expected := errors.New("injected failure")
			var callCount atomic.Int64
			err := RunInParallel(1000, func(index int) error {
				callCount.Add(1)
				if index == failingIndex {
					return expected
				}
				time.Sleep(time.Second)
				return nil
			})
			require.ErrorIs(t, err, expected)
			require.LessOrEqual(t, callCount.Load(), int64(failingIndex+maxWorkerCount))
		})
	}
}
