// Package datagram is the transport between regions: a reliable, ordered net.Conn
// whose bytes travel in erasure-coded UDP datagrams, so that a lost packet costs no round trip.
//
// A connection begins as TCP, which carries the TLS handshake and stays open.
// The secret of that handshake authenticates the datagrams. Whenever UDP does not
// pass, the same connection continues over TCP.
//
// This package holds the sockets and goroutines. The protocol is in package
// session, the erasure code in parity, and the pacer in congestion. See docs/network.md.
package datagram

import (
	"crypto/rand"
	"errors"
	"net"
	"net/netip"
	"sync"

	"github.com/dosmark/tidemark/internal/transport/datagram/congestion"
	"github.com/dosmark/tidemark/internal/transport/datagram/session"
)

// endpointID distinguishes the nodes behind one IP address.
type endpointID [8]byte

// Endpoint holds a node's sessions and the paths that they share. Its methods may be called concurrently.
type Endpoint struct {
	id         endpointID
	wrapSocket func(net.PacketConn) net.PacketConn
	counters   session.Counters

	// mutex is locked after that of a Conn.
	mutex sync.Mutex
	// ports holds an ephemeral port for each local address that has dialed, and the node's port under the zero address.
	ports         map[netip.Addr]*port
	isClosed      bool
	paths         map[pathKey]*sharedPath
	registrations map[*Conn]registration
	// plainCounts holds the number of open connections to each address that does not support sessions.
	plainCounts map[string]int
}

type pathKey struct {
	ip netip.Addr
	id endpointID
}

type sharedPath struct {
	*congestion.Path
	key       pathKey
	connCount int
}

// registration is what an authenticated connection holds.
type registration struct {
	id   session.ID
	path *sharedPath
	port *port // nil if the endpoint has none
}

// NewEndpoint returns an endpoint that can dial. wrapSocket, unless nil, wraps each UDP socket, to inject faults.
func NewEndpoint(wrapSocket func(net.PacketConn) net.PacketConn) *Endpoint {
	e := &Endpoint{
		wrapSocket: wrapSocket, ports: map[netip.Addr]*port{}, paths: map[pathKey]*sharedPath{},
		registrations: map[*Conn]registration{}, plainCounts: map[string]int{},
	}
	rand.Read(e.id[:])
	return e
}

// Listen receives datagrams at the address of the node's TCP listener. Without it, accepted sessions stay on TCP.
func (e *Endpoint) Listen(address net.Addr) error {
	opened, err := e.openPort(getAddrPort(address))
	if err != nil {
		return err
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.ports[netip.Addr{}] = opened
	return nil
}

// Close closes the UDP sockets. Connections that are still open continue over TCP.
func (e *Endpoint) Close() (err error) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for _, opened := range e.ports {
		err = errors.Join(err, opened.closeSockets())
	}
	clear(e.ports)
	e.isClosed = true
	return err
}

// OpenSession starts a session on stream, a new TCP connection to address, without waiting for the peer.
func (e *Endpoint) OpenSession(stream net.Conn, address string, class congestion.Class) *Conn {
	return e.startConn(stream, address, e.newHello(class), nil)
}

// AcceptSession returns a *Conn if the peer of stream has called OpenSession, and otherwise the bytes of stream unchanged.
func (e *Endpoint) AcceptSession(stream net.Conn) (net.Conn, error) {
	stream, hasHello, err := detectHello(stream)
	if err != nil || !hasHello {
		return stream, err
	}
	request, err := readHello(stream)
	if err != nil {
		return nil, err
	}
	return e.startConn(stream, "", e.newHello(request.getClass()), &request), nil
}

// registerConn gives c its keys, its path and its socket. It requires c.mutex.
func (e *Endpoint) registerConn(c *Conn, secret []byte) error {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	key := pathKey{c.target.Addr(), c.remoteHello.getEndpointID()}
	path := e.paths[key]
	if path == nil {
		path = &sharedPath{Path: congestion.NewPath(), key: key}
	}
	id, err := c.session.Authenticate(secret, path.Path, getTime())
	if err != nil {
		return err
	}
	shared, err := e.getPort(c)
	if err != nil {
		return err
	}
	if shared != nil {
		c.socket = shared.addConn(id, c)
	}
	path.connCount++
	e.paths[key], e.registrations[c] = path, registration{id, path, shared}
	return nil
}

// getPort returns the port for c, or nil if there is none. It requires mutex.
func (e *Endpoint) getPort(c *Conn) (*port, error) {
	if !c.isDialer() {
		return e.ports[netip.Addr{}], nil
	}
	if e.ports[c.localIP] == nil && !e.isClosed {
		opened, err := e.openPort(netip.AddrPortFrom(c.localIP, 0))
		if err != nil {
			return nil, err
		}
		e.ports[c.localIP] = opened
	}
	return e.ports[c.localIP], nil
}

// unregisterConn releases what registerConn has given to c, whose session has ended.
func (e *Endpoint) unregisterConn(c *Conn) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	held, isRegistered := e.registrations[c]
	if !isRegistered {
		return
	}
	delete(e.registrations, c)
	if held.path.connCount--; held.path.connCount == 0 {
		delete(e.paths, held.path.key)
	}
	if held.port != nil {
		held.port.conns.Delete(held.id)
	}
}
