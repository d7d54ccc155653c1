package consensus

import (
	"cmp"
	"slices"

	"github.com/dosmark/tidemark/internal/model/batch"
)

// maxReferenceCount bounds a referenceQueue. It covers 1 s of batches at the highest rate.
const maxReferenceCount = 1024

// batchReference names a batch, and by the hash chain every batch before it.
type batchReference struct {
	index uint64
	hash  batch.Hash
}

// referenceQueue keeps references, by ascending index, until the log is long enough to compare them.
// Reports overtake batches, so the latest reference alone can stay ahead of the log for good.
type referenceQueue []batchReference

// addReference drops the highest reference if the queue is full.
func (q *referenceQueue) addReference(index uint64, hash batch.Hash) {
	offset, found := slices.BinarySearchFunc(*q, index, func(r batchReference, index uint64) int { return cmp.Compare(r.index, index) })
	if found {
		(*q)[offset].hash = hash
		return
	}
	*q = slices.Insert(*q, offset, batchReference{index, hash})
	*q = (*q)[:min(len(*q), maxReferenceCount)]
}

// findContainedIndex returns the index of the last reference that log has reached, or 0 if log has another batch there.
// It drops the references before that one.
func (q *referenceQueue) findContainedIndex(log *memoryLog) uint64 {
	for len(*q) > 1 && (*q)[1].index <= log.getLastIndex() {
		*q = (*q)[1:]
	}
	if len(*q) == 0 {
		return 0
	}
	position, found := log.getPosition((*q)[0].index)
	if !found || position.Hash != (*q)[0].hash {
		return 0
	}
	return position.Index
}
