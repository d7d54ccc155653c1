package admission

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// fillPool acquires single units for clients in turn, until all are refused.
func fillPool(pool *Pool, clients ...Client) {
	for previousCount := int64(-1); previousCount < pool.GetUsedCount(); {
		previousCount = pool.GetUsedCount()
		for _, client := range clients {
			_, _ = pool.TryAcquire(client, 1)
		}
	}
}

func TestHeavyClientsAreRefusedWhileALightOneIsAdmitted(t *testing.T) {
	for _, heavyClients := range [][]Client{{"a"}, {"a", "b", "c", "d"}} {
		pool := NewPool("calls", 9000)
		fillPool(pool, heavyClients...)
		require.GreaterOrEqual(t, pool.GetUsedCount(), int64(8000))
		for range 100 {
			_, err := pool.TryAcquire("light", 1)
			require.NoError(t, err)
		}
		_, err := pool.TryAcquire("a", 1)
		require.ErrorIs(t, err, ErrOverloaded)
		require.ErrorContains(t, err, "limit of 9000 calls")
	}
}

func TestWaitingClientsTakeTurns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool, order := NewPool("slots", 1), make(chan Client, 6)
		first, _ := pool.TryAcquire("heavy", 1)
		for _, client := range []Client{"heavy", "heavy", "heavy", "heavy", "light", "light"} {
			go func() {
				grant, _ := pool.Acquire(t.Context(), client, 1)
				order <- client
				grant.Release()
			}()
			synctest.Wait()
		}
		first.Release()
		for _, expected := range []Client{"light", "heavy", "light", "heavy", "heavy", "heavy"} {
			require.Equal(t, expected, <-order)
		}
	})
}

func TestConcurrentClientsNeverExceedTheCapacity(t *testing.T) {
	const capacity = 100
	synctest.Test(t, func(t *testing.T) {
		pool := NewPool("units", capacity)
		var callers sync.WaitGroup
		for seed := range uint64(50) {
			callers.Go(func() {
				for random, count := rand.New(rand.NewPCG(seed, 0)), 0; count < 200; count++ {
					// Half of the callers never give up, so a lost wakeup deadlocks the test.
					ctx, cancel := context.WithCancel(t.Context())
					if seed%2 == 0 {
						time.AfterFunc(time.Duration(random.IntN(20)), cancel)
					}
					grant, _ := pool.Acquire(ctx, Client(fmt.Sprint(seed%7)), 1+random.Int64N(capacity/2))
					assert.LessOrEqual(t, pool.GetUsedCount(), int64(capacity))
					time.Sleep(time.Duration(random.IntN(10)))
					grant.Release()
					cancel()
				}
			})
		}
		callers.Wait()
		require.Zero(t, pool.GetUsedCount())
		require.Zero(t, pool.queue.Len())
	})
}

func TestReportNamesTheHeaviestAmongManyClients(t *testing.T) {
	pool := NewPool("calls", 9)
	fillPool(pool, "heavy")
	for i := range 100 * minSweepCount {
		grant, err := pool.TryAcquire(Client(fmt.Sprint(i)), 1)
		require.NoError(t, err)
		grant.Release()
	}
	report := pool.GetReport()
	require.Equal(t, Usage{Client: "heavy", HeldCount: 8, GrantedCount: 8, RefusalCount: 1}, report.Clients[0])
	require.Len(t, report.Clients, reportedClientCount)
	require.LessOrEqual(t, len(pool.accounts), 2*minSweepCount)
}

func TestQueueSharesCostEquallyAndKeepsEachClientsOrder(t *testing.T) {
	var queue Queue[string, string]
	for i := range 3 {
		queue.PushItem("heavy", fmt.Sprint("heavy ", i), 100)
	}
	require.Equal(t, "heavy 0", queue.PopItem())
	for i := range 4 {
		queue.PushItem("light", fmt.Sprint("light ", i), 40)
	}
	for _, expected := range []string{"light 0", "light 1", "heavy 1", "light 2", "light 3", "heavy 2"} {
		require.Equal(t, expected, queue.PeekItem())
		require.Equal(t, expected, queue.PopItem())
	}
	require.Zero(t, queue.GetLength())
	require.Empty(t, queue.flows)
}

func TestBlockedBulkStepFreesItsSlot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		controller := &Controller{bulkSlots: NewPool("slots", 1)}
		blocked, other, start := controller.StartBulkWork(&TransitAccount{client: "a"}), controller.StartBulkWork(&TransitAccount{client: "b"}), time.Now()
		blocked.AddCost(bulkStepCost)
		other.AddCost(exemptBulkCost)
		require.Zero(t, time.Since(start))
		other.AddCost(1)
		require.Equal(t, bulkStepTimeout, time.Since(start))
		blocked.Finish()
		other.Finish()
		require.Zero(t, controller.bulkSlots.GetUsedCount())
	})
}

func TestLimitsFollowMemoryAndDescriptors(t *testing.T) {
	require.EqualValues(t, 36<<20, newController(Limits{}, 512<<20, slog.Default()).PendingWrites.GetReport().Capacity)
	for _, descriptorCount := range []int{256, 1024, 4096, 20_000, 1 << 20} {
		grpcLimits, httpLimits := divideDescriptors(descriptorCount, 10_000)
		socketCount := grpcLimits.ConnectionCount + grpcLimits.SpareCount + httpLimits.ConnectionCount + httpLimits.SpareCount
		require.GreaterOrEqual(t, descriptorCount-socketCount, min(descriptorCount/2, maxReservedDescriptorCount))
		require.Positive(t, min(httpLimits.ConnectionCount, httpLimits.SpareCount))
		require.Equal(t, descriptorCount >= 20_000, grpcLimits.ConnectionCount == 10_000)
	}
}

func TestDiscardedItemsDoNotCountTowardAShare(t *testing.T) {
	var queue Queue[string, int]
	for item := range 10 {
		queue.PushItem("heavy", item, 100)
	}
	queue.PushItem("light", 10, 100)
	queue.PushItem("light", 11, 100)
	queue.DiscardItems("heavy", func(item int) bool { return item < 8 })
	for _, expected := range []int{8, 10, 9, 11} {
		require.Equal(t, expected, queue.PopItem())
	}
	require.Zero(t, queue.GetLength())
}
