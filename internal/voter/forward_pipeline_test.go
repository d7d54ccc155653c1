package voter_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/batch/batchtest"
	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/model/txn"
	"github.com/dosmark/tidemark/internal/transport"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
	"github.com/dosmark/tidemark/internal/voter/consensus"
)

// The message at missingOffset waits for a base that never comes, while the writer decodes the later ones.
func TestWriterOrdersTheMessagesOfAStreamUpToOneWhoseBaseIsMissing(t *testing.T) {
	const messageCount, missingOffset = 20, 10
	c := startCluster(t, consensus.DefaultLimits)
	writer, _ := c.splitRoles()
	base := kv.Record{Value: buildDocument(1)}
	base.Version = writer.saveDocument(base.Value)
	connection, err := testNetwork.ConnectTarget(transport.Target{Address: writer.address, Class: transport.ClassJournal})
	require.NoError(t, err)
	defer connection.Close()
	stream, err := peerpb.NewForwardingClient(connection).Forward(t.Context())
	require.NoError(t, err)

	head, buildValue := writer.store.GetHead(), func(offset int) []byte { return editDocument(base.Value, fmt.Sprint("edit ", offset)) }
	for offset := range messageCount {
		value := buildValue(offset)
		encoded := &peerpb.EncodedValue{Data: batchtest.EncodeDelta(base, value).Data, BaseVersion: base.Version, Size: uint32(len(value)), Hash: kv.HashValue(value)}
		if offset == missingOffset {
			encoded.BaseVersion += 2 * messageCount
		}
		put := &peerpb.ForwardedWrite_Transaction{Transaction: txn.New(txn.NewPut(documentKey, nil))}
		write := &peerpb.ForwardedWrite{Sequence: uint64(offset + 1), Kind: put, EncodedValues: []*peerpb.EncodedValue{encoded}}
		// Recv returns the cause of a failure.
		_ = stream.Send(&peerpb.ForwardRequest{Epoch: head.Epoch, Session: 7, AppliedIndex: head.Index, ClusterId: head.ClusterID[:], Writes: []*peerpb.ForwardedWrite{write}})
	}
	for err == nil {
		_, err = stream.Recv()
	}
	require.ErrorContains(t, err, batch.ErrBaseMissing.Error())
	c.requireDocument(base.Version+missingOffset, buildValue(missingOffset-1))
	require.Equal(t, base.Version+missingOffset+1, writer.saveDocument(buildDocument(2)))
}
