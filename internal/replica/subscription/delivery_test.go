package subscription

import (
	"crypto/rand"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/batch/batchtest"
	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/model/stage"
	"github.com/dosmark/tidemark/internal/store"
)

// pauseApplies blocks the feed after its next apply, until the returned function is called.
func (f *fixture) pauseApplies() (resume func()) {
	resumed := make(chan struct{})
	f.feed.Stages = func(stage.Stage, time.Duration) { <-resumed }
	return func() { close(resumed) }
}

// buildEdits returns a new document of size bytes, and then count edits. Each has the previous batch's value as its base.
func (f *fixture) buildEdits(size, count int) (batches []batch.Batch) {
	value := make([]byte, size)
	_, _ = rand.Read(value) // It never fails.
	for range 1 + count {
		batches = append(batches, f.journal.BuildBatch(batchtest.Write{Key: documentKey, Value: value, Base: f.journal.Records[documentKey]}))
		value = append(slices.Clone(value), "edit"...)
	}
	return batches
}

func (f *fixture) requireDocument() {
	actual, err := f.feed.Store.Get([]byte(documentKey), store.HeadCursor, nil)
	require.NoError(f.t, err)
	require.Equal(f.t, f.journal.Records[documentKey], actual)
}

func TestDeliveryRunsAheadOfTheStoreByABoundedDecodedSize(t *testing.T) {
	const size, editCount = 1<<20 - 1<<10, 40
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		resume, d, deliveredCount := f.pauseApplies(), f.feed.startDelivery(t.Context(), true), make(chan int, 1+editCount)
		batches, result := f.buildEdits(size, editCount), make(chan error)
		go func() {
			for i, b := range batches {
				_ = d.deliverBatch(b.GetIndex(), b.Pack(), i > 0)
				deliveredCount <- 1
			}
			result <- d.pipeline.Close()
		}()
		synctest.Wait()
		require.Len(t, deliveredCount, 32)
		require.EqualValues(t, 1, f.feed.Store.GetHead().Index)
		require.True(t, f.feed.IsBusy())
		resume()
		require.NoError(t, <-result)
		require.False(t, f.feed.IsBusy())
		f.requireDocument()
	})
}

func TestDuplicateTakesThePlaceOfABatchThatFailsInAnotherPipeline(t *testing.T) {
	const corruptOffset = 3
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		resume, d, batches := f.pauseApplies(), f.feed.startDelivery(t.Context(), true), f.buildEdits(documentSize, 10)
		for i, b := range batches {
			data := slices.Clone(b.Pack())
			if i == corruptOffset {
				data[len(data)-1]++
			}
			require.NoError(t, d.deliverBatch(b.GetIndex(), data, false))
			require.NoError(t, f.parent.Apply(b))
		}
		synctest.Wait()
		resume()
		require.ErrorIs(t, d.pipeline.Close(), batch.ErrCorrupt)
		synctest.Wait()
		f.requireDocument()
		require.Empty(t, f.failures)
	})
}

func TestMissingBaseInTheMiddleOfThePipelineLosesNoBatch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		f.writeDocument(f.parent, kv.Record{})
		resume := f.pauseApplies()
		for i := range 10 {
			base := f.journal.Records[documentKey]
			if i == 5 {
				base.Version = 1 // That version has another value.
			}
			require.NoError(t, f.parent.Apply(f.journal.BuildBatch(batchtest.Write{Key: documentKey, Value: append(slices.Clone(base.Value), "edit"...), Base: base})))
		}
		synctest.Wait()
		resume()
		synctest.Wait()
		f.requireDocument()
		require.Empty(t, f.failures)
	})
}
