package datagram

import (
	"context"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/net/nettest"
	"golang.org/x/sys/unix"

	"github.com/dosmark/tidemark/internal/platform/eventloop"
	"github.com/dosmark/tidemark/internal/transport/datagram/congestion"
	"github.com/dosmark/tidemark/internal/transport/datagram/session"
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

func acceptStripes(listener net.Listener, server *Endpoint) {
	for {
		stream, err := listener.Accept()
		if err != nil {
			return
		}
		if _, err := server.AcceptSession(stream); !errors.Is(err, ErrStripe) {
			stream.Close()
		}
	}
}

// openConnPair returns once both directions use UDP.
func openConnPair(t testing.TB, address string, wrapSocket func(net.PacketConn) net.PacketConn) (dialed, accepted *Conn) {
	listener, err := net.Listen("tcp", address)
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	server := NewEndpoint(wrapSocket)
	if server.Listen(listener.Addr()) != nil { // The port was free only for TCP.
		return openConnPair(t, address, wrapSocket)
	}
	stream, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	dialed = NewEndpoint(wrapSocket).OpenSession(stream, "server", congestion.Journal, func(ctx context.Context) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "tcp", listener.Addr().String())
	})
	stream, err = listener.Accept()
	require.NoError(t, err)
	stream, err = server.AcceptSession(stream)
	require.NoError(t, err)
	accepted = stream.(*Conn)
	go acceptStripes(listener, server)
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
	for _, expected := range []bool{true, false} {
		isBlocked.Store(expected)
		waitUntil(t, "the status has changed", func() bool {
			transferBytes(t, dialed, accepted, 10000)
			transferBytes(t, accepted, dialed, 10000)
			return dialed.endpoint.ListPaths()[0].IsUDPBlocked == expected && accepted.endpoint.ListPaths()[0].IsUDPBlocked == expected
		})
		for _, c := range []*Conn{dialed, accepted} {
			require.Equal(t, expected, c.endpoint.ListPaths()[0].Rate == 0)
		}
	}
	require.Equal(t, "server", dialed.endpoint.ListPaths()[0].Peer)
	require.Regexp(t, `^127\.0\.0\.1#[0-9a-f]{8}$`, accepted.endpoint.ListPaths()[0].Peer)
}

func (c *Conn) listStripes() []*frameStream {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Clone(c.stripes)
}

func TestStripesOpenWhileUDPIsBlockedAndMayFailAtAnyTime(t *testing.T) {
	t.Parallel()
	var isBlocked atomic.Bool
	dialed, accepted := openConnPair(t, "127.0.0.1:0", func(socket net.PacketConn) net.PacketConn { return filteredSocket{socket, &isBlocked} })
	isBlocked.Store(true)
	waitUntil(t, "all stripes are in use", func() bool {
		transferBytes(t, accepted, dialed, 10000)
		return len(dialed.listStripes()) == maxStripeCount && accepted.endpoint.ListPaths()[0].IsUDPBlocked
	})
	for _, stripe := range dialed.listStripes() {
		time.AfterFunc(time.Millisecond, func() { stripe.Close() })
		transferBytes(t, accepted, dialed, 2<<20)
	}
	waitUntil(t, "the acceptor has removed the stripes", func() bool { return len(accepted.listStripes()) == 0 })
}

func TestStripeWithoutTheSessionsTokenIsRefused(t *testing.T) {
	dialed, accepted := openConnPair(t, "127.0.0.1:0", nil)
	id, token := dialed.session.GetStripeCredentials()
	for request, isAccepted := range map[hello]bool{
		newStripeHello(id, token): true, newStripeHello(id, session.StripeToken{}): false, newStripeHello(session.ID{}, token): false,
	} {
		stream, err := dialed.dialStripe(t.Context())
		require.NoError(t, err)
		defer stream.Close()
		_, err = stream.Write(request[:])
		require.NoError(t, err)
		_, err = readHello(stream)
		require.Equal(t, isAccepted, err == nil)
	}
	require.Len(t, accepted.listStripes(), 1)
}

// portFilter drops the datagrams from or to one port.
type portFilter struct {
	net.PacketConn
	sourcePort, targetPort *atomic.Uint32
}

func (f portFilter) WriteTo(datagram []byte, target net.Addr) (int, error) {
	if uint32(getAddrPort(f.LocalAddr()).Port()) == f.sourcePort.Load() || uint32(getAddrPort(target).Port()) == f.targetPort.Load() {
		return len(datagram), nil
	}
	return f.PacketConn.WriteTo(datagram, target)
}

func TestDialerLeavesAPortThatIsBlockedInEitherDirection(t *testing.T) {
	for index, direction := range []string{"from the port", "to the port"} {
		t.Run(direction, func(t *testing.T) {
			t.Parallel()
			var ports [2]atomic.Uint32
			dialed, accepted := openConnPair(t, "127.0.0.1:0", func(socket net.PacketConn) net.PacketConn { return portFilter{socket, &ports[0], &ports[1]} })
			dialed.mutex.Lock()
			ports[index].Store(uint32(getAddrPort(dialed.socket.LocalAddr()).Port()))
			dialed.mutex.Unlock()
			for _, expected := range []bool{false, true} {
				waitUntil(t, "the carrier has changed", func() bool {
					transferBytes(t, dialed, accepted, 10000)
					return dialed.usesUDP() == expected
				})
			}
		})
	}
}

func TestOnlyAWholeStreamEndsWithEOF(t *testing.T) {
	for _, isWhole := range []bool{true, false} {
		dialed, accepted := openConnPair(t, "127.0.0.1:0", nil)
		_, err := dialed.Write([]byte("prefix"))
		require.NoError(t, err)
		if isWhole {
			require.NoError(t, dialed.Close())
		} else {
			require.NoError(t, dialed.stream.(*net.TCPConn).CloseWrite()) // As after lingerTimeout, or a crash.
		}
		actual, err := io.ReadAll(accepted)
		if isWhole {
			require.NoError(t, err)
			require.Equal(t, "prefix", string(actual))
		} else {
			require.ErrorIs(t, err, io.ErrUnexpectedEOF)
		}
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
	stall := make(chan struct{})
	eventloop.NewTimer(func() {
		stall <- struct{}{}
		<-stall
	}).Reset(0)
	<-stall
	now := getTime()
	for rest, endTime := make([]byte, size), now+50*time.Millisecond; now < endTime; now += 10 * time.Microsecond {
		rest = rest[dialed.session.WriteBytes(rest):]
		if datagram := dialed.session.AppendDatagram(nil, now); len(datagram) > 0 {
			dialed.socket.sendBatch(datagram, maxPacketSize, dialed.localIP, dialed.target)
		}
	}
	close(stall)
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
