package datagram

import (
	"cmp"
	"maps"
	"net"
	"slices"
	"sync"

	"github.com/dosmark/tidemark/internal/transport/datagram/congestion"
	"github.com/dosmark/tidemark/internal/transport/datagram/session"
)

// FallbackReason says why a path uses TCP.
type FallbackReason string

// The values of FallbackReason.
const (
	FallbackBlocked     FallbackReason = "udp_blocked"
	FallbackUnsupported FallbackReason = "peer_unsupported"
)

// PathStatus describes the connections that an endpoint has dialed to one address.
type PathStatus struct {
	Address string
	// FallbackReason is empty if the path uses UDP.
	FallbackReason FallbackReason
	congestion.Status
}

// GetCounters returns the totals of all sessions, dialed or accepted.
func (e *Endpoint) GetCounters() *session.Counters { return &e.counters }

// ListPaths returns the status of each dialed address, in order.
func (e *Endpoint) ListPaths() []PathStatus {
	e.mutex.Lock()
	registrations, statuses := maps.Clone(e.registrations), map[string]PathStatus{}
	for address := range e.plainCounts {
		statuses[address] = PathStatus{Address: address, FallbackReason: FallbackUnsupported}
	}
	e.mutex.Unlock()
	for c, held := range registrations {
		if c.isDialer() && statuses[c.dialedAddress].FallbackReason == "" {
			statuses[c.dialedAddress] = PathStatus{c.dialedAddress, c.getFallbackReason(), held.path.GetStatus(getTime())}
		}
	}
	return slices.SortedFunc(maps.Values(statuses), func(a, b PathStatus) int { return cmp.Compare(a.Address, b.Address) })
}

func (c *Conn) getFallbackReason() FallbackReason {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.session.IsUDPBlocked() {
		return FallbackBlocked
	}
	return ""
}

// TrackPlainConn lists address with FallbackUnsupported until the returned wrapper of stream is closed.
func (e *Endpoint) TrackPlainConn(stream net.Conn, address string) net.Conn {
	e.addPlainCount(address, 1)
	return &plainConn{stream, sync.OnceFunc(func() { e.addPlainCount(address, -1) })}
}

func (e *Endpoint) addPlainCount(address string, delta int) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.plainCounts[address] += delta; e.plainCounts[address] == 0 {
		delete(e.plainCounts, address)
	}
}

type plainConn struct {
	net.Conn
	untrack func()
}

func (c *plainConn) Close() error {
	c.untrack()
	return c.Conn.Close()
}
