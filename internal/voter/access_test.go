package voter

import (
	"crypto/tls"
	"log/slog"
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/config"
	"github.com/dosmark/tidemark/internal/model/access"
	"github.com/dosmark/tidemark/internal/model/batch/batchtest"
	"github.com/dosmark/tidemark/internal/model/clusterstate"
	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/serving/auth"
	"github.com/dosmark/tidemark/internal/testing/testnode"
	"github.com/dosmark/tidemark/internal/testing/testtls"
	"github.com/dosmark/tidemark/internal/transport"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
	"github.com/dosmark/tidemark/internal/voter/consensus"
)

// epochCollector passes on the epoch of each append that it receives.
type epochCollector struct {
	peerpb.UnimplementedConsensusServer
	epochs chan uint64
}

func (c epochCollector) SendBatches(stream peerpb.Consensus_SendBatchesServer) error {
	transport.SendServerID(stream, "b")
	for {
		message, err := stream.Recv()
		if err != nil {
			return err
		}
		c.epochs <- message.Epoch
	}
}

func TestBatchReachesOnlyTheCertificateOfItsRecipient(t *testing.T) {
	authority, logger := testtls.NewAuthority(t.TempDir(), ""), slog.New(slog.DiscardHandler)
	credentials, err := auth.LoadCredentials(authority.GetFiles(auth.RoleVoter, "b"))
	require.NoError(t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server, collector := transport.NewServer(credentials.NewServerConfig(tls.RequireAndVerifyClientCert)), epochCollector{epochs: make(chan uint64, 2)}
	peerpb.RegisterConsensusServer(server, collector)
	go func() { _ = server.Serve(listener) }() // A failure shows as a timeout.
	t.Cleanup(server.Stop)
	links := newLinkSet(t.Context(), nil, Options{
		Monitor: nopMonitor{},
		Config:  &config.Voter{}, Clock: clock.System{}, Network: transport.Network{Dialer: &net.Dialer{}, TLS: authority.NewClientConfig(auth.RoleVoter, "a")}, Logger: logger,
		Permissions: auth.NewPermissions(access.NewGrants(), auth.PermissionsOptions{GetState: func() *clusterstate.State { return nil }, Logger: logger}),
	})
	t.Cleanup(links.waitForSenders)

	for index, name := range []string{"c", "b"} {
		message := &consensus.Append{Epoch: uint64(index + 1), Batch: batchtest.NewJournal().Seal(nil)}
		links.sendEnvelope(consensus.Envelope{To: name, Address: listener.Addr().String(), Message: message})
	}
	testnode.WaitUntil(t, "a batch arrives", func() bool { return len(collector.epochs) > 0 })
	require.EqualValues(t, 2, <-collector.epochs)
}
