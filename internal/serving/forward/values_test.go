package forward

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/dosmark/tidemark/internal/dev/faultfs"
	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/batch/batchtest"
	"github.com/dosmark/tidemark/internal/model/compression"
	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/model/txn"
	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/store"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
	"github.com/dosmark/tidemark/internal/voter/sequencer"
)

func buildCompressibleTransaction() *txn.Transaction {
	newPut := func(number int) *txn.Operation {
		return txn.NewPut(fmt.Append(nil, number), bytes.Repeat(fmt.Append(nil, "value ", number), 100))
	}
	nested := &txn.Operation{Kind: txn.Kind_KIND_NESTED, Nested: txn.New(put.Then[0], newPut(2))}
	return &txn.Transaction{Then: []*txn.Operation{newPut(1), nested, put.Then[0]}, Else: []*txn.Operation{newPut(3)}}
}

func encodeTransaction(saved *store.Reader, transaction *txn.Transaction) *peerpb.ForwardRequest {
	request, session := Request{Transaction: transaction}, NewSession(1)
	request.EncodeValues(saved)
	session.SkipTo(saved.GetHead().Position)
	session.Submit(request, nil, 0)
	return proto.CloneOf(session.TakeMessage(0))
}

func TestWriterDecodesTheValuesOfEveryBranch(t *testing.T) {
	cluster := newTestCluster(t)
	message := encodeTransaction(cluster.store.Reader, buildCompressibleTransaction())
	require.Len(t, message.Writes[0].EncodedValues, 3)
	require.Less(t, message.SizeVT(), 400)
	_, err := sequencer.DecodeRequest(message, nil)
	require.NoError(t, err)
	require.True(t, proto.Equal(buildCompressibleTransaction(), message.Writes[0].GetTransaction()))
}

func TestWriteWhoseValuesWereNotDecodedIsRefused(t *testing.T) {
	cluster := newTestCluster(t)
	for entry := range cluster.orderMessage(encodeTransaction(cluster.store.Reader, buildCompressibleTransaction())).GetEntries() {
		require.Equal(t, batch.OutcomeInvalid, entry.Outcome)
		return
	}
	t.Fatal("the batch has no entry")
}

func TestInvalidEncodedValueFailsItsMessage(t *testing.T) {
	cluster := newTestCluster(t)
	for name, corruptValue := range map[string]func(*peerpb.EncodedValue){
		"absent operation": func(value *peerpb.EncodedValue) { value.OperationIndex = 100 },
		"other size":       func(value *peerpb.EncodedValue) { value.Size++ },
		"excessive size":   func(value *peerpb.EncodedValue) { value.Size = 1 << 31 },
		"truncated data":   func(value *peerpb.EncodedValue) { value.Data = value.Data[:5] },
		"absent base":      func(value *peerpb.EncodedValue) { value.BaseVersion = 1 },
		"patched value": func(value *peerpb.EncodedValue) {
			origin := compression.Base{StoredValue: compression.StoredValue{Data: value.Data, Size: int(value.Size)}}
			var isPatched bool
			value.Data, isPatched = origin.AppendPatched(nil, append(binary.AppendUvarint([]byte{0}, uint64(value.Size)), 0), int(value.Size))
			require.True(t, isPatched)
		},
	} {
		message := encodeTransaction(cluster.store.Reader, buildCompressibleTransaction())
		corruptValue(message.Writes[0].EncodedValues[1])
		_, err := sequencer.DecodeRequest(message, cluster.store.ReadBase)
		require.Error(t, err, name)
	}
}

func TestWriterOfFormatVersion3ReceivesPlainValues(t *testing.T) {
	saved, err := store.Open(store.Options{FS: faultfs.NewMemory(1), Directory: "/store", Clock: &clock.Manual{}})
	require.NoError(t, err)
	journal := batchtest.NewVersion1Journal()
	journal.Upgrade(batch.FormatVersion3)
	require.NoError(t, saved.Apply(journal.Seal(nil)))
	write := encodeTransaction(saved.Reader, buildCompressibleTransaction()).Writes[0]
	require.Empty(t, write.EncodedValues)
	require.True(t, proto.Equal(buildCompressibleTransaction(), write.GetTransaction()))
}

func TestLargestPushOfEncodedValuesFitsAMessageAfterOtherWrites(t *testing.T) {
	cluster, session := newTestCluster(t), NewSession(1)
	session.SkipTo(cluster.store.GetHead().Position)
	for _, putCount := range []int{maxMessageSize / 100, kv.MaxPushOperationCount} {
		request := Request{Transaction: &txn.Transaction{IsPush: true}}
		for i := range putCount {
			request.Transaction.Then = append(request.Transaction.Then, txn.NewPut(fmt.Appendf(nil, "%05d", i), make([]byte, 64)))
		}
		request.EncodeValues(cluster.store.Reader)
		require.Len(t, request.encoded.values, putCount)
		session.Submit(request, nil, 0)
	}
	for message := session.TakeMessage(0); message != nil; message = session.TakeMessage(0) {
		data, err := message.MarshalVT()
		require.NoError(t, err)
		require.NoError(t, new(peerpb.ForwardRequest).UnmarshalOwned(data))
	}
}
