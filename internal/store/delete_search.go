package store

import "sort"

// VisitDeletes calls visit for each delete after afterCursor through lastCursor, which the store must have reached. It reads only the batches
// that have deletes. isComplete is false if one is unavailable, if they have over maxChangeCount changes, or if visit has returned false.
func (r *Reader) VisitDeletes(afterCursor, lastCursor uint64, maxChangeCount int64, visit func(key []byte, cursor uint64) bool) (readCount int64, isComplete bool) {
	batchIndex, err := r.FindIndex(afterCursor)
	for err == nil {
		var changeCount int64
		if batchIndex, changeCount, err = r.findDeleteBatch(batchIndex, lastCursor); changeCount == 0 {
			break
		}
		if readCount+changeCount > maxChangeCount {
			return readCount, false
		}
		batches, err := r.ReadBatches(batchIndex-1, 0)
		if err != nil || len(batches) == 0 {
			return readCount, false
		}
		readCount += changeCount
		for _, change := range batches[0].GetChangeSet().Changes {
			if !change.Exists() && change.Cursor > afterCursor && change.Cursor <= lastCursor && !visit(change.Key, change.Cursor) {
				return readCount, false
			}
		}
	}
	return readCount, err == nil
}

// findDeleteBatch returns the first batch after afterIndex that has a delete and begins before lastCursor. changeCount is 0 without one.
func (r *Reader) findDeleteBatch(afterIndex, lastCursor uint64) (batchIndex uint64, changeCount int64, _ error) {
	defer r.mutex.RLock().Unlock()
	head := r.GetHead()
	if afterIndex < head.TrimIndex || afterIndex > head.Index {
		return 0, 0, head.newTrimmedError()
	}
	earlierCount := r.journal.getRecord(afterIndex).totalDeletes
	previousIndex := afterIndex + uint64(sort.Search(int(head.Index-afterIndex), func(i int) bool {
		return r.journal.getRecord(afterIndex+1+uint64(i)).totalDeletes > earlierCount
	}))
	previous := r.journal.getRecord(previousIndex)
	if previousIndex == head.Index || previous.position.Cursor >= lastCursor {
		return 0, 0, nil
	}
	return previousIndex + 1, r.journal.getRecord(previousIndex+1).totalChanges - previous.totalChanges, nil
}
