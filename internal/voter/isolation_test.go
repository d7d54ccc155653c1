package voter_test

import (
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/dosmark/tidemark/internal/testing/testnode"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
	"github.com/dosmark/tidemark/internal/voter/admin"
	"github.com/dosmark/tidemark/internal/voter/consensus"
)

func TestVoterWithoutAWriterRedirectsACommand(t *testing.T) {
	c := startCluster(t, consensus.DefaultLimits)
	isolated := c.nodes[0]
	for _, n := range c.nodes[1:] {
		n.crashNode()
	}
	testnode.WaitUntil(t, "the voter has lost the writer", isolated.voter.HasLostWriter)
	isolated.crashNode()
	isolated.startNode()
	testnode.WaitUntil(t, "the restarted voter has no writer", isolated.voter.HasLostWriter)
	server := &admin.Server{Logger: slog.New(slog.DiscardHandler), Store: isolated.store.Reader, Voter: isolated.voter, Forwarder: isolated.forwarder}
	_, err := server.GetCommandHeader(t.Context(), &peerpb.GetCommandHeaderRequest{})
	require.Equal(t, codes.Unavailable, status.Code(err))
	require.Len(t, status.Convert(err).Details(), 1)
	require.Contains(t, status.Convert(err).Details()[0].(*peerpb.AdminRedirect).Addresses, c.nodes[1].address)
}
