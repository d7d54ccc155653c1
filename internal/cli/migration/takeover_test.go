package migration

import (
	"errors"
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/client"
	"github.com/dosmark/tidemark/internal/testing/testcluster"
	"github.com/dosmark/tidemark/internal/testing/testnode"
)

func TestTakeoverWhileAnEarlierRunSavesNewerRevisionsReportsNoRestore(t *testing.T) {
	f := startFixture(t)
	earlier := f.newMigration()
	require.NoError(t, f.runMigration(earlier))
	var earlierError error
	f.source.KV = interceptingKV{f.source.KV, func(string) {
		if earlierError == nil {
			revision := f.writeSource(clientv3.OpPut("policy", "deny"))
			earlierError = earlier.saveAtomically(t.Context(), []client.Operation{client.NewPut("policy", []byte("deny"))}, revision)
		}
	}}
	require.NoError(t, f.migrate())
	require.ErrorIs(t, earlierError, errInterrupted)
	require.Empty(t, f.listDifferentKeys())
}

func TestTakeoverAndAbortTimeOutIfTheEarlierRunWritesDuringEveryAttempt(t *testing.T) {
	t.Parallel()
	sourceAddress := testnode.StartEtcd(t)
	cluster, err := testcluster.StartCluster(t.TempDir())
	require.NoError(t, err)
	f := connectFixture(t, sourceAddress, cluster)
	earlier := f.newMigration()
	require.NoError(t, f.runMigration(earlier))

	m := f.newMigration()
	m.CallTimeout = 4 * time.Second
	m.Destination = connectThroughProxy(t, cluster.Endpoints[0], func() { assert.NoError(t, earlier.saveState(t.Context(), nil, earlier.state)) })
	require.ErrorContains(t, f.runMigration(m), "during every takeover attempt")
	require.ErrorContains(t, m.Abort(t.Context()), "during every attempt")
}

// connectThroughProxy returns a client of endpoint. The proxy calls onList before it passes on each response to a List.
func connectThroughProxy(t *testing.T, endpoint string, onList func()) *client.Client {
	connection, err := grpc.NewClient(endpoint, grpc.WithTransportCredentials(insecure.NewCredentials()))
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	server := grpc.NewServer(grpc.UnknownServiceHandler(func(_ any, downstream grpc.ServerStream) error {
		method, _ := grpc.Method(downstream.Context())
		upstream, err := connection.NewStream(downstream.Context(), &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, method)
		if err != nil {
			return err
		}
		go func() {
			_ = copyMessages(downstream.RecvMsg, upstream.SendMsg) // The other direction reports a failure.
			_ = upstream.CloseSend()
		}()
		return copyMessages(upstream.RecvMsg, func(message any) error {
			if method == api.Tidemark_List_FullMethodName {
				onList()
			}
			return downstream.SendMsg(message)
		})
	}))
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	proxied, err := client.New(client.Options{Endpoints: []string{listener.Addr().String()}})
	require.NoError(t, err)
	t.Cleanup(func() { proxied.Close() })
	return proxied
}

func copyMessages(receive, send func(message any) error) (err error) {
	for err == nil {
		message := &emptypb.Empty{} // It keeps every field as an unknown one.
		if err = receive(message); err == nil {
			err = send(message)
		}
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}
