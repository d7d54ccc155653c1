package forward

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/model/txn"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

func newReceipt(message *peerpb.ForwardRequest) *peerpb.ForwardReceipt {
	receipt := &peerpb.ForwardReceipt{Epoch: message.Epoch, Session: message.Session}
	for _, write := range message.Writes {
		receipt.Sequences = append(receipt.Sequences, write.Sequence)
	}
	return receipt
}

func TestReceiptEndsTheResendsOfAWriteAndGivesNoResult(t *testing.T) {
	cluster := newTestCluster(t)
	session, message := cluster.startSession(1, Request{Transaction: put})
	session.ObserveReceipt(newReceipt(message), 1)
	session.ObserveReceipt(newReceipt(message), 1)
	require.Zero(t, session.windows[liveClass].inFlightSize)
	session.Tick(ResultTimeout - 1)
	session.ResendAll()
	require.Nil(t, session.TakeMessage(ResultTimeout-1))
	require.Empty(t, session.TakeCompletions())

	cluster.saveMessage(message)
	cluster.requireResult(session, Saved, nil)
	require.Empty(t, session.pendingSizes)
}

func TestWriteWithAReceiptIsResentIfItsEpochEndsWithoutIt(t *testing.T) {
	cluster := newTestCluster(t)
	session, message := cluster.startSession(1, Request{Transaction: put})
	session.ObserveReceipt(newReceipt(message), 1)
	cluster.startEpoch(true)
	require.Empty(t, cluster.readResults(session))
	resent := session.TakeMessage(1)
	session.ObserveReceipt(newReceipt(message), 1)
	require.Positive(t, session.windows[liveClass].inFlightSize, "the receipt is of the earlier epoch")

	cluster.saveMessage(resent)
	cluster.requireResult(session, Saved, nil)
	require.Empty(t, session.pendingSizes)
}

func TestNodeWithoutAFeedHoldsReceiptsUntilItsNextBatch(t *testing.T) {
	cluster := newTestCluster(t)
	session, message := cluster.startSession(1, Request{Transaction: put})
	session.ObserveReceipt(newReceipt(message), SendTimeout)
	require.Positive(t, session.windows[liveClass].inFlightSize)
	session.ObserveBatch(cluster.writer.Seal(nil), SendTimeout)
	require.Zero(t, session.windows[liveClass].inFlightSize)
}

// K1001. A write without its values must never reach a writer.
func TestWriteWithAReceiptReleasesItsValues(t *testing.T) {
	for _, id := range []string{"", "id"} {
		for _, isSaved := range []bool{true, false} {
			cluster := newTestCluster(t)
			var released []*txn.Transaction
			onRelease := func(remaining *txn.Transaction) { released = append(released, remaining) }
			session, message := cluster.startSession(1, Request{Transaction: put, ID: id, IsFirstAttempt: true, OnValuesReleased: onRelease})
			session.Tick(valueRetention)
			require.Empty(t, released, "the write may have to be resent")
			session.ObserveReceipt(newReceipt(message), valueRetention)
			session.Tick(valueRetention)
			session.Tick(valueRetention)
			require.Len(t, released, 1)
			require.Empty(t, released[0].Then[0].Value)
			session.ResendAll()
			require.Nil(t, session.TakeMessage(valueRetention))

			if isSaved {
				cluster.saveMessage(message)
				cluster.requireResult(session, Saved, nil)
				continue
			}
			cursor := cluster.getCursor()
			cluster.startEpoch(true)
			if id != "" {
				require.Empty(t, cluster.readResults(session))
				cluster.saveMessage(session.TakeMessage(valueRetention))
			}
			cluster.requireResult(session, Refused, ErrWriterChanged)
			require.Equal(t, cursor, cluster.getCursor())
		}
	}
}
