package server_test

import (
	"crypto/tls"
	"io"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/internal/serving/auth"
	"github.com/dosmark/tidemark/internal/testing/testnode"
	"github.com/dosmark/tidemark/internal/transport/rpc"
)

func (n *securedNode) dialDirect(t *testing.T, clientName string) (*rpc.DirectStream, *tls.Conn) {
	secured, err := rpc.DialDirect(testnode.NewContext(t), new(rpc.Dialer), n.Address, n.authority.NewClientConfig(auth.RoleClient, clientName))
	require.NoError(t, err)
	t.Cleanup(func() { secured.Close() })
	require.Equal(t, rpc.DirectProtocol, secured.ConnectionState().NegotiatedProtocol)
	return &rpc.DirectStream{Connection: secured, MaxReceiveSize: 1 << 20}, secured
}

func newStartRequest() *api.SubscribeRequest {
	return &api.SubscribeRequest{Start: &api.SubscribeStart{Prefixes: [][]byte{[]byte("team/")}, AllowStale: true}, HeartbeatTime: new(uint64(1))}
}

// receiveUntilCommit returns nil for a commit, and otherwise the error that ends the stream.
func receiveUntilCommit(stream *rpc.DirectStream) error {
	for {
		response := new(api.SubscribeResponse)
		err := stream.RecvMsg(response)
		if err != nil || response.Commit != nil {
			return err
		}
	}
}

func TestDirectCallEndsWithItsStatus(t *testing.T) {
	node := startSecuredNode(t)
	stream, _ := node.dialDirect(t, "reader")
	require.NoError(t, stream.SendMsg(newStartRequest()))
	require.NoError(t, receiveUntilCommit(stream))
	require.NoError(t, stream.SendMsg(&api.SubscribeRequest{Surrender: true}))
	require.Equal(t, io.EOF, receiveUntilCommit(stream))

	stream, _ = node.dialDirect(t, "stranger")
	require.NoError(t, stream.SendMsg(newStartRequest()))
	require.Equal(t, codes.PermissionDenied, status.Code(receiveUntilCommit(stream)))
}

func TestDirectCallRefusesMalformedFrames(t *testing.T) {
	node := startSecuredNode(t)
	for frame, expected := range map[string]codes.Code{
		"GET / HTTP/1.1\r\n\r\n":   codes.InvalidArgument,
		"\x00\xff\xff\xff\xff":     codes.ResourceExhausted,
		"\x00\x00\x00\x00\x01\xff": codes.ResourceExhausted, // Its decoded size cannot be measured.
		"\x00\x00\x00\x00\x00":     codes.InvalidArgument,
	} {
		stream, secured := node.dialDirect(t, "reader")
		_, err := io.WriteString(secured, frame)
		require.NoError(t, err)
		require.Equal(t, expected, status.Code(receiveUntilCommit(stream)), "frame %q", frame)
	}
}
