package archive

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/batch/batchtest"
	"github.com/dosmark/tidemark/internal/model/compression"
)

// Half of the bases are in an earlier file, and half are copied into the new one.
func TestBatchesThatArePreparedInParallelGiveTheSameFile(t *testing.T) {
	const keyCount = 40
	var footers [][]byte
	for _, workerCount := range []int{1, 4} {
		f, document := newFixture(t, 1, Options{}), strings.Repeat("compressible ", 500)
		var referenceCursor uint64
		for i := range keyCount {
			if cursor := f.put(fmt.Sprint(i), document); i < keyCount/2 {
				referenceCursor = cursor
			}
		}
		require.NoError(t, f.archive.flushFile())
		var batches []batch.Batch
		for i := range 3 * keyCount {
			key := fmt.Sprint(i % keyCount)
			previous := f.journal.Records[key]
			f.appendTransaction("publisher", batchtest.Write{Key: key, Value: fmt.Append([]byte(document), i), Base: previous})
			patched, err := batch.Unpack(f.journal.Seal(nil).Pack(), func(base *compression.Base, _ []byte, _ uint64) error {
				*base = compression.Base{StoredValue: compression.StoredValue{Data: compression.CompressValue(previous.Value), Size: len(previous.Value)}}
				return nil
			})
			require.NoError(t, err)
			require.NoError(t, f.store.Apply(patched))
			batches = append(batches, patched)
		}
		require.NoError(t, f.archive.beginFile(f.store.GetHead()))
		builder := f.archive.builder
		builder.referenceCursor = referenceCursor
		var preparedCounts []int
		require.NoError(t, builder.visitPrepared(batches, workerCount, func(b *preparedBatch) (bool, error) {
			preparedCounts = append(preparedCounts, len(b.values))
			return true, builder.appendBatch(b, b.GetPosition().Cursor)
		}))
		require.Equal(t, slices.Concat(slices.Repeat([]int{1}, keyCount), make([]int, 2*keyCount)), preparedCounts, "each first edit needs one whole value")
		f.archive.cursor = builder.LastCursor
		require.NoError(t, f.archive.flushFile())
		f.requireAllChanges()
		require.Zero(t, f.archive.VerifyFiles(t.Context()))
		footers = append(footers, f.archive.files[1].footer)
	}
	require.Equal(t, footers[0], footers[1])
}
