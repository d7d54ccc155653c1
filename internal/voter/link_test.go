package voter

import (
	"context"
	"log/slog"
	"net"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/config"
	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/testing/testnode"
	"github.com/dosmark/tidemark/internal/transport"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
	"github.com/dosmark/tidemark/internal/voter/consensus"
)

// linkPeer is the far end of a link. It counts reports and their streams.
type linkPeer struct {
	peerpb.UnimplementedConsensusServer
	address                  string
	links                    *linkSet
	clock                    clock.Manual
	reportCount, streamCount atomic.Int64
}

func startLinkPeer(t *testing.T) *linkPeer {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	peer, server := &linkPeer{address: listener.Addr().String()}, transport.NewServer(nil)
	peerpb.RegisterConsensusServer(server, peer)
	go func() { _ = server.Serve(listener) }() // A failure shows as a timeout.
	t.Cleanup(server.Stop)
	peer.links = newLinkSet(t.Context(), nil, Options{
		Monitor: nopMonitor{},
		Config:  &config.Voter{}, Clock: &peer.clock, Network: transport.Network{Dialer: &net.Dialer{}}, Logger: slog.New(slog.DiscardHandler),
	})
	t.Cleanup(peer.links.waitForSenders)
	return peer
}

func (p *linkPeer) SendReports(stream peerpb.Consensus_SendReportsServer) error {
	transport.SendServerID(stream, "peer")
	p.streamCount.Add(1)
	for _, err := stream.Recv(); err == nil; _, err = stream.Recv() {
		p.reportCount.Add(1)
	}
	return context.Canceled
}

func (p *linkPeer) sendMessage(message consensus.Message) {
	p.links.sendEnvelope(consensus.Envelope{To: "peer", Address: p.address, Message: message})
}

func TestReportIsRepeatedWhileTheCoreIsBusy(t *testing.T) {
	peer := startLinkPeer(t)
	peer.sendMessage(&consensus.Report{})
	testnode.WaitUntil(t, "the report has been repeated", func() bool { return peer.reportCount.Load() > 2 })
}

func TestLinkRedialsOnceItsAddressHasPassedToAnotherVoter(t *testing.T) {
	peer := startLinkPeer(t)
	peer.sendMessage(&consensus.Report{})
	testnode.WaitUntil(t, "the stream has outlasted its first check", func() bool {
		return peer.reportCount.Load() > int64(transport.RedialDelay/consensus.ReportInterval)+2
	})
	peer.clock.Advance(linkIdleTimeout + 1)
	peer.links.sendEnvelope(consensus.Envelope{To: "other", Address: peer.address, Message: &consensus.Report{}})
	peer.links.closeIdleLinks()
	testnode.WaitUntil(t, "the link has opened another stream", func() bool { return peer.streamCount.Load() > 1 })
}
