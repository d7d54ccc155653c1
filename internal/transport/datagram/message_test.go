package datagram

import (
	"net/netip"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

// A node closes the connection of a revoked certificate, and the peer need not honor that.
func TestMessagesArriveOnlyUntilTheReceiverCloses(t *testing.T) {
	dialed, accepted := openConnPair(t, "127.0.0.1:0", nil)
	var receivedCount atomic.Int64
	GetConn(accepted.RemoteAddr()).SetMessageHandler(func([]byte) { receivedCount.Add(1) })
	dialed.mutex.Lock()
	lateDatagram := dialed.session.AppendMessage(nil, []byte("late"))
	dialed.mutex.Unlock()
	require.True(t, dialed.SendMessage([]byte("report")))
	waitUntil(t, "the message has arrived", func() bool { return receivedCount.Load() == 1 })

	accepted.mutex.Lock()
	accepted.isClosed = true // Close would also make the peer end the session.
	accepted.mutex.Unlock()
	accepted.receiveDatagrams([]receivedDatagram{{lateDatagram, netip.AddrPort{}}})
	require.EqualValues(t, 1, receivedCount.Load())
	accepted.stream.Close()
}
