package forward

import (
	"bytes"
	"crypto/rand"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/identity"
	"github.com/dosmark/tidemark/internal/model/txn"
	"github.com/dosmark/tidemark/internal/voter/sequencer"
)

// K1035. Each edit changes 1% of the value, and the node's store has none of the edits.
func TestEditsThroughALaggingNodeReachItsFeedAsSmallDeltas(t *testing.T) {
	const valueSize, editSize, editCount = 15_000, 150, 25
	for _, mayRead := range []bool{true, false} {
		cluster, node, value := newTestCluster(t), newTestCluster(t), make([]byte, valueSize)
		newRequest := func() Request {
			return Request{Transaction: txn.New(txn.NewPut([]byte("key"), bytes.Clone(value))), Rights: fullRights{}}
		}
		_, _ = rand.Read(value) // It never fails.
		_, message := cluster.startSession(1, newRequest())
		first := cluster.orderMessage(message)
		cluster.saveBatch(first)
		node.saveBatch(first)

		var feed []batch.Batch
		for index := range editCount {
			_, _ = rand.Read(value[index*editSize:][:editSize])
			edit := newRequest()
			edit.EncodeValues(node.store.Reader)
			_, message := node.startSession(uint64(2+index), edit)
			request, err := sequencer.DecodeRequest(message, cluster.store.ReadBase)
			require.NoError(t, err)
			request.RebaseDeltas(cluster.store.Reader, func(identity.Client, []byte) bool { return mayRead })
			require.NoError(t, cluster.writer.Add(request, cluster.saveBatch))
			feed = append(feed, cluster.writer.Seal(nil))
			cluster.saveBatch(feed[index])
		}
		if !mayRead {
			require.False(t, feed[editCount-1].HasDeltas(), "the size of a delta would reveal something of the base")
			continue
		}
		for index, sealed := range feed {
			require.Less(t, len(sealed.Pack()), valueSize/16, "edit %d", index)
			received, err := batch.Unpack(sealed.Pack(), node.store.ReadBase)
			require.NoError(t, err)
			node.saveBatch(received)
		}
		record, err := node.store.Get([]byte("key"), cluster.getCursor(), nil)
		require.NoError(t, err)
		require.Equal(t, value, record.Value)
	}
}
