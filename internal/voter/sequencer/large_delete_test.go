package sequencer

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/testing/knownbug"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

// Every later write waits for a call of Store.Apply, so its work needs the bound that paces consecutive deletes.
func TestLargeDeleteIsAppliedInBoundedSteps(t *testing.T) {
	writer := newTestWriter(t)
	writer.saveKeys("%06d", 2*maxPendingDeleteKeyCount)
	require.Equal(t, batch.OutcomeApplied, writer.orderWrite(&peerpb.ForwardedWrite{Kind: newTransactionKind(deleteAll)}).Outcome)
	var err error
	for len(writer.unsaved) > 0 {
		previousCount := writer.store.GetHead().KeyCount
		writer.saveBatches(1)
		if deletedCount := previousCount - writer.store.GetHead().KeyCount; deletedCount > maxPendingDeleteKeyCount {
			err = fmt.Errorf("%d keys are deleted in one call of Apply, expected at most %d", deletedCount, maxPendingDeleteKeyCount)
		}
	}
	require.Zero(t, writer.store.GetHead().KeyCount)
	knownbug.ExpectFailure(t, "K37", err, "deleted in one call of Apply")
}
