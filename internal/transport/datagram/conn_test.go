package datagram

import (
	"crypto/rand"
	"errors"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/net/nettest"
	"golang.org/x/sys/unix"

	"github.com/dosmark/tidemark/internal/transport/datagram/congestion"
)

// filteredSocket drops all outbound datagrams while isBlocked is set.
type filteredSocket struct {
	net.PacketConn
	isBlocked *atomic.Bool
}

func (s filteredSocket) WriteTo(datagram []byte, target net.Addr) (int, error) {
	if s.isBlocked.Load() {
		return len(datagram), nil
	}
	return s.PacketConn.WriteTo(datagram, target)
}

func waitUntil(t testing.TB, description string, condition func() bool) {
	require.Eventually(t, condition, time.Minute, time.Millisecond, description)
}

func (c *Conn) usesUDP() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.session.UsesUDP()
}

// openConnPair returns once both directions use UDP.
func openConnPair(t testing.TB, address string, wrapSocket func(net.PacketConn) net.PacketConn) (dialed, accepted *Conn) {
	listener, err := net.Listen("tcp", address)
	require.NoError(t, err)
	defer listener.Close()
	server := NewEndpoint(wrapSocket)
	if server.Listen(listener.Addr()) != nil { // The port was free only for TCP.
		return openConnPair(t, address, wrapSocket)
	}
	stream, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	dialed = NewEndpoint(wrapSocket).OpenSession(stream, "server", congestion.Journal)
	stream, err = listener.Accept()
	require.NoError(t, err)
	stream, err = server.AcceptSession(stream)
	require.NoError(t, err)
	accepted = stream.(*Conn)
	for _, c := range []*Conn{dialed, accepted} {
		require.NoError(t, c.Authenticate([]byte("secret")))
		t.Cleanup(func() { assert.NoError(t, errors.Join(c.Close(), c.endpoint.Close())) })
	}
	waitUntil(t, "both directions use UDP", func() bool { return dialed.usesUDP() && accepted.usesUDP() })
	return dialed, accepted
}

func transferBytes(t *testing.T, source, target *Conn, size int) {
	expected, actual := make([]byte, size), make([]byte, size)
	rand.Read(expected)
	go func() {
		_, err := source.Write(expected)
		assert.NoError(t, err)
	}()
	_, err := io.ReadFull(target, actual)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}

func TestConnMeetsTheContractOfNetConn(t *testing.T) {
	nettest.TestConn(t, func() (net.Conn, net.Conn, func(), error) {
		dialed, accepted := openConnPair(t, "127.0.0.1:0", nil)
		return dialed, accepted, func() {
			dialed.Close()
			accepted.Close()
		}, nil
	})
}

func TestBytesTravelInDatagrams(t *testing.T) {
	for _, address := range []string{"127.0.0.1:0", "[::1]:0", ":0"} {
		t.Run(address, func(t *testing.T) {
			if address == "[::1]:0" && !nettest.SupportsIPv6() {
				t.Skip("the host has no IPv6")
			}
			const size = 1 << 20
			dialed, accepted := openConnPair(t, address, nil)
			transferBytes(t, dialed, accepted, size)
			transferBytes(t, accepted, dialed, size)
			require.Greater(t, dialed.endpoint.counters.ParityBytes.Load(), uint64(0))
			require.Greater(t, accepted.endpoint.counters.ParityBytes.Load(), uint64(0))
		})
	}
}

func TestBlockedUDPIsBridgedAndReported(t *testing.T) {
	var isBlocked atomic.Bool
	dialed, accepted := openConnPair(t, "127.0.0.1:0", func(socket net.PacketConn) net.PacketConn { return filteredSocket{socket, &isBlocked} })
	for _, expected := range []FallbackReason{FallbackBlocked, ""} {
		isBlocked.Store(expected != "")
		waitUntil(t, "the status has changed", func() bool {
			transferBytes(t, dialed, accepted, 10000)
			transferBytes(t, accepted, dialed, 10000)
			return dialed.endpoint.ListPaths()[0].FallbackReason == expected
		})
	}
}

func TestHeartbeatWritesToAnIdleTCPConnection(t *testing.T) {
	dialed, _ := openConnPair(t, "127.0.0.1:0", nil)
	raw, err := dialed.stream.(*net.TCPConn).SyscallConn()
	require.NoError(t, err)
	getIdleTime := func() time.Duration {
		var info *unix.TCPInfo
		require.NoError(t, raw.Control(func(descriptor uintptr) {
			info, err = unix.GetsockoptTCPInfo(int(descriptor), unix.SOL_TCP, unix.TCP_INFO)
		}))
		require.NoError(t, err)
		return time.Duration(info.Last_data_sent) * time.Millisecond
	}
	waitUntil(t, "the connection is idle", func() bool { return getIdleTime() > 100*time.Millisecond })
	dueTime := time.Now()
	require.True(t, dialed.heartbeat.Reset(0), "the timer was running")
	waitUntil(t, "a frame was sent", func() bool { return getIdleTime() < time.Since(dueTime)+50*time.Millisecond })
}

func TestEndOfTheTCPConnectionEndsTheSession(t *testing.T) {
	dialed, accepted := openConnPair(t, "127.0.0.1:0", nil)
	accepted.stream.Close() // As the kernel does for a process that has crashed.
	_, err := dialed.Read(make([]byte, 1))
	require.Error(t, err)
	for _, e := range []*Endpoint{dialed.endpoint, accepted.endpoint} {
		waitUntil(t, "the endpoint has released the session", func() bool {
			e.mutex.Lock()
			defer e.mutex.Unlock()
			return len(e.paths)+len(e.registrations) == 0
		})
	}
}

func TestStalledReaderLosesNothingOfFourSocketBuffers(t *testing.T) {
	const size = 4 * socketBufferSize
	dialed, accepted := openConnPair(t, "127.0.0.1:0", nil)
	// The test takes the place of the sender's timer and clock, and withholds all acks, so nothing is sent twice.
	dialed.mutex.Lock()
	defer dialed.mutex.Unlock()
	accepted.mutex.Lock()
	now := getTime()
	for rest, endTime := make([]byte, size), now+50*time.Millisecond; now < endTime; now += 10 * time.Microsecond {
		rest = rest[dialed.session.WriteBytes(rest):]
		dialed.socket.sendTrain(dialed.session.AppendDatagram(nil, now), maxPacketSize, dialed.localIP, dialed.target)
	}
	accepted.mutex.Unlock()
	require.NoError(t, accepted.SetReadDeadline(time.Now().Add(20*time.Second)))
	_, err := io.ReadFull(accepted, make([]byte, size))
	require.NoError(t, err)
}

func BenchmarkLoopbackThroughput(b *testing.B) {
	dialed, accepted := openConnPair(b, "127.0.0.1:0", nil)
	go func() { _, _ = io.Copy(io.Discard, accepted) }() // It ends with the connection.
	data := make([]byte, 16<<10)
	b.SetBytes(int64(len(data)))
	for b.Loop() {
		if _, err := dialed.Write(data); err != nil {
			b.Fatal(err)
		}
	}
}
