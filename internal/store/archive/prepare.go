package archive

import (
	"sync"
	"sync/atomic"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/compression"
	"github.com/dosmark/tidemark/internal/platform/syncutil"
)

// preparedSizeFactor, times the size of a batch, bounds the values of its preparedBatch.
const preparedSizeFactor = 2

// preparedBatch is the part of the work on a batch of edits that needs no earlier batch in the file. It is most of the CPU time.
type preparedBatch struct {
	batch.Batch
	// changes keeps the batch's decoded changes from the garbage collector.
	changes *batch.ChangeSet
	deltas  map[revisionKey]batch.Delta
	// values has the verified and normalized forms that the file is likely to need. The builder makes any other itself.
	values map[revisionKey]compression.StoredValue
}

// visitPrepared calls visit for each of batches, in order, until it returns false or an error.
// Up to workerCount-1 goroutines prepare the following batches meanwhile.
func (f *fileBuilder) visitPrepared(batches []batch.Batch, workerCount int, visit func(*preparedBatch) (more bool, err error)) (err error) {
	getters := make([]func() (*preparedBatch, error), len(batches))
	for i, b := range batches {
		getters[i] = sync.OnceValues(func() (*preparedBatch, error) { return f.prepareBatch(b) })
	}
	var isDone atomic.Bool
	syncutil.RunTasks(workerCount, len(batches), func(_, taskIndex int) {
		if taskIndex > 0 {
			if !isDone.Load() {
				_, _ = getters[taskIndex]() // The first task receives the results.
			}
			return
		}
		defer isDone.Store(true)
		for i, more := 0, true; i < len(batches) && more && err == nil; i++ {
			var prepared *preparedBatch
			if prepared, err = getters[i](); err == nil {
				more, err = visit(prepared)
			}
		}
	})
	return err
}

// prepareBatch reads only the fields of f that never change.
func (f *fileBuilder) prepareBatch(b batch.Batch) (*preparedBatch, error) {
	prepared := &preparedBatch{Batch: b, changes: b.GetChangeSet()}
	packed := f.saved.GetPackedDeltas(b.GetIndex())
	if packed == nil {
		return prepared, nil
	}
	prepared.deltas, prepared.values = make(map[revisionKey]batch.Delta, len(prepared.changes.Changes)), map[revisionKey]compression.StoredValue{}
	err := batch.VisitDeltas(packed, func(mutation *batch.Mutation, encoded batch.Delta) {
		prepared.deltas[revisionKey{string(mutation.Key), mutation.Version}] = encoded
	})
	remainingSize := preparedSizeFactor * b.GetSize()
	for i := 0; i < len(prepared.changes.Changes) && remainingSize > 0; i++ {
		change := &prepared.changes.Changes[i]
		if encoded, hasDelta := prepared.deltas[revisionKey{string(change.Key), change.Cursor}]; hasDelta && encoded.BaseVersion <= f.AfterCursor {
			remainingSize -= f.prepareEdit(prepared, change, encoded.BaseVersion)
		}
	}
	return prepared, err
}

// prepareEdit adds the values for an edit whose base precedes the file, and returns their size. It leaves errors to the builder.
func (f *fileBuilder) prepareEdit(prepared *preparedBatch, change *batch.SavedChange, baseVersion uint64) (size int) {
	replaced, err := f.saved.GetMetadata(change.Key, change.Cursor-1)
	if err == nil && replaced.Exists() && replaced.Version <= f.referenceCursor {
		if value, err := f.saved.GetStoredValue(change.Key, change.Cursor-1, nil); err == nil {
			prepared.values[revisionKey{string(change.Key), replaced.Version}], size = value, len(value.Data)
		}
		if replaced.Version == baseVersion {
			return size // The edit becomes a delta from that copy.
		}
	}
	if change.Value.IsPatched() {
		if data, err := f.normalizeValue(change.Value); err == nil {
			prepared.values[revisionKey{string(change.Key), change.Cursor}] = compression.StoredValue{Data: data, Size: change.Value.Size}
			size += len(data)
		}
	}
	return size
}
