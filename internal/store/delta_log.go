package store

import (
	"time"

	"github.com/dosmark/tidemark/internal/store/deltalog"
)

const (
	// maxTrimmedDeltaAge bounds how long the delta log keeps text that the store has trimmed.
	maxTrimmedDeltaAge = 3 * time.Minute
	// A replay of minReplaySize bytes is short on any link, and spares the watches a snapshot even if the data is smaller.
	minReplaySize = 2 << 20
)

// GetPackedDeltas returns the batch at batchIndex as this node received or sent it, if it had deltas and the node has not
// restarted since. It also returns the last CountPackedBatches trimmed batches, with deltas or not. Otherwise it returns nil.
func (r *journalReader) GetPackedDeltas(batchIndex uint64) []byte {
	head := r.GetHead()
	if batchIndex > head.Index {
		return nil
	}
	return r.deltaLog.ReadBatch(batchIndex, batchIndex > head.TrimIndex)
}

// CountPackedBatches returns the number of batches through head.TrimIndex that GetPackedDeltas still has.
// Edits are a tenth as large in that form, so a subscriber can be much further behind than the retention.
func (r *journalReader) CountPackedBatches(head *Head) uint64 {
	return r.deltaLog.CountBatchesThrough(head.TrimIndex)
}

func (s *state) resetDeltaLog() {
	if s.deltaLog == nil {
		s.deltaLog = deltalog.New(deltalog.Options{
			Directory: s.directory, Logger: s.options.Logger, FileSize: s.options.SegmentSize, GetSpareDiskSize: s.options.GetSpareDiskSize,
		})
	}
	s.deltaLog.RemoveAll()
}

// getMaxReplaySize returns the size of the delta log above which it drops trimmed batches. A snapshot
// and its values cost at most about head.LiveBytes, which is far less than the edits of a few busy keys.
func (s *state) getMaxReplaySize(head *Head) int64 {
	return min(s.options.Retention.MaxBytes, max(head.LiveBytes, minReplaySize))
}

// maintainDeltaLog keeps a trimmed batch only if the limits of size have trimmed it, and not a purge, a Compact request or its age.
func (t *trimmer) maintainDeltaLog(now time.Duration) {
	readLock := t.mutex.RLock()
	newest := t.journal.getNewest()
	trimIndex, purgeEnd, compactCursor, uptime := t.GetHead().TrimIndex, t.journal.getPurgeEnd(), newest.compactCursor, newest.cluster.Uptime
	readLock.Unlock()
	maxSize, maxAge := t.getMaxReplaySize(t.GetHead()), min(t.options.Retention.MaxAge, maxTrimmedDeltaAge)
	t.deltaLog.TrimEntries(trimIndex, maxSize, func(entry *deltalog.Entry) bool {
		return entry.PreviousCursor < purgeEnd || entry.Cursor < compactCursor || max(now-entry.AppliedAt, uptime-entry.Uptime) > maxAge
	})
	t.deltaLog.FlushExcess()
	t.deltaLog.RemoveFiles(now)
}
