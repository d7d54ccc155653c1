package netfault

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// openSocketPair returns a socket that applies link, and a plain one.
func openSocketPair(t *testing.T, link *Link) (wrapped, plain net.PacketConn) {
	return openRoutedSocketPair(t, func(net.Addr) *Link { return link })
}

func openRoutedSocketPair(t *testing.T, findLink func(net.Addr) *Link) (wrapped, plain net.PacketConn) {
	var sockets [2]net.PacketConn
	for index := range sockets {
		socket, err := net.ListenPacket("udp", "127.0.0.1:0")
		require.NoError(t, err)
		sockets[index] = socket
	}
	wrapped = WrapPacketConn(sockets[0], findLink)
	t.Cleanup(func() { wrapped.Close(); sockets[1].Close() })
	return wrapped, sockets[1]
}

func sendText(t *testing.T, source, target net.PacketConn, text string) {
	_, err := source.WriteTo([]byte(text), target.LocalAddr())
	require.NoError(t, err)
}

func receiveText(t *testing.T, socket net.PacketConn) string {
	buffer := make([]byte, 100)
	size, _, err := socket.ReadFrom(buffer)
	require.NoError(t, err)
	return string(buffer[:size])
}

func TestDatagramsAreDelayedBothWaysAndOutliveClose(t *testing.T) {
	wrapped, plain := openSocketPair(t, NewLink(testDelay))
	startedAt := time.Now()
	sendText(t, plain, wrapped, "request")
	require.Equal(t, "request", receiveText(t, wrapped))
	sendText(t, wrapped, plain, "response")
	require.NoError(t, wrapped.Close())
	require.Equal(t, "response", receiveText(t, plain))
	require.GreaterOrEqual(t, time.Since(startedAt), 2*testDelay)
	_, _, err := wrapped.ReadFrom(nil)
	require.ErrorIs(t, err, net.ErrClosed)
}

func TestDatagramDoesNotWaitForLinkWithLongerDelay(t *testing.T) {
	link := NewLink(5 * time.Second)
	wrapped, plain := openRoutedSocketPair(t, func(net.Addr) *Link { return link })
	sendText(t, wrapped, plain, "long delay")
	link = NewLink(testDelay)
	sendText(t, wrapped, plain, "short delay")
	require.Equal(t, "short delay", receiveText(t, plain))
}

func TestPartitionAndLossDropDatagrams(t *testing.T) {
	link := NewLink(testDelay)
	wrapped, plain := openSocketPair(t, link)
	link.SetBlocked(true, false)
	sendText(t, wrapped, plain, "blocked")
	link.SetBlocked(false, false)
	link.SetConditions(Conditions{LossPercent: 100})
	sendText(t, wrapped, plain, "lost")
	link.SetConditions(Conditions{})
	sendText(t, wrapped, plain, "delivered")
	require.Equal(t, "delivered", receiveText(t, plain))
}

func TestLossAndBandwidthLimitDelayAStream(t *testing.T) {
	link := NewLink(testDelay)
	dialed, accepted := connectPair(t, link)
	link.SetConditions(Conditions{LossPercent: 100})
	require.GreaterOrEqual(t, measureTransfer(t, dialed, accepted), 3*testDelay)

	// The stream shares the limit with a datagram that takes 80 ms to transmit.
	link.SetConditions(Conditions{BandwidthMbit: 0.1})
	wrapped, plain := openSocketPair(t, link)
	startedAt := time.Now()
	sendText(t, wrapped, plain, string(make([]byte, 1000)))
	measureTransfer(t, dialed, accepted)
	require.GreaterOrEqual(t, time.Since(startedAt), testDelay+80*time.Millisecond)
}
