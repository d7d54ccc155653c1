package voter

import (
	"bytes"
	"fmt"
	"net"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/batch/batchtest"
	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/transport"
	"github.com/dosmark/tidemark/internal/transport/bypass"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
	"github.com/dosmark/tidemark/internal/transport/rpc"
)

type appendCollector struct {
	peerpb.UnimplementedConsensusServer
	appends chan *peerpb.VoterAppend
	// partIndex is the batch index of the last part that was observed.
	partIndex *atomic.Uint64
}

func (c appendCollector) SendBatches(stream peerpb.Consensus_SendBatchesServer) error {
	defer close(c.appends)
	joiner := partJoiner{observePart: c.partIndex.Store, receiveBatch: func(message *peerpb.VoterAppend) error {
		c.appends <- message
		return nil
	}}
	return bypass.ReceiveRequests(stream.Context(), stream, nil, joiner.receivePart)
}

func TestBatchLargerThanARequestArrivesWhole(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server, collector := transport.NewServer(nil), appendCollector{appends: make(chan *peerpb.VoterAppend, 2), partIndex: new(atomic.Uint64)}
	peerpb.RegisterConsensusServer(server, collector)
	go func() { _ = server.Serve(listener) }() // A failure shows as a failed stream.
	defer server.Stop()
	connection, err := transport.Network{Dialer: new(net.Dialer)}.ConnectTarget(transport.Target{Address: listener.Addr().String()})
	require.NoError(t, err)
	defer connection.Close()
	stream, err := peerpb.NewConsensusClient(connection).SendBatches(t.Context())
	require.NoError(t, err)

	var writes []batchtest.Write
	for i := range 2 * rpc.MaxRequestSize / kv.MaxValueSize {
		writes = append(writes, batchtest.Write{Key: fmt.Sprint(i), Value: bytes.Repeat([]byte{byte(i)}, kv.MaxValueSize)})
	}
	journal, send := batchtest.NewJournal(), bypass.WaitForRequestSender(stream)
	for _, sent := range []batch.Batch{journal.BuildBatch(writes...), journal.BuildBatch()} {
		require.NoError(t, sendInParts(send, 1, false, sent.GetBytes()))
		require.True(t, bytes.Equal(sent.GetBytes(), (<-collector.appends).GetBatch()))
		require.EqualValues(t, 1, collector.partIndex.Load(), "only batch 1 has several parts")
	}
}
