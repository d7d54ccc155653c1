package transport_test

import (
	"crypto/tls"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/health"
	"google.golang.org/grpc/health/grpc_health_v1"

	"github.com/dosmark/tidemark/internal/transport"
	"github.com/dosmark/tidemark/internal/transport/datagram"
)

func newTLSConfigs() (server, client *tls.Config) {
	source := httptest.NewTLSServer(nil)
	defer source.Close()
	return &tls.Config{Certificates: source.TLS.Certificates}, source.Client().Transport.(*http.Transport).TLSClientConfig
}

func startServer(t *testing.T, tlsConfig *tls.Config, acceptsSessions bool) (address string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	if acceptsSessions {
		listener = transport.NewListener(listener, datagram.NewEndpoint(nil))
	}
	server := transport.NewServer(tlsConfig)
	grpc_health_v1.RegisterHealthServer(server, health.NewServer())
	go func() { _ = server.Serve(listener) }() // A failure fails the call.
	t.Cleanup(server.Stop)
	return listener.Addr().String()
}

func TestTargetsRegionAndVersionSelectTheTransport(t *testing.T) {
	serverTLS, clientTLS := newTLSConfigs()
	for name, test := range map[string]struct {
		region          string
		acceptsSessions bool
		expectedReasons []datagram.FallbackReason
	}{
		"same region":    {"home", true, nil},
		"unknown region": {"", true, nil},
		"other region":   {"other", true, []datagram.FallbackReason{""}},
		"older peer":     {"other", false, []datagram.FallbackReason{datagram.FallbackUnsupported}},
	} {
		for security, configs := range map[string][2]*tls.Config{"plaintext": {}, "TLS": {serverTLS, clientTLS}} {
			t.Run(name+"/"+security, func(t *testing.T) {
				network := transport.Network{Dialer: &net.Dialer{}, TLS: configs[1], Region: "home", Endpoint: datagram.NewEndpoint(nil)}
				connection, err := network.ConnectTarget(transport.Target{Address: startServer(t, configs[0], test.acceptsSessions), Region: test.region})
				require.NoError(t, err)
				_, err = grpc_health_v1.NewHealthClient(connection).Check(t.Context(), &grpc_health_v1.HealthCheckRequest{})
				require.NoError(t, err, "the first call")
				var reasons []datagram.FallbackReason
				for _, path := range network.Endpoint.ListPaths() {
					reasons = append(reasons, path.FallbackReason)
				}
				require.Equal(t, test.expectedReasons, reasons)
				require.NoError(t, connection.Close())
				require.Eventually(t, func() bool { return len(network.Endpoint.ListPaths()) == 0 }, time.Minute, time.Millisecond)
			})
		}
	}
}
