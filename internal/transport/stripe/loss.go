package stripe

import (
	"context"
	"maps"
	"net"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/dosmark/tidemark/internal/transport"
)

const (
	lossPollInterval = 100 * time.Millisecond
	// lossHoldDuration is how long a path counts as lossy after its last loss.
	// Rarer losses stall a stream for about 1% of the time or less.
	lossHoldDuration = 10 * time.Second
)

// LossMonitor is a transport.Dialer that tells whether its connections lose packets.
//
// A lost packet stalls its connection for at least a round trip. Only a copy that is
// already on another connection hides that, and copies double the traffic, so they
// are sent only while a path is lossy. See journal/packet-loss.md.
type LossMonitor struct {
	dialer transport.Dialer

	mutex sync.Mutex
	// lossCounts holds each open socket's count at polledAt.
	lossCounts       map[syscall.RawConn]uint32
	polledAt, lostAt time.Time
}

// MonitorLoss returns network with a new monitor as its Dialer, and that monitor.
func MonitorLoss(network transport.Network) (transport.Network, *LossMonitor) {
	monitor := &LossMonitor{dialer: network.Dialer, lossCounts: map[syscall.RawConn]uint32{}}
	network.Dialer = monitor
	return network, monitor
}

// DialContext implements transport.Dialer. A connection that is not a socket never counts as lossy.
func (m *LossMonitor) DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	connection, err := m.dialer.DialContext(ctx, network, address)
	if tcp, isTCP := connection.(*net.TCPConn); isTCP {
		socket, _ := tcp.SyscallConn() // It fails only for a nil connection.
		m.mutex.Lock()
		defer m.mutex.Unlock()
		m.pollSockets()
		m.lossCounts[socket] = 0
	}
	return connection, err
}

// IsLossy reports whether a connection has recently lost a packet, in either direction.
func (m *LossMonitor) IsLossy() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.pollSockets()
	return time.Since(m.lostAt) < lossHoldDuration
}

// pollSockets also forgets the sockets that are closed. It requires mutex.
func (m *LossMonitor) pollSockets() {
	if time.Since(m.polledAt) < lossPollInterval {
		return
	}
	m.polledAt = time.Now()
	maps.DeleteFunc(m.lossCounts, func(socket syscall.RawConn, previousCount uint32) bool {
		count, isOpen := readLossCount(socket)
		if m.lossCounts[socket] = count; count > previousCount {
			m.lostAt = m.polledAt
		}
		return !isOpen
	})
}

// readLossCount returns the number of packets that were retransmitted, or received after a gap.
func readLossCount(socket syscall.RawConn) (count uint32, isOpen bool) {
	err := socket.Control(func(descriptor uintptr) {
		if info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			count = info.Total_retrans + info.Rcv_ooopack
		}
	})
	return count, err == nil
}
