package subscription

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/store"
)

func TestSavedBatchAtAnotherIndexProvesNoDivergence(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		f.journal.BuildBatch()
		d := f.feed.startDelivery(t.Context(), true)
		defer d.pipeline.Close()
		_ = d.deliverBatch(1, f.journal.BuildBatch().Pack(), nil) // Wait returns the error too.
		err := d.pipeline.Wait()
		require.ErrorContains(t, err, "batch 2 has arrived in place of batch 1")
		require.False(t, store.IsMismatch(err))
	})
}
