package auth

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"sync"
	"time"

	"google.golang.org/grpc/credentials"

	"github.com/dosmark/tidemark/internal/model/identity"
)

const (
	// denialGracePeriod keeps a new connection of a denied caller open, so that it can
	// learn the reason from any region. Each of its calls is checked meanwhile.
	denialGracePeriod = time.Second
	// rotationPeriod spreads out the replacement of a node's connections after its certificate is
	// renewed. If all of them ended at once, with the old certificate, that would look like a crash.
	rotationPeriod = 10 * time.Second
)

var (
	errRenewed    = errors.New("this node has a new certificate")
	errOwnExpired = errors.New("this node's own certificate has expired")
)

// Connections holds a node's open TLS connections, in both directions. TLS verifies a
// certificate only once, so CloseInvalid ends those whose certificate has stopped counting.
type Connections struct {
	credentials *Credentials
	permissions *Permissions
	logger      *slog.Logger
	// bySocket maps the net.Conn under TLS to its *trackedPeer.
	bySocket sync.Map
}

// trackedPeer is the other end of a connection. Only CloseInvalid uses it once it is stored.
type trackedPeer struct {
	identity     identity.Client
	certificates []*x509.Certificate
	usage        x509.ExtKeyUsage
	openTime     time.Time
	// chains is the result of the latest verification, if any.
	chains [][]*x509.Certificate
	// ownCertificate is the one that this node had when the handshake began.
	ownCertificate *x509.Certificate
	rotationDelay  time.Duration
}

// NewConnections returns an empty set.
func NewConnections(credentials *Credentials, permissions *Permissions, logger *slog.Logger) *Connections {
	return &Connections{credentials: credentials, permissions: permissions, logger: logger}
}

func (c *Connections) getOwnCertificate() *x509.Certificate {
	return c.credentials.current.Load().certificate.Leaf
}

func (c *Connections) addSocket(socket net.Conn, own *x509.Certificate, state *tls.ConnectionState, usage x509.ExtKeyUsage) {
	if len(state.PeerCertificates) > 0 {
		c.bySocket.Store(socket, &trackedPeer{
			identity: ParseClient(state.PeerCertificates[0]), certificates: state.PeerCertificates, usage: usage, openTime: time.Now(),
			chains: state.VerifiedChains, ownCertificate: own, rotationDelay: rand.N(rotationPeriod),
		})
	}
}

// CloseInvalid closes each connection whose peer's certificate has expired, has lost its
// CA, or fails Permissions.CheckConsensusPeer. One goroutine at a time may call it.
func (c *Connections) CloseInvalid() {
	material, now := c.credentials.current.Load(), time.Now()
	closedCounts := map[string]int{}
	for socket, value := range c.bySocket.Range {
		peer := value.(*trackedPeer)
		if err := c.checkPeer(peer, material, now); err != nil {
			c.bySocket.Delete(socket)
			socket.(net.Conn).Close()
			closedCounts[peer.identity.String()+": "+err.Error()]++
		}
	}
	for reason, count := range closedCounts {
		c.logger.Info("closed connections", "count", count, "reason", reason)
	}
}

func (c *Connections) checkPeer(peer *trackedPeer, material *keyMaterial, now time.Time) (err error) {
	// Signatures are verified again only if no known chain is left, as when a CA's certificate was renewed.
	if now.After(material.roots.getValidity(peer.chains).expiry) {
		if peer.chains, err = material.roots.verifyChain(peer.certificates, peer.usage); err != nil {
			return err
		}
	}
	switch {
	case now.After(material.expiry) && now.Sub(peer.openTime) >= denialGracePeriod: // A client verifies its server only once.
		return errOwnExpired
	case isNode(peer.identity) && !peer.ownCertificate.Equal(material.certificate.Leaf) && now.Sub(material.renewalTime) >= peer.rotationDelay:
		return errRenewed
	case isNode(peer.identity) && peer.ownCertificate.Subject.CommonName != material.client.Name:
		return errRenewed // The node can neither register nor report under its new name on this connection.
	case now.Sub(peer.openTime) < denialGracePeriod:
		return nil
	default:
		return c.checkCertificate(peer.identity, peer.usage)
	}
}

