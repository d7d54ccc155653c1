// Package transport holds the gRPC settings that nodes and clients share.
package transport

import (
	"context"
	"crypto/tls"
	"net"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/transport/bypass"
	"github.com/dosmark/tidemark/internal/transport/datagram"
	"github.com/dosmark/tidemark/internal/transport/rpc"
)

// MaxResponseSize admits the largest batch, and the header of a snapshot or the end of a backup, which hold the whole cluster state.
const MaxResponseSize = batch.MaxSize + batch.MaxClusterStateSize

// Dialer opens TCP connections. *net.Dialer implements it, and the fault layer wraps it.
type Dialer interface {
	DialContext(ctx context.Context, network, address string) (net.Conn, error)
}

// Network connects to other nodes.
type Network struct {
	Dialer Dialer
	// TLS is nil for plaintext.
	TLS *tls.Config
	// Region and Endpoint are those of this node. Without an Endpoint, every connection is plain TCP.
	Region   string
	Endpoint *datagram.Endpoint
	// WrapCredentials, if set, sees the handshake of every connection.
	WrapCredentials func(credentials.TransportCredentials) credentials.TransportCredentials
	// ConnectTimeout is the argument of rpc.WithConnectTimeout.
	ConnectTimeout time.Duration
}

// Connect returns a client with a TCP connection of its own, which it opens on
// first use and reopens after a failure. The caller closes it.
func (n Network) Connect(address string, options ...grpc.DialOption) (*grpc.ClientConn, error) {
	defaults := []grpc.DialOption{grpc.WithTransportCredentials(n.newCredentials()), rpc.WithConnectTimeout(n.ConnectTimeout)}
	return rpc.NewClient(address, n.Dialer.DialContext, MaxResponseSize, append(defaults, options...)...)
}

func (n Network) newCredentials() credentials.TransportCredentials {
	if n.WrapCredentials == nil {
		return NewCredentials(n.TLS)
	}
	return n.WrapCredentials(NewCredentials(n.TLS))
}

// ReportFailure is rpc.Dialer.ReportFailure. It does nothing if the network has another dialer.
func (n Network) ReportFailure(address string) (hasOtherIP bool) {
	dialer, resolvesHosts := n.Dialer.(*rpc.Dialer)
	return resolvesHosts && dialer.ReportFailure(address)
}

// NewServer returns a gRPC server with the settings that match Connect. tlsConfig is nil for plaintext.
func NewServer(tlsConfig *tls.Config, options ...grpc.ServerOption) *grpc.Server {
	return rpc.NewServer(append([]grpc.ServerOption{grpc.Creds(bypassCredentials{NewCredentials(tlsConfig)}), grpc.ChainStreamInterceptor(bypass.SendResponses)}, options...)...)
}

// NewCredentials returns plaintext credentials if tlsConfig is nil.
func NewCredentials(tlsConfig *tls.Config) credentials.TransportCredentials {
	return acceptingCredentials{rpc.NewCredentials(tlsConfig)}
}
