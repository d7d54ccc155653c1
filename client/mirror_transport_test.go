package client_test

import (
	"crypto/tls"
	"errors"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/client"
	"github.com/dosmark/tidemark/internal/serving/auth"
	"github.com/dosmark/tidemark/internal/testing/testnode"
	"github.com/dosmark/tidemark/internal/testing/testtls"
)

// The status shows that the call has reached the gRPC server, as it must behind a proxy or on a node of the previous release.
func TestMirrorUsesGRPCWithAServerThatOffersOnlyHTTP2(t *testing.T) {
	authority := testtls.NewAuthority(t.TempDir(), "")
	files := authority.GetFiles(auth.RoleReplica, "proxy")
	certificate, err := tls.LoadX509KeyPair(files.CertificateFile, files.KeyFile)
	require.NoError(t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := grpc.NewServer(grpc.Creds(credentials.NewServerTLSFromCert(&certificate)))
	api.RegisterTidemarkServer(server, api.UnimplementedTidemarkServer{})
	go func() { _ = server.Serve(listener) }() // It ends with Stop.
	defer server.Stop()

	_, err = client.OpenMirror(testnode.NewContext(t), client.MirrorOptions{
		Endpoints: []string{listener.Addr().String()}, TLS: authority.NewClientConfig(auth.RoleClient, "service"), Prefixes: []string{"a/"},
	})
	require.ErrorIs(t, err, errors.ErrUnsupported)
}
