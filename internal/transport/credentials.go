package transport

import (
	"context"
	"errors"
	"fmt"
	"net"

	"google.golang.org/grpc/credentials"

	"github.com/dosmark/tidemark/internal/transport/bypass"
	"github.com/dosmark/tidemark/internal/transport/datagram"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

const (
	// exporterLabel derives a session's secret from its TLS handshake (RFC 5705).
	exporterLabel = "EXPORTER-tidemark-datagram"
	secretSize    = 32
)

// dialingCredentials puts a datagram session between a dialed TCP connection and TLS.
type dialingCredentials struct {
	credentials.TransportCredentials
	network Network
	target  Target
}

func (d dialingCredentials) Clone() credentials.TransportCredentials { return d }

func (d dialingCredentials) ClientHandshake(ctx context.Context, authority string, stream net.Conn) (net.Conn, credentials.AuthInfo, error) {
	handshake := func(connection net.Conn) (net.Conn, credentials.AuthInfo, error) {
		return d.TransportCredentials.ClientHandshake(ctx, authority, connection)
	}
	dialStripe := func(ctx context.Context) (net.Conn, error) {
		return d.network.Dialer.DialContext(ctx, "tcp", d.target.Address)
	}
	if d.target.Region == d.network.Region {
		dialStripe = nil // Within a region, TCP recovers from a loss sooner than parity does.
	}
	secured, info, err := secureConnection(d.network.Endpoint.OpenSession(stream, d.target.Address, d.target.Class, dialStripe), handshake)
	if errors.Is(err, datagram.ErrNoHello) {
		err = fmt.Errorf("%w; unless it is stopping, %w", err, peerpb.NewReleaseError(d.target.Address))
	}
	return secured, info, err
}

// NewListener returns a listener on whose connections a server with NewCredentials accepts datagram sessions, besides plain gRPC.
func NewListener(listener net.Listener, endpoint *datagram.Endpoint) net.Listener {
	return sessionListener{listener, endpoint}
}

// sessionListener only marks its connections, because Accept must not wait for their first bytes.
type sessionListener struct {
	net.Listener
	endpoint *datagram.Endpoint
}

type acceptedStream struct {
	net.Conn
	endpoint *datagram.Endpoint
}

// NetConn returns the TCP connection, as the method of tls.Conn does.
func (s *acceptedStream) NetConn() net.Conn { return s.Conn }

func (l sessionListener) Accept() (net.Conn, error) {
	stream, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &acceptedStream{stream, l.endpoint}, nil
}

// acceptingCredentials is the counterpart of dialingCredentials.
type acceptingCredentials struct {
	credentials.TransportCredentials
}

func (a acceptingCredentials) ServerHandshake(stream net.Conn) (_ net.Conn, _ credentials.AuthInfo, err error) {
	if accepted, isMarked := stream.(*acceptedStream); isMarked {
		stream, err = accepted.endpoint.AcceptSession(accepted.Conn)
		if errors.Is(err, datagram.ErrStripe) {
			return nil, nil, credentials.ErrConnDispatched
		}
		if err != nil {
			return nil, nil, err
		}
	}
	return secureConnection(stream, a.TransportCredentials.ServerHandshake)
}

// bypassCredentials puts the layer of package bypass between TLS and gRPC.
type bypassCredentials struct {
	credentials.TransportCredentials
}

func (d bypassCredentials) Clone() credentials.TransportCredentials { return d }

func (d bypassCredentials) ClientHandshake(ctx context.Context, authority string, stream net.Conn) (net.Conn, credentials.AuthInfo, error) {
	secured, info, err := d.TransportCredentials.ClientHandshake(ctx, authority, stream)
	if err != nil {
		return nil, nil, err
	}
	return bypass.NewClientConn(secured), info, nil
}

func (d bypassCredentials) ServerHandshake(stream net.Conn) (net.Conn, credentials.AuthInfo, error) {
	secured, info, err := d.TransportCredentials.ServerHandshake(stream)
	if err != nil {
		return nil, nil, err
	}
	return bypass.NewServerConn(secured), info, nil
}

// secureConnection runs handshake on connection, and gives its secret to a datagram session. It closes connection on failure.
func secureConnection(connection net.Conn, handshake func(net.Conn) (net.Conn, credentials.AuthInfo, error)) (net.Conn, credentials.AuthInfo, error) {
	secured, info, err := handshake(connection)
	if session, isSession := connection.(*datagram.Conn); isSession && err == nil {
		secured, err = session.CorkWrites(secured), authenticateSession(session, info)
	}
	if err != nil {
		connection.Close()
		return nil, nil, err
	}
	return secured, info, nil
}

func authenticateSession(session *datagram.Conn, info credentials.AuthInfo) (err error) {
	var secret []byte
	if secure, isTLS := info.(credentials.TLSInfo); isTLS {
		secret, err = secure.State.ExportKeyingMaterial(exporterLabel, nil, secretSize)
		if err != nil {
			return err
		}
	}
	return session.Authenticate(secret)
}
