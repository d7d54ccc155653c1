package subscription

import (
	"crypto/rand"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/dev/faultfs"
	"github.com/dosmark/tidemark/internal/model/batch/batchtest"
	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/store"
)

func TestEditCostsALaggingSubscriberNoMoreThanACurrentOne(t *testing.T) {
	const backlogSize, fillerSize = 64 << 20, 1 << 20
	source, err := store.Open(store.Options{FS: faultfs.NewMemory(1), Directory: "store", Clock: new(clock.Manual)})
	require.NoError(t, err)
	journal, server, filler := batchtest.NewJournal(), Server{Reader: source.Reader}, make([]byte, fillerSize)
	_, _ = rand.Read(filler) // It never fails.
	require.NoError(t, source.Apply(journal.BuildBatch(batchtest.Write{Key: documentKey, Value: filler[:documentSize]})))
	applyEdit := func(others ...batchtest.Write) {
		base := journal.Records[documentKey]
		edit := batchtest.Write{Key: documentKey, Value: append(slices.Clone(base.Value), "edit"...), Base: base}
		require.NoError(t, source.Apply(journal.BuildBatch(append(others, edit)...)))
	}
	applyEdit()
	editIndex := source.GetHead().Index
	getSentSize := func() int {
		group, err := server.ReadGroup(editIndex, true)
		require.NoError(t, err)
		return len(group.Batches[0])
	}
	currentSize := getSentSize()
	for range backlogSize / fillerSize {
		applyEdit(batchtest.Write{Key: "filler", Value: filler})
	}
	require.Equal(t, currentSize, getSentSize())
}
