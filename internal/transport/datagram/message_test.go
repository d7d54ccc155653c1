package datagram

import (
	"net/netip"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

type messageCounter struct{ atomic.Int64 }

func (c *messageCounter) AddMessage([]byte) { c.Add(1) }
func (c *messageCounter) HandleMessages()   {}

// A node closes the connection of a revoked certificate, and the peer need not honor that.
func TestMessagesArriveOnlyUntilTheReceiverCloses(t *testing.T) {
	dialed, accepted := openConnPair(t, "127.0.0.1:0", nil)
	var receivedCount messageCounter
	GetConn(accepted.RemoteAddr()).SetMessageHandler(&receivedCount)
	dialed.mutex.Lock()
	lateDatagram := dialed.session.AppendMessage(nil, []byte("late"))
	dialed.mutex.Unlock()
	require.True(t, dialed.SendMessage([]byte("report")))
	waitUntil(t, "the message has arrived", func() bool { return receivedCount.Load() == 1 })

	accepted.mutex.Lock()
	accepted.isClosed = true // Close would also make the peer end the session.
	accepted.receiveDatagrams([]receivedDatagram{{lateDatagram, netip.AddrPort{}}})
	accepted.mutex.Unlock()
	require.EqualValues(t, 1, receivedCount.Load())
	accepted.stream.Close()
}
