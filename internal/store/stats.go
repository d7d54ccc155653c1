package store

// Counters count events since Open.
type Counters struct {
	CheckpointCount   int64
	CompactedBytes    int64 // values that compaction copied
	CorruptValueCount int64
}

// Stats describes the store's use of the disk.
type Stats struct {
	Counters
	// WrittenBytes is all that was written to disk since Open.
	WrittenBytes int64
	// DiskBytes is the size of the checkpoint and of all segments, flushed or not.
	DiskBytes    int64
	SegmentCount int
	// HistoryBytes is the size of the retained batches. AppliedBytes grows by the size of each batch, and has any origin.
	HistoryBytes, AppliedBytes int64
	// LiveBytes, UnhashedValueCount and DictionaryCount are as in Head.
	LiveBytes, UnhashedValueCount int64
	DictionaryCount               int
	// RetainedRequestCount is the number of request IDs without a cursor, of at most RetainedRequestCapacity.
	RetainedRequestCount, RetainedRequestCapacity int
}

// GetStats returns the current statistics, in time proportional to SegmentCount.
func (s *state) GetStats() Stats {
	defer s.mutex.RLock().Unlock()
	stats := Stats{
		Counters:        s.counters,
		WrittenBytes:    s.directory.GetWrittenBytes(),
		DiskBytes:       s.checkpointSize,
		SegmentCount:    len(s.segments),
		HistoryBytes:    s.journal.getNewest().totalBytes - s.journal.getBase().totalBytes,
		AppliedBytes:    s.journal.getNewest().totalBytes,
		LiveBytes:       s.GetHead().LiveBytes,
		DictionaryCount: len(s.GetHead().Dictionaries),

		UnhashedValueCount:      s.GetHead().UnhashedValueCount,
		RetainedRequestCount:    s.retainedRequests.GetUsage(nil).TotalCount,
		RetainedRequestCapacity: s.options.getRetainedRequestCapacity(),
	}
	for _, held := range s.segments {
		stats.DiskBytes += held.GetSize()
	}
	return stats
}

func (s *state) updateCounters(update func(*Counters)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	update(&s.counters)
}
