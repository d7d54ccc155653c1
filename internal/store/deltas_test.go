package store_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/dev/faultfs"
	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/batch/batchtest"
	"github.com/dosmark/tidemark/internal/model/compression"
	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/store"
)

func TestTextThatADeltaRemovesLeavesEveryFileAfterAPurge(t *testing.T) {
	disk, manual, journal := faultfs.NewMemory(1), new(clock.Manual), batchtest.NewJournal()
	options := store.Options{FS: disk, Directory: "store", Clock: manual}
	useDefaultLimits(&options)
	replica, err := store.Open(options)
	require.NoError(t, err)
	applyBatch := func(sealed batch.Batch) {
		received, err := batch.Unpack(sealed.Pack(), replica.ReadBase)
		require.NoError(t, err)
		require.NoError(t, replica.Apply(received))
		_, err = replica.Sync()
		require.NoError(t, err)
	}
	kept := newModel(1).drawBytes(8 << 10)
	applyBatch(journal.BuildBatch(batchtest.Write{Key: "key", Value: slices.Concat(kept[:100], []byte(secret), kept[100:])}))
	base := journal.Records["key"]
	applyBatch(journal.BuildBatch(batchtest.Write{Key: "key", Value: kept, Base: base}))
	editIndex := replica.GetHead().Index
	require.NotNil(t, replica.GetPackedDeltas(editIndex))
	require.NotEmpty(t, disk.FindText(secret))

	journal.AppendTransaction(batch.Entry{}, batchtest.Write{Key: "last", Value: []byte("value")}) // A compaction keeps the change at its cursor.
	journal.AppendTransaction(batch.Entry{CompactCursor: journal.GetCursor()})
	for range 10 {
		applyBatch(journal.Seal(nil))
		manual.Advance(20 * time.Second)
		for hasMore := true; hasMore; {
			hasMore, err = replica.Maintain()
			require.NoError(t, err)
		}
	}
	require.Empty(t, disk.FindText(secret))
	require.Nil(t, replica.GetPackedDeltas(editIndex))
	var current compression.Base
	require.Error(t, replica.ReadBase(&current, base.Key, base.Version))
	err = replica.ReadBase(&current, base.Key, journal.Records["key"].Version)
	require.NoError(t, err, "a version from before the trim point stays a base while it is current")
	require.Equal(t, kept, current.Data)
}
