package store

import (
	"errors"
	"sort"
	"time"
)

// GetMaxChangeTime returns an upper bound of the times of all changes through cursor, trimmed
// ones included, in Unix nanoseconds. It returns 0 if the journal has recorded none.
func (r *journalReader) GetMaxChangeTime(cursor uint64) int64 {
	defer r.mutex.RLock().Unlock()
	head := r.GetHead()
	offset := sort.Search(int(head.Index-head.TrimIndex), func(i int) bool {
		record := r.journal.getRecord(head.TrimIndex + uint64(i))
		return record.position.Cursor >= cursor && record.cluster.MaxChangeTime != 0
	})
	return r.journal.getRecord(head.TrimIndex + uint64(offset)).cluster.MaxChangeTime
}

// HasOlderChange reports whether the change after cursor is trimmed, or was applied more than maxAge ago.
func (r *journalReader) HasOlderChange(cursor uint64, maxAge time.Duration) bool {
	batchIndex, err := r.FindIndex(cursor)
	if err != nil {
		return errors.Is(err, ErrTrimmed)
	}
	now := r.options.Clock.GetElapsed()
	defer r.mutex.RLock().Unlock()
	head := r.GetHead()
	return batchIndex < head.TrimIndex || batchIndex < head.Index && now-r.journal.getRecord(batchIndex+1).appliedAt > maxAge
}
