package store

import (
	"math"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/compression"
	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/store/index"
	"github.com/dosmark/tidemark/internal/store/segment"
)

// keyReader reads records at a cursor.
type keyReader struct {
	*state
	values *valueReader
}

// recordSource is what a reader of whole records copies out of the index.
type recordSource struct {
	valueSource
	leaseID int64
}

func (r *keyReader) newRecordSource(key []byte, revision *index.Revision) recordSource {
	return recordSource{r.newSource(*revision), r.index.GetLease(key, revision)}
}

func (s *recordSource) getMetadata() kv.Metadata { return s.GetMetadata(s.leaseID) }

// Get returns the record of key at cursor, with zero Metadata if the key is
// absent. The value is a copy, which reuses buffer if that is large enough.
func (r *keyReader) Get(key []byte, cursor uint64, buffer []byte) (kv.Record, error) {
	source, err := r.findSource(key, cursor)
	if err != nil || !source.IsLive() {
		return kv.Record{Key: key}, err
	}
	value, err := r.values.appendValue(buffer[:0], key, source.valueSource, formDecoded)
	return kv.Record{Key: key, Value: value, Metadata: source.getMetadata()}, err
}

// GetStoredValue returns a verified copy of the value of key at cursor, in a stored form that needs no dictionary.
func (r *keyReader) GetStoredValue(key []byte, cursor uint64, buffer []byte) (compression.StoredValue, error) {
	dictionaries := r.GetHead().Dictionaries // A later head may have retired them.
	source, err := r.findSource(key, cursor)
	if err != nil {
		return compression.StoredValue{}, err
	}
	stored := compression.StoredValue{Size: int(source.ValueSize)}
	stored.Data, err = r.values.appendValue(buffer[:0], key, source.valueSource, formStored)
	if err == nil {
		stored.Data, err = dictionaries.NormalizeValue(stored)
	}
	return stored, err
}

// GetMetadata is Get without the value. It works while values are missing.
func (r *keyReader) GetMetadata(key []byte, cursor uint64) (kv.Metadata, error) {
	source, err := r.findSource(key, cursor)
	return source.getMetadata(), err
}

// FindMissingValue reports whether key exists at cursor, with a value that the store is known to lack. It reads no file.
func (r *keyReader) FindMissingValue(key []byte, cursor uint64) (reference ValueRef, isMissing bool) {
	source, err := r.findSource(key, cursor)
	return ValueRef{Key: key, Version: source.Version}, err == nil && source.IsLive() && source.IsValueMissing()
}

func (r *keyReader) findSource(key []byte, cursor uint64) (recordSource, error) {
	defer r.mutex.RLock().Unlock()
	cursor, err := r.GetHead().resolveCursor(cursor)
	if err != nil {
		return recordSource{}, err
	}
	revision := r.index.Get(key, cursor)
	return r.newRecordSource(key, &revision), nil
}

// PrefetchLength is the number of keys that Prefetch handles.
const PrefetchLength = index.GroupLength

// Prefetch speeds up the Get calls that follow for the first PrefetchLength of
// keys, by taking their cache misses in parallel. It has no other effect.
func (r *keyReader) Prefetch(keys [][]byte) {
	keys = keys[:min(len(keys), PrefetchLength)]
	var ranges [PrefetchLength]segment.Range
	readLock := r.mutex.RLock()
	r.index.PrefetchKeys(len(keys), func(i int) []byte { return keys[i] })
	for i, key := range keys {
		source := r.newSource(r.index.Get(key, math.MaxUint64))
		ranges[i] = source.getRange()
	}
	readLock.Unlock()
	segment.PrefetchRanges(ranges[:len(keys)])
}

// PrefetchLookups is Prefetch for GetMetadata of keys and LookupRequest of ids, at most PrefetchLength of each.
func (r *keyReader) PrefetchLookups(keys [][]byte, ids []batch.RequestID) {
	defer r.mutex.RLock().Unlock()
	r.index.PrefetchKeys(len(keys), func(i int) []byte { return keys[i] })
	r.requests.Prefetch(ids)
}
