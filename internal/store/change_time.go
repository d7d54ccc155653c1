package store

import "sort"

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