// checkCertificate does not hold a server to the membership, which this node may be about to learn from it.
func (c *Connections) checkCertificate(peer identity.Client, usage x509.ExtKeyUsage) error {
	if usage == x509.ExtKeyUsageServerAuth {
		return c.permissions.GetPolicy().CheckRevocation(peer)
	}
	return c.permissions.CheckConsensusPeer(peer)
}

// NewHTTPListener returns a TLS listener that adds each connection in its handshake, for a server with TrackHTTP. A nil c returns inner.
func (c *Connections) NewHTTPListener(inner net.Listener) net.Listener {
	if c == nil {
		return inner
	}
	// A probe has no certificate, so handlers ask for one themselves.
	getConfig := c.credentials.NewServerConfig(tls.VerifyClientCertIfGiven).GetConfigForClient
	return tls.NewListener(inner, &tls.Config{GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		own := c.getOwnCertificate()
		tlsConfig, err := getConfig(hello)
		if err != nil {
			return nil, err
		}
		tlsConfig.VerifyConnection = func(state tls.ConnectionState) error {
			c.addSocket(hello.Conn, own, &state, x509.ExtKeyUsageClientAuth)
			return nil
		}
		return tlsConfig, nil
	}})
}

// TrackHTTP removes the connections that server closes, after its existing ConnState hook. A nil c does nothing.
func (c *Connections) TrackHTTP(server *http.Server) {
	if c == nil {
		return
	}
	previousHook := server.ConnState
	server.ConnState = func(connection net.Conn, state http.ConnState) {
		previousHook(connection, state)
		// Any other connection wraps a trackedConnection.
		if secured, isUnwrapped := connection.(*tls.Conn); isUnwrapped && state == http.StateClosed {
			c.bySocket.Delete(secured.NetConn())
		}
	}
}

// TrackGRPC returns credentials that add their connections, and do not connect to a
// server whose certificate is revoked. A nil c returns inner.
func (c *Connections) TrackGRPC(inner credentials.TransportCredentials) credentials.TransportCredentials {
	if c == nil {
		return inner
	}
	return trackingCredentials{inner, c}
}

type trackingCredentials struct {
	credentials.TransportCredentials
	connections *Connections
}

func (t trackingCredentials) Clone() credentials.TransportCredentials {
	return trackingCredentials{t.TransportCredentials.Clone(), t.connections}
}

func (t trackingCredentials) ServerHandshake(socket net.Conn) (net.Conn, credentials.AuthInfo, error) {
	own := t.connections.getOwnCertificate()
	secured, info, err := t.TransportCredentials.ServerHandshake(socket)
	if err != nil {
		return nil, nil, err
	}
	t.connections.addSocket(socket, own, new(info.(credentials.TLSInfo).State), x509.ExtKeyUsageClientAuth)
	return trackedConnection{secured, socket, t.connections}, info, nil
}

func (t trackingCredentials) ClientHandshake(ctx context.Context, authority string, socket net.Conn) (net.Conn, credentials.AuthInfo, error) {
	own := t.connections.getOwnCertificate()
	secured, info, err := t.TransportCredentials.ClientHandshake(ctx, authority, socket)
	if err != nil {
		return nil, nil, err
	}
	state := info.(credentials.TLSInfo).State
	if err := t.connections.checkCertificate(ParseClient(state.PeerCertificates[0]), x509.ExtKeyUsageServerAuth); err != nil {
		return nil, nil, errors.Join(err, secured.Close())
	}
	t.connections.addSocket(socket, own, &state, x509.ExtKeyUsageServerAuth)
	return trackedConnection{secured, socket, t.connections}, info, nil
}

type trackedConnection struct {
	net.Conn
	socket      net.Conn
	connections *Connections
}

// Unwrap returns the *tls.Conn, for a server with TrackHTTP.
func (c trackedConnection) Unwrap() net.Conn { return c.Conn }

func (c trackedConnection) Close() error {
	c.connections.bySocket.Delete(c.socket)
	return c.Conn.Close()
}
