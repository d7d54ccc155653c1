package voter

import (
	"context"
	"log/slog"
	"net"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/batch/batchtest"
	"github.com/dosmark/tidemark/internal/node/config"
	"github.com/dosmark/tidemark/internal/testing/testnode"
	"github.com/dosmark/tidemark/internal/transport"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
	"github.com/dosmark/tidemark/internal/transport/stripe/losstest"
	"github.com/dosmark/tidemark/internal/voter/consensus"
)

// linkPeer is the far end of a link. It records which streams have delivered each message.
type linkPeer struct {
	peerpb.UnimplementedConsensusServer
	address string
	links   linkSet
	dialer  losstest.Dialer

	mutex sync.Mutex
	// reportStreams has an element for each report, and batchStreams for each copy of a batch, by its bytes.
	reportStreams []grpc.ServerStream
	batchStreams  map[string][]grpc.ServerStream
}

func startLinkPeer(t *testing.T) *linkPeer {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	peer, server := &linkPeer{address: listener.Addr().String(), batchStreams: map[string][]grpc.ServerStream{}}, transport.NewServer(nil)
	peerpb.RegisterConsensusServer(server, peer)
	go func() { _ = server.Serve(listener) }() // A failure shows as a timeout.
	t.Cleanup(server.Stop)
	peer.links = newLinkSet(t.Context(), Options{
		Config: &config.Voter{}, Network: transport.Network{Dialer: &peer.dialer}, Logger: slog.New(slog.DiscardHandler),
	})
	t.Cleanup(peer.links.waitForSenders)
	return peer
}

func (p *linkPeer) SendReports(stream peerpb.Consensus_SendReportsServer) error {
	for _, err := stream.Recv(); err == nil; _, err = stream.Recv() {
		p.mutex.Lock()
		p.reportStreams = append(p.reportStreams, stream)
		p.mutex.Unlock()
	}
	return context.Canceled
}

func (p *linkPeer) SendBatches(stream peerpb.Consensus_SendBatchesServer) error {
	for message, err := stream.Recv(); err == nil; message, err = stream.Recv() {
		p.mutex.Lock()
		p.batchStreams[string(message.Batch)] = append(p.batchStreams[string(message.Batch)], stream)
		p.mutex.Unlock()
	}
	return context.Canceled
}

func (p *linkPeer) sendMessage(message consensus.Message) {
	p.links.sendEnvelope(consensus.Envelope{Address: p.address, Message: message})
}

func (p *linkPeer) countReports() (reportCount, streamCount int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return len(p.reportStreams), countDistinctStreams(p.reportStreams)
}

func (p *linkPeer) countBatchStreams(sent batch.Batch) int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return countDistinctStreams(p.batchStreams[string(sent.GetBytes())])
}

func countDistinctStreams(streams []grpc.ServerStream) int {
	distinct := map[grpc.ServerStream]bool{}
	for _, stream := range streams {
		distinct[stream] = true
	}
	return len(distinct)
}

func TestReportsUseEveryReportConnection(t *testing.T) {
	peer := startLinkPeer(t)
	testnode.WaitUntil(t, "each connection has carried a report", func() bool {
		peer.sendMessage(&consensus.Report{})
		_, streamCount := peer.countReports()
		return streamCount == reportConnectionCount
	})
}

func TestReportIsRepeatedWhileTheCoreIsBusy(t *testing.T) {
	peer := startLinkPeer(t)
	peer.sendMessage(&consensus.Report{})
	testnode.WaitUntil(t, "the report has been repeated", func() bool {
		reportCount, _ := peer.countReports()
		return reportCount > 2
	})
}

func TestBatchIsCopiedToAnotherConnectionAfterPacketLoss(t *testing.T) {
	peer, journal := startLinkPeer(t), batchtest.NewJournal()
	sendBatch := func() batch.Batch {
		sent := journal.BuildBatch()
		peer.sendMessage(&consensus.Append{Batch: sent})
		return sent
	}
	first := sendBatch()
	testnode.WaitUntil(t, "the first batch has arrived", func() bool { return peer.countBatchStreams(first) > 0 })
	testnode.WaitUntil(t, "a batch has arrived on two connections", func() bool {
		sent := sendBatch()
		peer.dialer.DropPackets(func() { sendBatch() })
		return peer.countBatchStreams(sent) == 2
	})
	require.Equal(t, 1, peer.countBatchStreams(first))
}
