package node

import (
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestAcceptedSocketHasUserTimeout(t *testing.T) {
	listener, err := new(Node).openListener("127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	dialed, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer dialed.Close()
	accepted, err := listener.Accept()
	require.NoError(t, err)
	defer accepted.Close()
	file, err := accepted.(*net.TCPConn).File()
	require.NoError(t, err)
	defer file.Close()
	milliseconds, err := unix.GetsockoptInt(int(file.Fd()), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT)
	require.NoError(t, err)
	require.EqualValues(t, userTimeout.Milliseconds(), milliseconds)

	const minProbeCount = 5 // K372.
	idleSeconds, err := unix.GetsockoptInt(int(file.Fd()), unix.IPPROTO_TCP, unix.TCP_KEEPIDLE)
	require.NoError(t, err)
	intervalSeconds, err := unix.GetsockoptInt(int(file.Fd()), unix.IPPROTO_TCP, unix.TCP_KEEPINTVL)
	require.NoError(t, err)
	require.Less(t, time.Duration(idleSeconds+minProbeCount*intervalSeconds)*time.Second, userTimeout)
}

func TestAcceptedSocketQueuesLittleDataForASlowReader(t *testing.T) {
	const receiveBufferSize = 64 << 10
	listener, err := new(Node).openListener("127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	dialed, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer dialed.Close()
	require.NoError(t, dialed.(*net.TCPConn).SetReadBuffer(receiveBufferSize))
	accepted, err := listener.Accept()
	require.NoError(t, err)
	defer accepted.Close()
	require.NoError(t, accepted.SetWriteDeadline(time.Now().Add(300*time.Millisecond)))
	size, err := accepted.Write(make([]byte, 64<<20))
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	require.Less(t, size, 4*(receiveBufferSize+maxUnsentSize)) // Linux doubles a buffer's size, and completes a packet beyond a limit.
}
