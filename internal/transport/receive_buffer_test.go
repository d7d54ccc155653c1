package transport

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func connectToListener(t *testing.T, dialer Dialer, config net.ListenConfig) (dialed, accepted net.Conn) {
	config.SetMultipathTCP(false)
	listener, err := config.Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	dialed, err = dialer.DialContext(t.Context(), "tcp", listener.Addr().String())
	require.NoError(t, err)
	accepted, err = listener.Accept()
	require.NoError(t, err)
	t.Cleanup(func() {
		dialed.Close()
		accepted.Close()
	})
	return dialed, accepted
}

func getSocketOption(t *testing.T, connection net.Conn, option int) (value int) {
	socket, err := connection.(*net.TCPConn).SyscallConn()
	require.NoError(t, err)
	require.NoError(t, socket.Control(func(descriptor uintptr) { value, err = unix.GetsockoptInt(int(descriptor), unix.SOL_SOCKET, option) }))
	require.NoError(t, err)
	return value
}

func TestGrowReceiveBufferAffectsBothEndsAndDelaysNoRead(t *testing.T) {
	plain, _ := connectToListener(t, &net.Dialer{}, net.ListenConfig{})
	dialed, accepted := connectToListener(t, &net.Dialer{Control: GrowReceiveBuffer}, net.ListenConfig{Control: GrowReceiveBuffer})
	for _, connection := range []net.Conn{dialed, accepted} {
		require.Greater(t, getSocketOption(t, connection, unix.SO_RCVBUF), getSocketOption(t, plain, unix.SO_RCVBUF))
		require.Equal(t, 1, getSocketOption(t, connection, unix.SO_RCVLOWAT))
	}
}
