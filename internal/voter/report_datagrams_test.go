package voter

import (
	"context"
	"log/slog"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/config"
	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/testing/testnode"
	"github.com/dosmark/tidemark/internal/transport"
	"github.com/dosmark/tidemark/internal/transport/datagram"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
	"github.com/dosmark/tidemark/internal/voter/consensus"
)

// remotePeer is the far end of a link to another region. The link's clock stands still.
type remotePeer struct {
	peerpb.UnimplementedConsensusServer
	acceptsDatagrams bool
	address          string
	links            *linkSet
	datagramCount    atomic.Int64
	streamedAck      atomic.Uint64
}

func startRemotePeer(t *testing.T, acceptsDatagrams bool) *remotePeer {
	listener, err := net.Listen("tcp", testnode.ReserveAddress(t))
	require.NoError(t, err)
	accepting, dialing := datagram.NewEndpoint(nil), datagram.NewEndpoint(nil)
	if accepting.Listen(listener.Addr()) != nil { // The port was free only for TCP.
		require.NoError(t, listener.Close())
		return startRemotePeer(t, acceptsDatagrams)
	}
	peer, server := &remotePeer{acceptsDatagrams: acceptsDatagrams, address: listener.Addr().String()}, transport.NewServer(nil)
	peerpb.RegisterConsensusServer(server, peer)
	go func() { _ = server.Serve(transport.NewListener(listener, accepting)) }() // A failure shows as a timeout.
	peer.links = newLinkSet(t.Context(), nil, Options{
		Monitor: nopMonitor{},
		Config:  &config.Voter{}, Clock: new(clock.Manual), Logger: slog.New(slog.DiscardHandler),
		Network: transport.Network{Dialer: &net.Dialer{}, Region: "here", Endpoint: dialing},
	})
	t.Cleanup(func() {
		peer.links.waitForSenders()
		server.Stop()
		assert.NoError(t, accepting.Close())
		assert.NoError(t, dialing.Close())
	})
	return peer
}

func (p *remotePeer) SendReports(stream peerpb.Consensus_SendReportsServer) error {
	if p.acceptsDatagrams {
		transport.AcceptMessages(stream, p)
	}
	transport.SendServerID(stream, "peer")
	for report, err := stream.Recv(); err == nil; report, err = stream.Recv() {
		p.streamedAck.Store(report.Ack)
	}
	return context.Canceled
}

func (p *remotePeer) AddMessage([]byte) { p.datagramCount.Add(1) }
func (p *remotePeer) HandleMessages()   {}

func (p *remotePeer) sendAck(ack uint64) *link {
	p.links.sendEnvelope(consensus.Envelope{To: "peer", Address: p.address, Region: "there", Message: &consensus.Report{Ack: ack}})
	return p.links.links[transport.Target{Address: p.address, Region: "there"}]
}

func TestFrequentReportsAreDatagramsAndTheStreamRepeatsTheLast(t *testing.T) {
	peer, ack := startRemotePeer(t, true), uint64(0)
	testnode.WaitUntil(t, "reports arrive as datagrams", func() bool {
		ack++
		peer.sendAck(ack)
		return peer.datagramCount.Load() > 2
	})
	l := peer.sendAck(ack + 1)
	testnode.WaitUntil(t, "the stream has carried the last report", func() bool { return peer.streamedAck.Load() == ack+1 })
	require.NotNil(t, l.reportConn.Load())
}

// A release of format version 3 would end the session at a datagram.
func TestPeerThatHasNotAskedForDatagramsGetsNone(t *testing.T) {
	peer := startRemotePeer(t, false)
	for ack := uint64(1); ack <= 5; ack++ {
		l := peer.sendAck(ack)
		testnode.WaitUntil(t, "the stream has carried the report", func() bool { return peer.streamedAck.Load() == ack })
		require.Nil(t, l.reportConn.Load())
	}
}

// countCarriers returns how many of 100 reports at interval take each carrier.
func countCarriers(interval time.Duration, changesEpoch, isRedundant bool) map[reportCarrier]int {
	schedule, counts := reportSchedule{}, map[reportCarrier]int{}
	for index := range uint64(100) {
		report := &consensus.Report{Ack: index, Timestamp: time.Duration(index) * interval}
		if changesEpoch {
			report.Epoch = index
		}
		counts[schedule.selectCarrier(report, isRedundant, report.Timestamp)]++
	}
	return counts
}

func TestStreamCarriesRareReportsChangesOfStateAndAShareOfTheOthers(t *testing.T) {
	for _, isRedundant := range []bool{false, true} {
		require.Equal(t, map[reportCarrier]int{carrierStream: 100}, countCarriers(maxReportGap, false, isRedundant))
		require.Equal(t, map[reportCarrier]int{carrierStream: 100}, countCarriers(2*time.Millisecond, true, isRedundant))
	}
	require.Equal(t, map[reportCarrier]int{carrierStream: 5, carrierDatagram: 95}, countCarriers(2*time.Millisecond, false, false))
}

func TestRedundantReportsAreSentEveryTenMilliseconds(t *testing.T) {
	require.Equal(t, map[reportCarrier]int{carrierStream: 5, carrierDatagram: 15, carrierNone: 80}, countCarriers(2*time.Millisecond, false, true))
}

func TestInboxKeepsOnlyTheLatestReportThatItsStreamAccepts(t *testing.T) {
	var inbox reportInbox
	accepted := &reportSource{decode: decodeReport}
	revoked := &reportSource{decode: func(*peerpb.VoterReport) (consensus.Message, error) { return nil, errDropped }}
	report := consensus.Report{Name: "peer", Incarnation: newRandomID(), Disk: 1}
	for report.Ack = range uint64(3) {
		encoded, err := encodeReport(&report).MarshalVT()
		require.NoError(t, err)
		inbox.addReport(revoked, encoded)
		inbox.addReport(accepted, encoded)
	}
	inbox.addReport(&reportSource{decode: decodeReport}, []byte("malformed"))
	taken := inbox.takeReports(nil)
	require.Len(t, taken, 1)
	require.Equal(t, &report, taken[0].message)
}
