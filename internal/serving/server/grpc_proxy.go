package server

import (
	"context"
	"crypto/tls"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httputil"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/net/http2"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/test/bufconn"
)

const (
	pipeBufferSize = 32 << 10
	// pipeWindowSize bounds the part of each response that has left the gRPC server, and so its accounting, and is not yet sent.
	pipeWindowSize = 64 << 10
)

// grpcProxy serves the TLS clients that offer both HTTP/2 and HTTP/1.1, as reverse proxies and curl do. They can mix gRPC
// calls and other requests on one connection, and the gRPC server answers only the former. So the HTTP server takes such a
// connection, and passes each gRPC call on through an in-memory pipe. See journal/bugs/K369-proxy-gets-http1.md.
type grpcProxy struct {
	// handshakes maps the addressPair of each socket, during its TLS handshake, to whether its client offers both protocols.
	handshakes sync.Map
	// upstreams maps each *tls.Conn that the HTTP server has taken to its *proxyUpstream.
	upstreams sync.Map
	// listener yields the gRPC server's end of each pipe.
	listener *channelListener
}

// addressPair identifies a socket through the layers that wrap it.
type addressPair struct{ local, remote string }

func getAddressPair(socket net.Conn) addressPair {
	return addressPair{socket.LocalAddr().String(), socket.RemoteAddr().String()}
}

// proxyUpstream carries the gRPC calls of one client connection, so that no two certificates share a pipe.
type proxyUpstream struct {
	handler    http.Handler
	closePipes context.CancelFunc
	// retirementTime is when the connection has about Limiter.MaxConnectionAge.
	retirementTime time.Time
}

// DetectMixedClients returns tlsConfig, which must have GetConfigForClient or be nil, for a server with ProxyGRPC.
func (l *Limiter) DetectMixedClients(tlsConfig *tls.Config) *tls.Config {
	if tlsConfig == nil {
		return nil
	}
	return &tls.Config{GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		if slices.Contains(hello.SupportedProtos, http2.NextProtoTLS) && slices.Contains(hello.SupportedProtos, "http/1.1") {
			l.proxy.handshakes.CompareAndSwap(getAddressPair(hello.Conn), false, true)
		}
		return tlsConfig.GetConfigForClient(hello)
	}}
}

// ProxyGRPC wraps httpServer's Handler, and returns a second listener for the gRPC server. Call it before LimitHTTPConnections.
func (l *Limiter) ProxyGRPC(httpServer *http.Server, address net.Addr) net.Listener {
	l.proxy.listener = newChannelListener(address)
	handler := httpServer.Handler
	httpServer.Handler = http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		upstream, isMixed := l.proxy.upstreams.Load(request.Context().Value(socketKey{}))
		if isMixed && l.MaxConnectionAge != 0 && time.Now().After(upstream.(*proxyUpstream).retirementTime) {
			writer.Header().Set("Connection", "close") // The HTTP/2 server then sends GOAWAY, and lets the open streams continue.
		}
		if isMixed && strings.HasPrefix(request.Header.Get("Content-Type"), "application/grpc") {
			upstream.(*proxyUpstream).handler.ServeHTTP(writer, request)
		} else {
			handler.ServeHTTP(writer, request)
		}
	})
	return l.proxy.listener
}

// dispatchMixedConnection passes secured to the HTTP server, which speaks HTTP/2 only on a *tls.Conn.
func (l *Limiter) dispatchMixedConnection(secured net.Conn, info credentials.AuthInfo) error {
	if wrapper, isWrapped := secured.(interface{ Unwrap() net.Conn }); isWrapped {
		secured = wrapper.Unwrap()
	}
	lifetime, closePipes := context.WithCancel(context.Background())
	transport := &http.Transport{
		Protocols: new(http.Protocols), DisableCompression: true, MaxConnsPerHost: 1,
		HTTP2: &http.HTTP2Config{MaxReceiveBufferPerStream: pipeWindowSize},
		DialContext: func(context.Context, string, string) (net.Conn, error) {
			return l.proxy.openPipe(lifetime, secured, info)
		},
	}
	transport.Protocols.SetUnencryptedHTTP2(true)
	age := l.MaxConnectionAge - l.MaxConnectionAge/10 + rand.N(l.MaxConnectionAge/5+1) // gRPC has the same jitter.
	l.proxy.upstreams.Store(secured, &proxyUpstream{closePipes: closePipes, retirementTime: time.Now().Add(age), handler: &httputil.ReverseProxy{
		Rewrite: func(request *httputil.ProxyRequest) {
			request.Out.URL.Scheme, request.Out.URL.Host = "http", "pipe"
			// ReverseProxy's wrapper ignores Close, so a stream that the server has ended would last until the client's next message.
			request.Out.Body = request.In.Body
		},
		Transport: transport,
		ErrorLog:  slog.NewLogLogger(l.logger.Handler(), slog.LevelDebug),
	}})
	if l.httpListener.offerConnection(secured) != nil {
		l.proxy.closeUpstream(secured)
	}
	return credentials.ErrConnDispatched
}

func (p *grpcProxy) closeUpstream(secured net.Conn) {
	if upstream, isMixed := p.upstreams.LoadAndDelete(secured); isMixed {
		upstream.(*proxyUpstream).closePipes()
	}
}

// openPipe returns a connection to the gRPC server that has the addresses and the certificate of client, and ends with lifetime.
func (p *grpcProxy) openPipe(lifetime context.Context, client net.Conn, info credentials.AuthInfo) (net.Conn, error) {
	pipes := bufconn.Listen(pipeBufferSize)
	go func() {
		serverEnd, _ := pipes.Accept() // It fails only on a closed listener.
		keepOpen := context.AfterFunc(lifetime, func() { serverEnd.Close() })
		_ = p.listener.offerConnection(&proxiedConnection{serverEnd, client, info, keepOpen}) // A refused pipe is closed, which fails the call.
	}()
	return pipes.Dial()
}

// proxiedConnection is the gRPC server's end of a pipe.
type proxiedConnection struct {
	net.Conn
	client          net.Conn
	info            credentials.AuthInfo
	releaseLifetime func() bool
}

func (c *proxiedConnection) LocalAddr() net.Addr  { return c.client.LocalAddr() }
func (c *proxiedConnection) RemoteAddr() net.Addr { return c.client.RemoteAddr() }

func (c *proxiedConnection) Close() error {
	c.releaseLifetime()
	return c.Conn.Close()
}
