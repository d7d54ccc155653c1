package voter_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/model/txn"
	"github.com/dosmark/tidemark/internal/transport"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
	"github.com/dosmark/tidemark/internal/voter/consensus"
)

// K869. The stream's applied index stays at the first batch, while the writer's own forwarder is current.
func TestWriterSendsAReceiptToAForwarderThatLags(t *testing.T) {
	cluster := startCluster(t, consensus.Limits{})
	writer, _ := cluster.splitRoles()
	defer writer.startLoad()()
	connection, err := testNetwork.ConnectTarget(transport.Target{Address: writer.address, Class: transport.ClassJournal})
	require.NoError(t, err)
	defer connection.Close()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	stream, err := peerpb.NewForwardingClient(connection).Forward(ctx)
	require.NoError(t, err)

	head := writer.store.GetHead()
	put := &peerpb.ForwardedWrite{Sequence: 1, Kind: &peerpb.ForwardedWrite_Transaction{Transaction: txn.New(txn.NewPut([]byte("lagging"), []byte("value of lagging")))}}
	request := &peerpb.ForwardRequest{Epoch: head.Epoch, Session: 7, AppliedIndex: head.Index, ClusterId: head.ClusterID[:], Writes: []*peerpb.ForwardedWrite{put}}
	go func() {
		for stream.Send(request) == nil {
			time.Sleep(50 * time.Millisecond)
		}
	}()
	response, err := stream.Recv()
	require.NoError(t, err)
	require.Equal(t, []uint64{1}, response.GetReceipt().GetSequences())
	require.Zero(t, response.Epoch, "an earlier release would take the message for a refusal")
	require.True(t, writer.hasKey("lagging"))
}
