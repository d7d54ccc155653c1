package admission

import (
	"context"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func isNeverAbandoned() bool { return false }

func TestHandshakeFloodIsLimitedAndDelaysNoOtherHost(t *testing.T) {
	const capacity, ratePerSecond = 4, int(4 * time.Second / handshakeInterval)
	synctest.Test(t, func(t *testing.T) {
		c := newController(Limits{}, 0, slog.New(slog.DiscardHandler))
		c.handshakes.SetCapacity(capacity)
		var admittedCount, refusedCount atomic.Int64
		var flood sync.WaitGroup
		for port := range 10 * ratePerSecond {
			flood.Go(func() {
				if c.AdmitHandshake(context.Background(), &net.TCPAddr{IP: net.IPv4(192, 0, 2, 1), Port: port}, isNeverAbandoned) == nil {
					admittedCount.Add(1)
				} else {
					refusedCount.Add(1)
				}
			})
		}
		time.Sleep(time.Second)
		require.InDelta(t, ratePerSecond, admittedCount.Load(), 2*capacity)
		require.Zero(t, refusedCount.Load())

		startTime := time.Now()
		require.NoError(t, c.AdmitHandshake(t.Context(), &net.TCPAddr{IP: net.IPv4(192, 0, 2, 2), Port: 1}, isNeverAbandoned))
		require.LessOrEqual(t, time.Since(startTime), handshakeInterval)

		flood.Wait()
		require.InDelta(t, ratePerSecond*int(maxHandshakeDelay/time.Second), admittedCount.Load(), 3*capacity)
		time.Sleep(2 * handshakeInterval)
		require.Zero(t, c.handshakes.GetUsedCount())
	})
}

// Each client closes its socket after a timeout, and dials again. Its handshake succeeds only if a round trip remains.
func TestClientsThatTimeOutAndRetryAllConnect(t *testing.T) {
	const capacity, ratePerSecond = 1, int(time.Second / handshakeInterval)
	const burstDuration, clientTimeout, roundTrip = 12 * time.Second, 3 * time.Second, 100 * time.Millisecond
	const clientCount = ratePerSecond * int(burstDuration/time.Second)
	for name, hostCount := range map[string]int{"one host": 1, "one host for each client": clientCount} {
		synctest.Test(t, func(t *testing.T) {
			c := newController(Limits{}, 0, slog.New(slog.DiscardHandler))
			c.handshakes.SetCapacity(capacity)
			endTime := time.Now().Add(burstDuration + 2*clientTimeout)
			var connectedCount atomic.Int64
			var clients sync.WaitGroup
			for index := range clientCount {
				address := &net.TCPAddr{IP: net.IPv4(10, 0, byte(index%hostCount>>8), byte(index%hostCount))}
				clients.Go(func() {
					time.Sleep(clientTimeout * time.Duration(index) / time.Duration(clientCount))
					for time.Now().Before(endTime) {
						deadline, result := time.Now().Add(clientTimeout), make(chan error, 1)
						clients.Go(func() {
							err := c.AdmitHandshake(t.Context(), address, func() bool { return time.Now().After(deadline) })
							time.Sleep(roundTrip)
							result <- err
						})
						select {
						case err := <-result:
							if err == nil {
								connectedCount.Add(1)
								return
							}
						case <-time.After(clientTimeout):
						}
					}
				})
			}
			clients.Wait()
			require.EqualValues(t, clientCount, connectedCount.Load(), name)
		})
	}
}

func TestAbandonedHandshakesDelayNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newController(Limits{}, 0, slog.New(slog.DiscardHandler))
		c.handshakes.SetCapacity(1)
		address, startTime := &net.TCPAddr{IP: net.IPv4(192, 0, 2, 1)}, time.Now()
		for range 10 {
			require.ErrorIs(t, c.AdmitHandshake(t.Context(), address, func() bool { return true }), net.ErrClosed)
		}
		require.NoError(t, c.AdmitHandshake(t.Context(), address, isNeverAbandoned))
		require.Zero(t, time.Since(startTime))
	})
}
