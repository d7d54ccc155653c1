// Package rpc holds the gRPC settings and the codec that nodes and the Go client share.
package rpc

import (
	"context"
	"crypto/tls"
	"net"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/experimental"
	"google.golang.org/grpc/keepalive"

	"github.com/dosmark/tidemark/internal/model/kv"
)

const (
	// windowSize covers the bandwidth-delay product of 80 MB/s at 200 ms. It is
	// static because gRPC's estimator starts at 64 KiB and needs many round trips to grow.
	windowSize   = 16 << 20
	ioBufferSize = 256 << 10
	// MaxRequestSize admits the largest transaction. gRPC has one limit for all services of a server.
	MaxRequestSize = kv.MaxTransactionSize + 2<<20
	// maxMetadataSize bounds the headers of a call, which MaxRequestSize does not cover. gRPC's default is 16 MiB.
	maxMetadataSize = 16 << 10

	// keepaliveInterval is the least that grpc-go allows a client. Keepalives
	// only release resources; the protocols have their own, shorter timeouts.
	keepaliveInterval = 10 * time.Second
	keepaliveTimeout  = 10 * time.Second
	// unacknowledgedTimeout becomes a client's TCP_USER_TIMEOUT. TCP doubles its
	// retransmission interval during a partition, so a connection that outlives
	// one stays silent for about as long again. A new connection does not.
	unacknowledgedTimeout = 2 * time.Second

	minConnectTimeout = 3 * time.Second
)

// NewClient returns a client that opens its TCP connection with dial on first use, and again after a failure. The caller closes it.
func NewClient(
	address string, dial func(ctx context.Context, network, address string) (net.Conn, error), maxResponseSize int, options ...grpc.DialOption,
) (*grpc.ClientConn, error) {
	// The passthrough scheme leaves name resolution to dial.
	return grpc.NewClient("passthrough:///"+address, append([]grpc.DialOption{
		grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
			connection, err := dial(ctx, "tcp", address)
			if err == nil {
				AvoidRegionalBBR(connection)
			}
			return connection, err
		}),
		grpc.WithDefaultCallOptions(grpc.ForceCodecV2(sharedCodec), grpc.MaxCallRecvMsgSize(maxResponseSize)),
		grpc.WithStaticStreamWindowSize(windowSize),
		grpc.WithStaticConnWindowSize(windowSize),
		grpc.WithWriteBufferSize(ioBufferSize),
		experimental.WithBufferPool(buffers),
		grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: keepaliveInterval, Timeout: unacknowledgedTimeout}),
		WithConnectTimeout(minConnectTimeout),
	}, options...)...)
}

// WithConnectTimeout limits each connection attempt, with its handshakes, to the greater of timeout and minConnectTimeout.
func WithConnectTimeout(timeout time.Duration) grpc.DialOption {
	return grpc.WithConnectParams(grpc.ConnectParams{
		// gRPC's default backoff reaches 2 minutes, which would keep a restarted node out for that long.
		Backoff:           backoff.Config{BaseDelay: 50 * time.Millisecond, Multiplier: 1.6, Jitter: 0.2, MaxDelay: 500 * time.Millisecond},
		MinConnectTimeout: max(timeout, minConnectTimeout),
	})
}

// NewServer returns a server with the settings that match NewClient.
func NewServer(options ...grpc.ServerOption) *grpc.Server {
	return grpc.NewServer(append([]grpc.ServerOption{
		grpc.ForceServerCodecV2(sharedCodec),
		grpc.ChainStreamInterceptor(splitResponses), // First, so that the others see whole responses.
		grpc.MaxRecvMsgSize(MaxRequestSize),
		grpc.MaxHeaderListSize(maxMetadataSize),
		grpc.StaticStreamWindowSize(windowSize),
		grpc.StaticConnWindowSize(windowSize),
		grpc.WriteBufferSize(ioBufferSize),
		experimental.BufferPool(buffers),
		WithMaxConnectionAge(0),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: keepaliveInterval / 2, PermitWithoutStream: true}),
	}, options...)...)
}

// WithMaxConnectionAge makes a server send GOAWAY on a connection of about that age, unless it is 0. Open streams continue.
func WithMaxConnectionAge(age time.Duration) grpc.ServerOption {
	return grpc.KeepaliveParams(keepalive.ServerParameters{Time: keepaliveInterval, Timeout: keepaliveTimeout, MaxConnectionAge: age})
}

// NewCredentials returns plaintext credentials if tlsConfig is nil.
func NewCredentials(tlsConfig *tls.Config) credentials.TransportCredentials {
	if tlsConfig == nil {
		return insecure.NewCredentials()
	}
	serverConfig := tlsConfig.Clone()
	serverConfig.NextProtos = []string{"h2"}
	return tlsCredentials{credentials.NewTLS(tlsConfig), serverConfig}
}

// tlsCredentials also accepts a client that does not negotiate HTTP/2, since a node's address serves HTTP/1 too.
type tlsCredentials struct {
	credentials.TransportCredentials
	config *tls.Config
}

func (c tlsCredentials) ServerHandshake(socket net.Conn) (net.Conn, credentials.AuthInfo, error) {
	secured := tls.Server(socket, c.config)
	if err := secured.Handshake(); err != nil {
		return nil, nil, err
	}
	security := credentials.CommonAuthInfo{SecurityLevel: credentials.PrivacyAndIntegrity}
	return secured, credentials.TLSInfo{State: secured.ConnectionState(), CommonAuthInfo: security}, nil
}
