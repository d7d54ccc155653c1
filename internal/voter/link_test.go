package voter

import (
	"context"
	"crypto/rand"
	"log/slog"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/model/batch/batchtest"
	"github.com/dosmark/tidemark/internal/node/config"
	"github.com/dosmark/tidemark/internal/platform/syncutil"
	"github.com/dosmark/tidemark/internal/testing/testnode"
	"github.com/dosmark/tidemark/internal/transport"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
	"github.com/dosmark/tidemark/internal/voter/consensus"
)

// linkPeer is the far end of a link. It counts reports, and reads no batch before isReading is closed.
type linkPeer struct {
	peerpb.UnimplementedConsensusServer
	address     string
	links       *linkSet
	reportCount atomic.Int64
	isReading   chan struct{}
}

func startLinkPeer(t *testing.T) *linkPeer {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	peer, server := &linkPeer{address: listener.Addr().String(), isReading: make(chan struct{})}, transport.NewServer(nil)
	peerpb.RegisterConsensusServer(server, peer)
	go func() { _ = server.Serve(listener) }() // A failure shows as a timeout.
	t.Cleanup(server.Stop)
	peer.links = newLinkSet(t.Context(), Options{
		Config: &config.Voter{}, Network: transport.Network{Dialer: &net.Dialer{}}, Logger: slog.New(slog.DiscardHandler),
	}, func() {})
	t.Cleanup(peer.links.waitForSenders)
	return peer
}

func (p *linkPeer) SendReports(stream peerpb.Consensus_SendReportsServer) error {
	for _, err := stream.Recv(); err == nil; _, err = stream.Recv() {
		p.reportCount.Add(1)
	}
	return context.Canceled
}

func (p *linkPeer) SendBatches(stream peerpb.Consensus_SendBatchesServer) (err error) {
	for syncutil.Wait(stream.Context(), p.isReading, time.Hour); err == nil; {
		_, err = stream.Recv()
	}
	return err
}

func (p *linkPeer) sendMessage(message consensus.Message) {
	p.links.sendEnvelope(consensus.Envelope{Address: p.address, Message: message})
}

func TestReportIsRepeatedWhileTheCoreIsBusy(t *testing.T) {
	peer := startLinkPeer(t)
	peer.sendMessage(&consensus.Report{})
	testnode.WaitUntil(t, "the report has been repeated", func() bool { return peer.reportCount.Load() > 2 })
}

func TestQuorumBacklogIsThatOfTheSlowestFollowerThatIsNeeded(t *testing.T) {
	fast, slow, skipped, journal := startLinkPeer(t), startLinkPeer(t), startLinkPeer(t), batchtest.NewJournal()
	links := fast.links
	slow.links, skipped.links = links, links
	close(fast.isReading)
	skipped.sendMessage(&consensus.Report{})
	incompressible := make([]byte, 1<<20)
	rand.Read(incompressible)
	for range 24 { // More than gRPC's window.
		message := &consensus.Append{Batch: journal.BuildBatch(batchtest.Write{Key: "key", Value: incompressible})}
		fast.sendMessage(message)
		slow.sendMessage(message)
	}
	testnode.WaitUntil(t, "a quorum of three has no backlog", func() bool { return links.getQuorumBacklogSize(3) == 0 })
	require.Greater(t, links.getQuorumBacklogSize(5), int64(maxQuorumBacklogSize))
	close(slow.isReading)
	testnode.WaitUntil(t, "a quorum of five has no backlog", func() bool { return links.getQuorumBacklogSize(5) == 0 })
}
