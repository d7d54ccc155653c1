package store

import (
	"slices"

	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/model/lease"
	"github.com/dosmark/tidemark/internal/store/index"
)

// firstScanStepLength keeps a scan that its visitor ends early cheap. Later steps double.
const firstScanStepLength = 16

const typicalKeySize = 64

// ScanOptions selects what Scan visits.
type ScanOptions struct {
	Cursor     uint64
	Descending bool
	WithValues bool
}

// scanPage is the records that one step of a scan copied out of the index.
type scanPage struct {
	keys    []byte // concatenated
	entries []scanEntry
}

type scanEntry struct {
	key    []byte
	source recordSource
}

// Scan calls visit for each record in keys, in key order, until it returns
// false. A record is valid only during the call. No lock is held meanwhile, so
// trimming can overtake a slow scan, which then fails with ErrTrimmed.
func (r *keyReader) Scan(keys kv.Range, options ScanOptions, visit func(kv.Record) bool) error {
	return r.ScanWithSizes(keys, options, func(record kv.Record, _ int) bool { return visit(record) })
}

// ScanWithSizes is Scan that also gives the size of each value, which needs no read of the value.
func (r *keyReader) ScanWithSizes(keys kv.Range, options ScanOptions, visit func(record kv.Record, valueSize int) bool) (err error) {
	if keys.IsSingleKey() {
		return r.scanSingleKey(keys.Key, options, visit)
	}
	var page scanPage
	var buffer []byte
	interval := newInterval(keys)
	for length, done := firstScanStepLength, false; !done; length = min(2*length, lockStepLength) {
		if done, err = r.readPage(&page, &interval, &options, length); err != nil {
			return err
		}
		for _, entry := range page.entries {
			record := kv.Record{Key: entry.key, Metadata: entry.source.getMetadata()}
			if options.WithValues {
				if buffer, err = r.values.appendValue(buffer[:0], entry.key, entry.source.valueSource, formDecoded); err != nil {
					return err
				}
				record.Value = buffer
			}
			if !visit(record, int(entry.source.ValueSize)) {
				return nil
			}
		}
	}
	return nil
}

// scanSingleKey uses the hash table, which is several times faster than the ordered search.
func (r *keyReader) scanSingleKey(key []byte, options ScanOptions, visit func(kv.Record, int) bool) error {
	source, err := r.findSource(key, options.Cursor)
	record := kv.Record{Key: key, Metadata: source.getMetadata()}
	if err == nil && source.IsLive() && options.WithValues {
		record.Value, err = r.values.appendValue(nil, key, source.valueSource, formDecoded)
	}
	if err == nil && source.IsLive() {
		visit(record, int(source.ValueSize))
	}
	return err
}

func (r *keyReader) readPage(page *scanPage, interval *index.Interval, options *ScanOptions, length int) (done bool, err error) {
	// An allocation can wait for the garbage collector, and under the mutex Apply would wait too.
	keySize := max(2*len(page.keys)/max(len(page.entries), 1), typicalKeySize)
	page.keys, page.entries = slices.Grow(page.keys[:0], length*keySize), slices.Grow(page.entries[:0], length)
	defer r.mutex.RLock().Unlock()
	if options.Cursor, err = r.GetHead().resolveCursor(options.Cursor); err != nil {
		return false, err
	}
	return r.index.Scan(interval, options.Cursor, options.Descending, length, func(key []byte, revision *index.Revision) {
		start := len(page.keys)
		page.keys = append(page.keys, key...)
		page.entries = append(page.entries, scanEntry{key: slices.Clip(page.keys[start:]), source: r.newRecordSource(key, revision)})
	}), nil
}

// ScanLeased calls visit for each key at the head whose lease is from firstID through lastID, in order
// of lease, until it returns false. The head may move meanwhile. Records have no value, and stay valid.
func (r *keyReader) ScanLeased(firstID, lastID int64, visit func(kv.Record) bool) {
	var page []kv.Record
	next := index.Attachment{LeaseID: firstID}
	for length, done := firstScanStepLength, false; !done; length = min(2*length, lockStepLength) {
		page = page[:0]
		readLock := r.mutex.RLock()
		done = r.index.ScanLeased(&next, lastID, length, func(key []byte, metadata kv.Metadata) {
			page = append(page, kv.Record{Key: slices.Clone(key), Metadata: metadata})
		})
		readLock.Unlock()
		for _, record := range page {
			if !visit(record) {
				return
			}
		}
	}
}

// GetLeaseGeneration returns a number that changes whenever a key is attached to leaseID, which must not be fixed.
func (r *keyReader) GetLeaseGeneration(leaseID int64) uint64 {
	defer r.mutex.RLock().Unlock()
	return r.index.GetLeaseGeneration(leaseID)
}

// HasKeyWithTTL reports whether any key at the head has a TTL deadline.
func (r *keyReader) HasKeyWithTTL() (exists bool) {
	r.ScanLeased(lease.FirstTTLDeadlineID, lease.EncodeTTLDeadline(lease.EndOfTime), func(kv.Record) bool {
		exists = true
		return false
	})
	return exists
}

// Count returns the number of records in keys at cursor. It takes time in
// proportion to 1/200 of that number, unless many were created or deleted since.
func (r *keyReader) Count(keys kv.Range, cursor uint64) (int64, error) {
	return r.CountUnexpired(keys, cursor, index.BeforeAnyDeadline)
}

// CountUnexpired is Count without the records that have expired when the TTL
// clock reads now. It reads each key that is near one with a TTL.
func (r *keyReader) CountUnexpired(keys kv.Range, cursor uint64, now lease.Milliseconds) (total int64, err error) {
	interval := newInterval(keys)
	runSteps(r.mutex.GetReader(), func() bool {
		if cursor, err = r.GetHead().resolveCursor(cursor); err != nil {
			return true
		}
		count, done := r.index.Count(&interval, cursor, now)
		total += int64(count)
		return done
	})
	return total, err
}

func newInterval(keys kv.Range) index.Interval {
	switch {
	case keys.IsSingleKey():
		return index.Interval{Start: keys.Key, End: slices.Concat(keys.Key, []byte{0})}
	case keys.IsUnbounded():
		return index.Interval{Start: keys.Key}
	}
	return index.Interval{Start: keys.Key, End: keys.End}
}
