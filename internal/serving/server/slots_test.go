package server

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/serving/admission"
)

type fakeSocket struct{ isClosed atomic.Bool }

func (s *fakeSocket) Close() error {
	s.isClosed.Store(true)
	return nil
}

func TestReconnectingClientsDoNotEvictAPendingNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const spareSocketCount = 1024
		getLimits := func() admission.SocketLimits { return admission.SocketLimits{SpareCount: spareSocketCount} }
		slots, node := newConnectionSlots(admission.NewPool("connections", 0), getLimits), new(fakeSocket)
		slots.addSocket(node)
		clients := make([]fakeSocket, 3*spareSocketCount)
		for i := range clients {
			slots.addSocket(&clients[i])
			require.Error(t, slots.acquireSlot(&clients[i], "client"))
		}
		countOpenClients := func(delay time.Duration) (count int) {
			time.Sleep(delay)
			synctest.Wait()
			for i := range clients {
				if !clients[i].isClosed.Load() {
					count++
				}
			}
			return count
		}
		require.Equal(t, spareSocketCount-1, countOpenClients(time.Millisecond))
		slots.removeSocket(node)
		require.Zero(t, countOpenClients(pendingTimeout))
		require.False(t, node.isClosed.Load())
	})
}
