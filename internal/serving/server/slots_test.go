package server

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

type fakeSocket struct{ isClosed atomic.Bool }

func (s *fakeSocket) Close() error {
	s.isClosed.Store(true)
	return nil
}

func TestReconnectingClientsDoNotEvictAPendingNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		slots, node := newConnectionSlots(0), new(fakeSocket)
		slots.addSocket(node)
		clients := make([]fakeSocket, 3*spareSocketCount)
		for i := range clients {
			slots.addSocket(&clients[i])
			require.False(t, slots.acquireSlot(&clients[i]))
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
