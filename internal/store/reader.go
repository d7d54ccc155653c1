package store

import (
	"math"
	"sync/atomic"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/platform/syncutil"
	"github.com/dosmark/tidemark/internal/store/index"
	"github.com/dosmark/tidemark/internal/store/requests"
	"github.com/dosmark/tidemark/internal/store/rwlock"
	"github.com/dosmark/tidemark/internal/store/segment"
)

// Reader is the read side of a store, and the only type that serving code
// sees. It is safe for concurrent use.
type Reader struct {
	options   Options
	directory *segment.Directory
	// head is replaced only under mutex. Revisions beyond it may already be in the
	// index, where no read can select them.
	head    atomic.Pointer[Head]
	changed syncutil.Signal
	// batchSignals is a ring that is addressed by batch index.
	batchSignals [32]syncutil.Signal
	readPin      readPin

	// mutex guards the fields below. It is never held across I/O, a page fault in
	// a segment, or a caller's function.
	mutex            *rwlock.Mutex
	index            *index.Index
	requests         *requests.Table
	retainedRequests *requests.Retained
	journal          journal
	segments         map[uint32]*segment.Segment // has every segment that index or journal refers to
	pins             map[*Export]struct{}
	// corruptIndex is the newest batch that was found corrupt. Trimming passes it at once.
	corruptIndex   uint64
	checkpointSize int64
	counters       Counters
}

// Get returns the record of key at cursor, with zero Metadata if the key is
// absent. The value is a copy, which reuses buffer if that is large enough.
func (r *Reader) Get(key []byte, cursor uint64, buffer []byte) (kv.Record, error) {
	source, err := r.findSource(key, cursor)
	if err != nil || !source.IsLive() {
		return kv.Record{Key: key}, err
	}
	value, err := r.appendValue(buffer[:0], key, source, formDecoded)
	return kv.Record{Key: key, Value: value, Metadata: source.Metadata}, err
}

// GetMetadata is Get without the value. It works while values are missing.
func (r *Reader) GetMetadata(key []byte, cursor uint64) (kv.Metadata, error) {
	source, err := r.findSource(key, cursor)
	return source.Metadata, err
}

func (r *Reader) findSource(key []byte, cursor uint64) (valueSource, error) {
	defer r.mutex.RLock().Unlock()
	cursor, err := r.GetHead().resolveCursor(cursor)
	if err != nil {
		return valueSource{}, err
	}
	return r.newSource(r.index.Get(key, cursor)), nil
}

// PrefetchLength is the number of keys that Prefetch handles.
const PrefetchLength = index.GroupLength

// Prefetch speeds up the Get calls that follow for the first PrefetchLength of
// keys, by taking their cache misses in parallel. It has no other effect.
func (r *Reader) Prefetch(keys [][]byte) {
	keys = keys[:min(len(keys), PrefetchLength)]
	var ranges [PrefetchLength]segment.Range
	readLock := r.mutex.RLock()
	r.index.PrefetchKeys(len(keys), func(i int) []byte { return keys[i] })
	for i, key := range keys {
		source := r.newSource(r.index.Get(key, math.MaxUint64))
		ranges[i] = segment.Range{Segment: source.segment, Offset: source.Location.Offset, Size: source.GetStoredSize()}
	}
	readLock.Unlock()
	segment.PrefetchRanges(ranges[:len(keys)])
}

// PrefetchLookups is Prefetch for GetMetadata of keys and LookupRequest of ids, at most PrefetchLength of each.
func (r *Reader) PrefetchLookups(keys [][]byte, ids []batch.RequestID) {
	defer r.mutex.RLock().Unlock()
	r.index.PrefetchKeys(len(keys), func(i int) []byte { return keys[i] })
	r.requests.Prefetch(ids)
}
