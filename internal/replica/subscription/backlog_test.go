package subscription

import (
	"crypto/rand"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/dev/faultfs"
	"github.com/dosmark/tidemark/internal/model/batch/batchtest"
	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/platform/vfs"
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

type openHookFS struct {
	vfs.FS
	beforeNextOpen func()
}

func (f *openHookFS) OpenFile(path string, mode vfs.Mode) (vfs.File, error) {
	if hook := f.beforeNextOpen; hook != nil {
		f.beforeNextOpen = nil
		hook()
	}
	return f.FS.OpenFile(path, mode)
}

func TestBatchThatIsTrimmedDuringItsReadComesFromTheDeltaLog(t *testing.T) {
	disk, manualClock, journal := &openHookFS{FS: faultfs.NewMemory(1)}, new(clock.Manual), batchtest.NewJournal()
	source, err := store.Open(store.Options{FS: disk, Directory: "store", Clock: manualClock, SegmentSize: 16 << 10, Retention: store.Retention{MaxChanges: 4}})
	require.NoError(t, err)
	require.NoError(t, source.Apply(journal.BuildBatch(newDocument(documentKey))))
	const heartbeatIndex = 3
	for range 10 {
		require.NoError(t, source.Apply(journal.BuildBatch(newEdit(journal.Records[documentKey]))))
		require.NoError(t, source.Apply(journal.Seal(nil)))
	}
	_, err = source.Sync()
	require.NoError(t, err)
	disk.beforeNextOpen = func() {
		manualClock.Advance(10 * time.Second)
		_, err := source.Maintain()
		require.NoError(t, err)
	}
	group, err := (&Server{Reader: source.Reader}).ReadGroup(heartbeatIndex, true)
	require.Greater(t, source.GetHead().TrimIndex, uint64(heartbeatIndex))
	require.NoError(t, err)
	require.NotEmpty(t, group.Batches)
}
