package server_test

import (
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/connectivity"

	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/model/txn"
	"github.com/dosmark/tidemark/internal/serving/admission"
	"github.com/dosmark/tidemark/internal/serving/auth"
	"github.com/dosmark/tidemark/internal/serving/server"
	"github.com/dosmark/tidemark/internal/testing/testnode"
	"github.com/dosmark/tidemark/internal/testing/testtls"
	"github.com/dosmark/tidemark/internal/transport"
	"github.com/dosmark/tidemark/internal/transport/bypass"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
	"github.com/dosmark/tidemark/internal/transport/rpc"
)

// peerServer answers with large messages, and never finishes with a forwarded request.
type peerServer struct {
	peerpb.UnimplementedReplicationServer
	peerpb.UnimplementedForwardingServer
	address    string
	authority  *testtls.Authority
	controller *admission.Controller
}

func (*peerServer) Attach(stream peerpb.Replication_AttachServer) error {
	<-stream.Context().Done()
	return nil
}

func (*peerServer) Subscribe(request *peerpb.SubscribeRequest, stream peerpb.Replication_SubscribeServer) (err error) {
	for index := uint64(0); index < request.AfterIndex && err == nil; index++ {
		err = stream.Send(&peerpb.BatchGroup{Batches: [][]byte{largeValue}})
	}
	return err
}

func (*peerServer) UpdateSubscription(context.Context, *peerpb.UpdateSubscriptionRequest) (*peerpb.UpdateSubscriptionResponse, error) {
	return &peerpb.UpdateSubscriptionResponse{}, nil
}

func (*peerServer) Forward(stream peerpb.Forwarding_ForwardServer) error {
	for {
		if _, err := stream.Recv(); err != nil {
			return err
		}
		rpc.DetachRequest(stream.Context())
	}
}

func startPeerServer(t *testing.T) *peerServer {
	logger := slog.New(slog.DiscardHandler)
	p := &peerServer{authority: testtls.NewAuthority(t.TempDir(), ""), controller: admission.NewController(admission.Limits{ReplicaTransitSize: transitLimit}, logger)}
	credentials, err := auth.LoadCredentials(p.authority.GetFiles(auth.RoleVoter, "voter"))
	require.NoError(t, err)
	limiter := server.NewLimiter(p.controller, 0, logger)
	grpcServer, _ := limiter.NewServer(transport.NewCredentials(credentials.NewServerConfig(tls.RequireAndVerifyClientCert)))
	peerpb.RegisterReplicationServer(limiter.NewSharedRegistrar(grpcServer), p)
	peerpb.RegisterForwardingServer(grpcServer, p)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	go func() { _ = grpcServer.Serve(listener) }() // It ends with Stop.
	t.Cleanup(grpcServer.Stop)
	p.address = listener.Addr().String()
	return p
}

// connectFrom returns a ready connection with the fleet's certificate, and a window that one large response exceeds.
func (p *peerServer) connectFrom(t *testing.T, host string) *grpc.ClientConn {
	network := transport.Network{Dialer: &net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(host)}}, TLS: p.authority.NewClientConfig(auth.RoleReplica, "fleet")}
	connection, err := network.ConnectTarget(transport.Target{Address: p.address}, grpc.WithStaticStreamWindowSize(64<<10))
	require.NoError(t, err)
	t.Cleanup(func() { connection.Close() })
	require.NoError(t, keepError(peerpb.NewReplicationClient(connection).UpdateSubscription(t.Context(), &peerpb.UpdateSubscriptionRequest{})))
	return connection
}

// K953. The healthy host has the same certificate, and holds more than any one call of the other.
func TestReplicaHostThatHoldsTheMostIsDisconnected(t *testing.T) {
	const largeCallCount, idleCallCount = 2 * transitLimit / kv.MaxValueSize, transitLimit >> 12
	largeAttach := &peerpb.AttachRequest{UnusableRelays: []string{string(largeValue)}}
	compressedWrite := &peerpb.ForwardedWrite{
		Kind: &peerpb.ForwardedWrite_Transaction{Transaction: txn.New(txn.NewPut(largeKey, nil))}, EncodedValues: []*peerpb.EncodedValue{{Size: kv.MaxValueSize}},
	}
	for name, test := range map[string]struct {
		method    string
		request   any
		callCount int
	}{
		"unread requests":   {peerpb.Replication_Attach_FullMethodName, largeAttach, largeCallCount},
		"unsent responses":  {peerpb.Replication_Subscribe_FullMethodName, &peerpb.SubscribeRequest{AfterIndex: 1}, largeCallCount},
		"compressed writes": {peerpb.Forwarding_Forward_FullMethodName, &peerpb.ForwardRequest{Writes: []*peerpb.ForwardedWrite{compressedWrite}}, largeCallCount},
		"streams that idle": {peerpb.Replication_Attach_FullMethodName, &peerpb.AttachRequest{}, idleCallCount},
	} {
		t.Run(name, func(t *testing.T) {
			p, ctx := startPeerServer(t), testnode.NewContext(t)
			healthy, costly := p.connectFrom(t, "127.0.0.1"), p.connectFrom(t, "127.0.0.2")
			stream, err := peerpb.NewReplicationClient(healthy).Attach(ctx)
			require.NoError(t, err)
			require.NoError(t, stream.Send(largeAttach))
			require.NoError(t, stream.Send(largeAttach))
			isDisconnected := make(chan bool)
			go func() { isDisconnected <- costly.WaitForStateChange(ctx, connectivity.Ready) }()
			for range test.callCount {
				if stream, err := costly.NewStream(ctx, &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, test.method); err == nil {
					_ = stream.SendMsg(test.request) // It fails once the connection is closed.
					if test.method == peerpb.Replication_Subscribe_FullMethodName {
						_ = stream.CloseSend()
					}
				}
			}
			require.True(t, <-isDisconnected)
			require.Equal(t, connectivity.Ready, healthy.GetState())
		})
	}
}

func TestFinishedMessagesOfAReplicaHoldNoMemory(t *testing.T) {
	const messageCount = 4 * transitLimit / kv.MaxValueSize
	p, ctx := startPeerServer(t), testnode.NewContext(t)
	connection, request := p.connectFrom(t, "127.0.0.1"), &peerpb.SubscribeRequest{AfterIndex: messageCount}
	client := peerpb.NewReplicationClient(connection)
	stream, err := client.Subscribe(ctx, request)
	require.NoError(t, err)
	for range messageCount {
		require.NoError(t, keepError(stream.Recv()))
		require.NoError(t, keepError(client.UpdateSubscription(ctx, &peerpb.UpdateSubscriptionRequest{MissingValues: &peerpb.MissingValues{}})))
	}
	receivedCount := 0
	err = bypass.ReceiveResponses(ctx, connection, peerpb.Replication_Subscribe_FullMethodName, request, transport.MaxResponseSize, func([]byte) error {
		receivedCount++
		return nil
	})
	require.Equal(t, messageCount, receivedCount, "the stream ended with %v", err)
	connection.Close()
	testnode.WaitUntil(t, "all memory is released", func() bool { return p.controller.ReplicaTransit.GetSize() == 0 })
}
