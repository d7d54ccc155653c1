package sequencer

import (
	"errors"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/batch/batchtest"
	"github.com/dosmark/tidemark/internal/model/identity"
	"github.com/dosmark/tidemark/internal/store/requests"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

// savePut orders and saves a put, and leaves nothing in the overlays.
func (w *testWriter) savePut(author string, id byte, retryAfterCursor uint64) batch.Entry {
	w.lastSequence++
	request := &peerpb.ForwardRequest{Epoch: 1, Writes: []*peerpb.ForwardedWrite{
		{Sequence: w.lastSequence, Kind: newTransactionKind(put), RequestId: (&batch.RequestID{id})[:], RetryAfterCursor: retryAfterCursor},
	}}
	request.SetClients([]identity.Client{{Name: author}})
	entry := w.deliverRequest(request)[0]
	for range 3 {
		w.emitBatch(w.Seal(nil))
		w.saveBatches(len(w.unsaved))
	}
	return entry
}

// newSuccessor returns a writer whose store is a snapshot of w's.
func (w *testWriter) newSuccessor(t *testing.T, withRequests bool) *testWriter {
	successor := newTestWriter(t)
	export, err := w.store.ExportSnapshot(withRequests)
	require.NoError(t, err)
	defer export.Close()
	install := successor.store.BeginInstall()
	for data, err := export.ReadChunk(); !errors.Is(err, io.EOF); data, err = export.ReadChunk() {
		require.NoError(t, errors.Join(err, install.AddChunk(data)))
	}
	require.NoError(t, install.Commit())
	successor.Sequencer = New(successor.store.Reader, batchtest.ClusterID, 1, successor.store.GetHead().Position)
	return successor
}

func TestIDWithoutCursorIsKeptForADayWhateverOthersWrite(t *testing.T) {
	writer := newUpgradedWriter(t)
	first := writer.savePut("a", 1, 0)
	for id := range byte(10 * requestWindow) {
		require.Equal(t, batch.OutcomeApplied, writer.savePut("b", 2+id, writer.store.GetHead().Cursor).Outcome)
	}
	writer.AdvanceTime(requests.RetentionDuration, time.Unix(1, 0))
	writer.savePut("b", 200, writer.store.GetHead().Cursor)
	for _, w := range []*testWriter{writer, writer.newSuccessor(t, true)} {
		retry := w.savePut("a", 1, 0)
		require.False(t, retry.HasMutations())
		require.Equal(t, first.RequestResult, retry.RequestResult)
	}
	require.Equal(t, batch.OutcomeExpired, writer.newSuccessor(t, false).savePut("a", 1, 0).Outcome)
}

func TestOneAuthorCannotFillTheTableOfRetainedIDs(t *testing.T) {
	writer := newUpgradedWriter(t)
	_, capacity := writer.store.GetRetainedRequestUsage(nil)
	for id := range byte(capacity / 2) {
		require.Equal(t, batch.OutcomeApplied, writer.savePut("a", 1+id, 0).Outcome)
	}
	require.Equal(t, batch.OutcomeTooManyIDs, writer.savePut("a", 200, 0).Outcome)
	require.Equal(t, batch.OutcomeApplied, writer.savePut("a", 1, 0).Outcome, "a retry")
	require.Equal(t, batch.OutcomeApplied, writer.savePut("b", 201, 0).Outcome)

	writer.AdvanceTime(requests.RetentionDuration+time.Second, time.Unix(1, 0))
	require.Equal(t, batch.OutcomeApplied, writer.savePut("a", 202, writer.store.GetHead().Cursor).Outcome)
	require.Equal(t, batch.OutcomeApplied, writer.savePut("a", 200, 0).Outcome)
}

func TestRetryCursorBeyondTheJournalIsRefused(t *testing.T) {
	require.Equal(t, batch.OutcomeFutureCursor, newUpgradedWriter(t).savePut("a", 1, 1000).Outcome)
}
