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

func TestHandshakeFloodIsLimitedAndDelaysNoOtherHost(t *testing.T) {
	const capacity, ratePerSecond = 4, int(4 * time.Second / handshakeInterval)
	synctest.Test(t, func(t *testing.T) {
		c := newController(Limits{}, 0, slog.New(slog.DiscardHandler))
		c.handshakes.SetCapacity(capacity)
		var admittedCount, refusedCount atomic.Int64
		var flood sync.WaitGroup
		for port := range 10 * ratePerSecond {
			flood.Go(func() {
				if c.AdmitHandshake(context.Background(), &net.TCPAddr{IP: net.IPv4(192, 0, 2, 1), Port: port}) == nil {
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
		require.NoError(t, c.AdmitHandshake(t.Context(), &net.TCPAddr{IP: net.IPv4(192, 0, 2, 2), Port: 1}))
		require.LessOrEqual(t, time.Since(startTime), handshakeInterval)

		flood.Wait()
		require.InDelta(t, ratePerSecond*int(maxHandshakeDelay/time.Second), admittedCount.Load(), 3*capacity)
		time.Sleep(2 * handshakeInterval)
		require.Zero(t, c.handshakes.GetUsedCount())
	})
}
