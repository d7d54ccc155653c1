package node_test

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/dosmark/tidemark/internal/serving/auth"
	"github.com/dosmark/tidemark/internal/testing/testnode"
	"github.com/dosmark/tidemark/internal/transport"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

func TestDeniedCallBetweenNodesEndsBeforeItsRequest(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t)
	for _, role := range []auth.Role{auth.RoleReplica, auth.RoleRemover, auth.RoleVoter} {
		network := transport.Network{Dialer: &net.Dialer{}, TLS: c.issueCredentials(role, "other").NewClientConfig(nodeRoles...)}
		connection, err := network.Connect(c.voters[0].Listen)
		require.NoError(t, err)
		defer connection.Close()
		// The stream sends no request, so a check after the decoding would never answer.
		stream, err := connection.NewStream(testnode.NewContext(t), &grpc.StreamDesc{ClientStreams: true}, peerpb.Admin_ChangeVoters_FullMethodName)
		require.NoError(t, err)
		require.ErrorContains(t, stream.RecvMsg(new(peerpb.ChangeVotersResponse)), "may not call", role)
	}
}
