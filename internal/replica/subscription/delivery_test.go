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

// buildEdits saves a new document of size bytes, and returns count edits of it. Each has the previous batch's value as its base.
func (f *fixture) buildEdits(size, count int) (batches []batch.Batch) {
	value := make([]byte, size)
	_, _ = rand.Read(value) // It never fails.
	for range 1 + count {
		batches = append(batches, f.journal.BuildBatch(batchtest.Write{Key: documentKey, Value: value, Base: f.journal.Records[documentKey]}))
		value = append(slices.Clone(value), "edit"...)
	}
	require.NoError(f.t, f.parent.Apply(batches[0]))
	synctest.Wait()
	return batches[1:]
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
		batches, result := f.buildEdits(size, editCount), make(chan error)
		resume, d, delivered := f.pauseApplies(), f.feed.startDelivery(t.Context(), true), make(chan error, editCount)
		go func() {
			for _, b := range batches {
				delivered <- d.deliverBatch(b.GetIndex(), b.Pack(), nil)
			}
			result <- d.pipeline.Close()
		}()
		synctest.Wait()
		require.Len(t, delivered, 32)
		require.EqualValues(t, 2, f.feed.Store.GetHead().Index)
		require.True(t, f.feed.IsBusy())
		resume()
		require.NoError(t, <-result)
		require.False(t, f.feed.IsBusy())
		f.requireDocument()
	})
}

func TestDuplicateReplacesABatchThatFailsInAnotherPipeline(t *testing.T) {
	const corruptOffset = 3
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		batches := f.buildEdits(documentSize, 10)
		resume, d := f.pauseApplies(), f.feed.startDelivery(t.Context(), true)
		for i, b := range batches {
			data := slices.Clone(b.Pack())
			if i == corruptOffset {
				data[len(data)-1]++
			}
			require.NoError(t, d.deliverBatch(b.GetIndex(), data, nil))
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
