package server

import (
	"bufio"
	"context"
	"crypto/tls"
	"net"

	"golang.org/x/net/http2"
	"google.golang.org/grpc/credentials"
)

// channelListener yields connections that another server has accepted.
type channelListener struct {
	address     net.Addr
	connections chan net.Conn
	lifetime    context.Context
	endLifetime context.CancelFunc
}

// ListenForHTTP returns a listener for the HTTP connections that the gRPC server accepts on
// address, where etcd's clients expect both protocols. Call it before the server starts.
func (l *Limiter) ListenForHTTP(address net.Addr) net.Listener {
	l.httpListener = newChannelListener(address)
	return l.httpListener
}

func newChannelListener(address net.Addr) *channelListener {
	listener := &channelListener{address: address, connections: make(chan net.Conn)}
	listener.lifetime, listener.endLifetime = context.WithCancel(context.Background())
	return listener
}

// offerConnection waits for Accept. It closes connection if the listener is closed.
func (l *channelListener) offerConnection(connection net.Conn) error {
	select {
	case l.connections <- connection:
		return nil
	case <-l.lifetime.Done():
		connection.Close()
		return net.ErrClosed
	}
}

func (l *channelListener) Addr() net.Addr { return l.address }

func (l *channelListener) Close() error {
	l.endLifetime()
	return nil
}

func (l *channelListener) Accept() (net.Conn, error) {
	select {
	case connection := <-l.connections:
		return connection, nil
	case <-l.lifetime.Done():
		return nil, net.ErrClosed
	}
}

// dispatchHTTP waits for the first bytes of a connection, and returns nil if they are gRPC's.
// Otherwise it passes the connection on, or closes it.
func (l *channelListener) dispatchHTTP(socket, secured net.Conn, info credentials.AuthInfo, reader *bufio.Reader) error {
	const methodSize = len("PRI")
	method, err := reader.Peek(methodSize)
	if string(method) == http2.ClientPreface[:methodSize] {
		return nil
	}
	var connection net.Conn = bufferedConnection{secured, socket, reader}
	if secure, isTLS := info.(credentials.TLSInfo); isTLS {
		connection = secureConnection{connection, &secure.State}
	}
	if err == nil {
		_ = l.offerConnection(connection) // The server is stopping.
	} else {
		secured.Close()
	}
	return credentials.ErrConnDispatched
}

type bufferedConnection struct {
	net.Conn
	socket net.Conn
	reader *bufio.Reader
}

func (c bufferedConnection) Read(buffer []byte) (int, error) { return c.reader.Read(buffer) }

type secureConnection struct {
	net.Conn
	state *tls.ConnectionState
}

// ConnectionState becomes http.Request.TLS.
func (c secureConnection) ConnectionState() tls.ConnectionState { return *c.state }
