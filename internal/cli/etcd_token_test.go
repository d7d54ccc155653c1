package cli

import (
	"context"
	"fmt"
	"net"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"github.com/dosmark/tidemark/internal/testing/testnode"
)

// tokenServer refuses every call with an expired token, also Authenticate, as etcd 3.4 does.
type tokenServer struct {
	pb.UnimplementedAuthServer
	pb.UnimplementedKVServer
	validToken atomic.Int64
}

func (s *tokenServer) checkToken(ctx context.Context, isRequired bool) error {
	switch tokens := metadata.ValueFromIncomingContext(ctx, rpctypes.TokenFieldNameGRPC); {
	case len(tokens) == 0 && isRequired:
		return rpctypes.ErrGRPCUserEmpty
	case len(tokens) > 0 && tokens[0] != fmt.Sprint(s.validToken.Load()):
		return rpctypes.ErrGRPCInvalidAuthToken
	default:
		return nil
	}
}

func (s *tokenServer) Authenticate(ctx context.Context, _ *pb.AuthenticateRequest) (*pb.AuthenticateResponse, error) {
	return &pb.AuthenticateResponse{Token: fmt.Sprint(s.validToken.Load())}, s.checkToken(ctx, false)
}

func (s *tokenServer) Range(ctx context.Context, _ *pb.RangeRequest) (*pb.RangeResponse, error) {
	return &pb.RangeResponse{}, s.checkToken(ctx, true)
}

func TestExpiredTokenOfAnOldEtcdIsRenewed(t *testing.T) {
	t.Parallel()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server, etcd := grpc.NewServer(), new(tokenServer)
	pb.RegisterAuthServer(server, etcd)
	pb.RegisterKVServer(server, etcd)
	go func() { _ = server.Serve(listener) }() // A failure shows as a timeout.
	defer server.Stop()

	ctx := testnode.NewContext(t)
	config := clientv3.Config{Endpoints: []string{listener.Addr().String()}, Context: ctx, Logger: zap.NewNop()}
	require.NoError(t, runWithEtcdUser(config, "root:password", func(source *clientv3.Client) error {
		etcd.validToken.Add(1)
		_, err := source.Get(ctx, "key")
		return err
	}))
}
