package store

import (
	"slices"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/platform/syncutil"
	"github.com/dosmark/tidemark/internal/store/segment"
)

// minParallelHashSize is the size from which hashing a batch takes much longer than waking a goroutine.
const minParallelHashSize = 128 << 10

// NewUnpackTask returns the task that decodes those deltas of unpacker whose bases the store has applied, and hashes the batch.
// The caller adds a Commit, which calls unpacker.Finish for the others.
func (r *keyReader) NewUnpackTask(unpacker *batch.Unpacker) syncutil.Task {
	task := syncutil.Task{Size: unpacker.GetDecodedSize(), Prepare: func() { unpacker.DecodeThrough(r.GetHead().Cursor, r.ReadBase) }}
	if unpacker.HasDeltas() {
		task.Load = func() { r.PrefetchBases(unpacker.ListBases()) }
	} else if unpacker.HasValueHashes() && task.Size >= minParallelHashSize {
		task.Load = func() {} // The pipeline gives a task with a Load a goroutine of its own.
	}
	return task
}

// PrefetchBases is Prefetch for ReadBase. The device then reads all bases that are not in the page cache at once.
func (r *keyReader) PrefetchBases(bases []batch.BaseID) {
	for group := range slices.Chunk(bases, PrefetchLength) {
		ranges := make([]segment.Range, 0, PrefetchLength)
		readLock := r.mutex.RLock()
		r.index.PrefetchKeys(len(group), func(i int) []byte { return group[i].Key })
		for _, base := range group {
			if source := r.newSource(r.index.Get(base.Key, base.Version)); source.Version == base.Version {
				ranges = append(ranges, source.getRange())
			}
		}
		readLock.Unlock()
		segment.PrefetchRanges(ranges)
	}
}

func (s *valueSource) getRange() segment.Range {
	return segment.Range{Segment: s.segment, Offset: s.Location.Offset, Size: s.GetStoredSize()}
}
