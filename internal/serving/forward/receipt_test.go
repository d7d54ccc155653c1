package forward

import (
	"bytes"
	"crypto/rand"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/txn"
	"github.com/dosmark/tidemark/internal/testing/knownbug"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
	"github.com/dosmark/tidemark/internal/voter/sequencer"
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

// editDocument saves an edit of one byte through another session, and returns its batch.
func (c *testCluster) editDocument(sessionID uint64, document []byte) batch.Batch {
	_, message := c.startSession(sessionID, c.newEditRequest(document))
	request, err := sequencer.DecodeRequest(message, c.store.ReadBase)
	require.NoError(c.t, err)
	require.NoError(c.t, c.writer.Add(request, c.saveBatch))
	sealed := c.writer.Seal(nil)
	c.saveBatch(sealed)
	return sealed
}

func (c *testCluster) newEditRequest(document []byte) Request {
	document[0]++
	request := Request{Transaction: txn.New(txn.NewPut([]byte("document"), bytes.Clone(document))), Rights: fullRights{}}
	request.EncodeValues(c.store.Reader)
	return request
}

// K1080. The edits have 15 MB as whole values, and less than 100 KB on the link.
func TestReceiptWindowCountsEditsAtTheirSizeOnTheLink(t *testing.T) {
	const editCount, maxEditSize = 300, 300
	cluster, document := newTestCluster(t), make([]byte, 50_000)
	_, _ = rand.Read(document) // It never fails.
	cluster.editDocument(2, document)
	session, _ := cluster.startSession(1, Request{Transaction: put})
	for index := range uint64(editCount) {
		session.ObserveBatch(cluster.editDocument(3+index, document), 0)
	}
	require.Less(t, session.receiptWindow.GetSize(), minReceiptWindowSize+editCount*maxEditSize)

	for index := range editCount {
		request := cluster.newEditRequest(document)
		if index%2 == 0 {
			request.encoded, request.isEncodingDeferred = encodedTransaction{}, true
		}
		session.Submit(request, nil, 0)
		message := session.TakeMessage(0)
		require.NotNil(t, message, "edit %d", index)
		encodeDeferredWrites(message, session.takeDeferredWrites(message), cluster.store.Reader)
		session.ObserveReceipt(newReceipt(message), 1)
	}
	require.False(t, session.isReceiptWindowFull, "the node's own edits count at that size too")
	session.CancelAll(ErrUnavailable)
	require.Zero(t, session.receiptSize)
}

// K1265. Before and after the result of one edit, the session sends 5 MB of whole values as deltas.
func TestReceiptWindowCountsEditsWholeIfTheFeedHasThemWhole(t *testing.T) {
	for _, dropsEncodings := range []bool{false, true} {
		cluster, document := newTestCluster(t), make([]byte, 50_000)
		_, _ = rand.Read(document) // It never fails.
		cluster.editDocument(2, document)
		session, message := cluster.startSession(1, cluster.newEditRequest(document))
		request, err := sequencer.DecodeRequest(message, cluster.store.ReadBase)
		require.NoError(t, err)
		if dropsEncodings {
			request.DropEncodings()
		}
		require.NoError(t, cluster.writer.Add(request, cluster.saveBatch))
		sealed := cluster.writer.Seal(nil)
		cluster.saveBatch(sealed)
		sendEdits := func() {
			for range 100 {
				session.Submit(cluster.newEditRequest(document), nil, 0)
				if message := session.TakeMessage(0); message != nil {
					session.ObserveReceipt(newReceipt(message), 1)
				}
			}
		}
		if sendEdits(); dropsEncodings {
			if !session.isReceiptWindowFull {
				err = errors.New("the receipt window has space after 5 MB of edits without a result")
			}
			knownbug.ExpectFailure(t, "K1265", err, "the receipt window has space")
		}
		session.ObserveBatch(sealed, 0)
		sendEdits()
		require.Equal(t, dropsEncodings, session.isReceiptWindowFull)
	}
}

// K1400: the writer defers the revocation of a large lease, and drops it if its queue of scans is full.
func TestLeaseRevocationIsResentDespiteAReceipt(t *testing.T) {
	cluster := newTestCluster(t)
	session, message := cluster.startSession(1, Request{Lease: &peerpb.LeaseRequest{Action: peerpb.LeaseAction_LEASE_ACTION_REVOKE, Id: 1}})
	session.ObserveReceipt(newReceipt(message), 1)
	session.Tick(ResultTimeout / 2)
	require.Len(t, session.TakeMessage(ResultTimeout/2).GetWrites(), 1)
}
