package store

import (
	"sync/atomic"

	"github.com/dosmark/tidemark/internal/store/segment"
)

// The history waits for the archive until this much of it is retained, whatever Options.Retention says (I10).
// Deletes do not count as changes here: one request can delete millions of keys, and the keys that existed bound their number.
const (
	maxUnarchivedBytes   = 4 << 30
	maxUnarchivedChanges = 2 << 20
)

// archivePin keeps the batches whose changes a voter's archive has not made durable yet.
type archivePin struct {
	// cursor is 0 while nothing is pinned.
	cursor atomic.Uint64
	// blockedCursor is the value of cursor at which the pin last delayed trimming.
	blockedCursor atomic.Uint64
	// archiveSize is the argument of SetArchiveSize.
	archiveSize atomic.Int64
	// flushArchive is the argument of SetArchiveFlusher, or nil.
	flushArchive atomic.Pointer[func() error]
}

// SetArchiveFlusher sets the function that makes the archive's changes durable. The store calls it after damage has made it
// trim past the pin, and before that trim is durable. flushArchive must not wait for the store's maintenance.
func (s *Store) SetArchiveFlusher(flushArchive func() error) {
	s.archivePin.flushArchive.Store(&flushArchive)
}

// flushArchive only logs a failure, because recovery needs the damaged file until the trim is durable.
func (t *trimmer) flushArchive() {
	if flushArchive := t.archivePin.flushArchive.Load(); flushArchive != nil {
		if err := (*flushArchive)(); err != nil {
			t.options.Logger.Error("the archive may lack the changes of a damaged log file", "error", err)
		}
	}
}

// SetArchiveSize records the bytes that the archive removes when the store's growth takes its free space.
func (s *Store) SetArchiveSize(size int64) { s.archivePin.archiveSize.Store(size) }

// PinUnarchived retains the changes after cursor, in place of those of the previous call. 0 removes the pin.
func (s *Store) PinUnarchived(cursor uint64) { s.archivePin.cursor.Store(cursor) }

// IsWaitingForArchive reports whether only the pin of PinUnarchived keeps the oldest batch.
func (s *Store) IsWaitingForArchive() bool {
	cursor := s.archivePin.cursor.Load()
	return cursor != 0 && cursor == s.archivePin.blockedCursor.Load()
}

// OpenSiblingDirectory opens a directory of files whose writes take turns with the store's.
func (s *Store) OpenSiblingDirectory(path string) (*segment.Directory, []segment.Name, error) {
	return s.directory.OpenSibling(path)
}

// waitsForArchive reports whether the oldest batch, which is due, must stay.
func (t *trimmer) waitsForArchive() bool {
	base, newest := t.journal.getBase(), t.journal.getNewest()
	oldest, cursor := t.journal.getRecord(base.position.Index+1).position, t.archivePin.cursor.Load()
	if cursor == 0 || oldest.Cursor <= cursor || oldest.Index <= t.corruptIndex || computeBacklog(base, newest) > 1 {
		return false
	}
	t.archivePin.blockedCursor.Store(cursor)
	return true
}

// GetBacklog returns the size of the batches after cursor, as a fraction of the limit at which the store trims them despite the archive's pin.
func (r *journalReader) GetBacklog(cursor uint64) float64 {
	batchIndex, _ := r.FindIndex(min(cursor, r.GetHead().Cursor)) // It is 0 if cursor is trimmed.
	defer r.mutex.RLock().Unlock()
	return computeBacklog(r.journal.getRecord(max(batchIndex, r.GetHead().TrimIndex)), r.journal.getNewest())
}

func computeBacklog(start, end *batchRecord) float64 {
	changeCount := end.totalChanges - start.totalChanges - (end.totalDeletes - start.totalDeletes)
	return max(float64(end.totalBytes-start.totalBytes)/maxUnarchivedBytes, float64(changeCount)/maxUnarchivedChanges)
}
