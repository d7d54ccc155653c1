package admission

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestFanOutLeavesOtherSendsFrequentTurns(t *testing.T) {
	const receiverCount, stepCount = 1000, 3
	for name, getClient := range map[string]func(int) Client{
		"distinct certificates": func(index int) Client { return Client(fmt.Sprint("service-", index)) },
		"shared certificate":    func(int) Client { return "other" },
	} {
		synctest.Test(t, func(t *testing.T) {
			c := newController(Limits{}, 0, slog.New(slog.DiscardHandler))
			c.bulkSlots.SetCapacity(0)
			var senders sync.WaitGroup
			var turns []*TransitAccount
			startSending := func(account *TransitAccount) {
				senders.Go(func() {
					for range stepCount {
						work := c.StartBulkWork(account)
						work.BeginStep()
						turns = append(turns, account)
						time.Sleep(time.Microsecond) // The previous holder queues again meanwhile.
						work.Finish()
					}
				})
			}
			event, receivers := &SharedBuffer{Data: []byte("event")}, make([]*TransitAccount, receiverCount)
			for index := range receivers {
				receivers[index] = c.Transit.OpenAccount(getClient(index), func() {})
				receivers[index].HoldBuffer(event)
			}
			for _, receiver := range receivers {
				startSending(receiver)
			}
			synctest.Wait()
			other := c.Transit.OpenAccount("other", func() {})
			startSending(other)
			synctest.Wait()
			c.bulkSlots.SetCapacity(1)
			senders.Wait()
			require.False(t, slices.Contains(turns[stepCount*(fanOutGroupCount+1):], other), name)
		})
	}
}

func TestWaitForASlotEndsAtItsDeadlineOrWithItsCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newController(Limits{}, 0, slog.New(slog.DiscardHandler))
		c.bulkSlots.SetCapacity(0)
		call, err := c.BeginCall(c.StreamingCalls, "client")
		require.NoError(t, err)
		ctx, cancel := context.WithTimeout(WithCall(t.Context(), call), time.Minute)
		defer cancel()
		startTime := time.Now()
		for _, delays := range [][2]time.Duration{{time.Second, time.Second}, {time.Hour, time.Minute}} {
			work := StartBulkWork(ctx)
			require.True(t, work.TryAddCost(exemptBulkCost, startTime))
			require.False(t, work.TryAddCost(1, startTime.Add(delays[0])))
			work.Finish()
			require.Equal(t, delays[1], time.Since(startTime))
		}
		require.Zero(t, c.bulkSlots.queue.Len())
	})
}
