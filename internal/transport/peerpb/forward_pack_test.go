package peerpb

import (
	"crypto/rand"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/dosmark/tidemark/internal/model/identity"
	"github.com/dosmark/tidemark/internal/model/txn"
)

func TestPackCompressesEqualValuesOnlyOfOneClient(t *testing.T) {
	value := make([]byte, 1000)
	rand.Read(value)
	write := &ForwardedWrite{Kind: &ForwardedWrite_Transaction{Transaction: txn.New(txn.NewPut([]byte("key"), value))}}
	for lastClient, isCompressed := range map[string]bool{"a": true, "c": false} {
		expected, actual := &ForwardRequest{Epoch: 1, Writes: []*ForwardedWrite{write, write, write}}, new(ForwardRequest)
		expected.SetClients([]identity.Client{{Name: "a"}, {Name: "b"}, {Name: lastClient}})
		data, err := expected.Pack().MarshalVT()
		require.NoError(t, err)
		require.Equal(t, isCompressed, len(data) < expected.SizeVT())
		require.NoError(t, actual.UnmarshalOwned(data))
		require.True(t, proto.Equal(expected, actual))
		require.Error(t, new(ForwardRequest).UnmarshalOwned(data[:len(data)-1]))
	}
}
