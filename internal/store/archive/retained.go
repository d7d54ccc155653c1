package archive

import (
	"errors"

	"github.com/dosmark/tidemark/internal/store"
)

// batchReadCost is the least that the read of one batch counts toward maxPageReadSize.
const batchReadCost = 32 << 10

// readRetainedBatch advances the page within the store's batch that has cursor. So the history
// includes what the store retains, even if the disk leaves no space for a file of it.
func (r *pageReader) readRetainedBatch(cursor uint64) error {
	published, head := r.contents, r.saved.GetHead()
	afterCursor := max(head.TrimCursor, head.GetPurgeCursor(), r.expiredCursor)
	if r.current.archive.options.MaxBytes < 0 || cursor <= afterCursor || cursor > min(r.cursor, head.Cursor) {
		return r.newAbsenceError(cursor)
	}
	indexed, err := r.indexBatch(cursor, afterCursor)
	if err == nil {
		r.contents = indexed
		err = r.readFile(indexed.unfinished)
		r.contents = published
	}
	if errors.Is(err, store.ErrTrimmed) {
		return r.newAbsenceError(cursor)
	}
	return err
}

// indexBatch returns contents whose unfinished file is the batch that has cursor, with only the entries of the query's keys after afterCursor.
func (r *pageReader) indexBatch(cursor, afterCursor uint64) (*contents, error) {
	index, err := r.saved.FindIndex(cursor - 1)
	if err != nil {
		return nil, err
	}
	batches, err := r.saved.ReadBatches(index, 1)
	if err != nil {
		return nil, err
	}
	b := batches[0]
	r.current.readSize += max(b.GetSize(), batchReadCost)
	changes, e := b.GetChangeSet().Changes, entry{unixNanoseconds: EncodeTime(b.GetTime())}
	file := &summary{Span: Span{cursor - 1, b.GetPosition().Cursor}, minTime: e.unixNanoseconds, maxTime: e.unixNanoseconds}
	indexed := &contents{state: r.state, unfinished: file}
	for i := range changes {
		change := &changes[i]
		if e.Index++; change.Cursor != e.Cursor {
			e.Position = Position{Cursor: change.Cursor}
		}
		if change.Cursor <= afterCursor {
			continue
		}
		file.AfterCursor = min(file.AfterCursor, change.Cursor-1)
		if !r.query.Keys.ContainsKey(change.Key) {
			continue
		}
		replaced, err := r.saved.GetMetadata(change.Key, change.Cursor-1)
		if err != nil {
			return nil, err
		}
		matched := e
		matched.setChange(change, replaced.Version)
		indexed.unfinishedEntries = appendEntry(indexed.unfinishedEntries, &matched)
	}
	return indexed, nil
}
