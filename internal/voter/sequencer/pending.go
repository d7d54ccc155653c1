package sequencer

import (
	"bytes"
	"cmp"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/store"
)

// pendingState is the state after every ordered write: the store, overlaid with
// the effects that it may not have applied yet. The store may advance at any
// time, but only through those same effects, so the combination stays constant.
type pendingState struct {
	saved *store.Reader
	// newer takes the effects, and older is dropped as a whole once the store has
	// applied it. That costs less than deleting each key when its batch is saved.
	newer, older overlay
	// The overlays hold every effect after droppedIndex.
	droppedIndex uint64
	// lookup belongs to the write that is being ordered.
	lookup        savedLookup
	compactCursor uint64
	// currentRequestCount is the number of request IDs that are recorded at the
	// current cursor, and requestCapacity is the size of the request table.
	currentRequestCount int
	requestCapacity     int
}

func newPendingState(saved *store.Reader, lastIndex uint64) *pendingState {
	state := &pendingState{saved: saved, droppedIndex: lastIndex, newer: newOverlay(&overlay{}), compactCursor: saved.GetHead().CompactCursor}
	state.currentRequestCount, state.requestCapacity = saved.CountRequestsAtHead()
	return state
}

func (p *pendingState) addEntry(batchIndex uint64, entry *batch.Entry, changes []batch.Change) {
	p.newer.lastIndex = batchIndex
	for i := range changes {
		p.newer.setRecord(changes[i].Record)
	}
	if len(changes) > 0 {
		p.currentRequestCount = 0
	}
	if !entry.RequestID.IsZero() {
		if p.newer.requests[entry.RequestID] = entry.RequestResult; entry.IsRetained {
			p.newer.retainedCount++
			p.newer.retainedCountByAuthor[string(entry.Author)]++
		} else {
			p.currentRequestCount++
		}
	}
	p.compactCursor = cmp.Or(entry.CompactCursor, p.compactCursor)
}

// dropSaved removes the older effects if the store has applied them.
func (p *pendingState) dropSaved() {
	if p.older.lastIndex <= p.saved.GetHead().Index {
		p.droppedIndex = max(p.droppedIndex, p.older.lastIndex)
		p.older, p.newer = p.newer, newOverlay(&p.newer)
	}
}

func (p *pendingState) getValuesSize() int { return p.older.valuesSize + p.newer.valuesSize }

// selectLookup makes lookups[i] the lookup of the current write, if it exists and is still valid.
func (p *pendingState) selectLookup(lookups []savedLookup, i int) {
	if p.lookup = (savedLookup{}); i < len(lookups) && lookups[i].index >= p.droppedIndex {
		p.lookup = lookups[i]
	}
}

// findRecord returns the latest pending record of key, or nil.
func (p *pendingState) findRecord(key []byte) *kv.Record {
	if record := p.newer.findRecord(key); record != nil {
		return record
	}
	return p.older.findRecord(key)
}

// isFullAtCursor reports whether one more result at the current cursor would evict another at that cursor.
func (p *pendingState) isFullAtCursor() bool { return p.currentRequestCount >= p.requestCapacity }

// lookupRequest returns the first result of id. If that is not known, only a
// result at or below evictedCursor can have been forgotten.
func (p *pendingState) lookupRequest(id batch.RequestID) (result batch.RequestResult, isKnown bool, evictedCursor uint64) {
	for _, effects := range [...]*overlay{&p.newer, &p.older} {
		if result, isKnown = effects.requests[id]; isKnown {
			return result, true, 0
		}
	}
	if p.lookup.isNewRequest {
		return batch.RequestResult{}, false, p.lookup.evictedCursor
	}
	result, isKnown = p.saved.LookupRequest(id)
	return result, isKnown, p.saved.GetEvictedRequestCursor()
}

func (p *pendingState) getRecord(key []byte, withValue bool) (kv.Record, error) {
	if record := p.findRecord(key); record != nil {
		return *record, nil
	}
	if withValue {
		return p.saved.Get(key, store.HeadCursor, nil)
	}
	if bytes.Equal(key, p.lookup.key) {
		return kv.Record{Key: key, Metadata: p.lookup.metadata}, nil
	}
	metadata, err := p.saved.GetMetadata(key, store.HeadCursor)
	return kv.Record{Key: key, Metadata: metadata}, err
}

// scanRecords visits the saved records in keys that no pending write replaces, then the pending ones.
func (p *pendingState) scanRecords(keys kv.Range, withValues bool, visit func(kv.Record) bool) error {
	if keys.IsSingleKey() {
		record, err := p.getRecord(keys.Key, withValues)
		if err == nil && record.Exists() {
			visit(record)
		}
		return err
	}
	continues := true
	err := p.saved.Scan(keys, store.ScanOptions{WithValues: withValues}, func(record kv.Record) bool {
		if p.findRecord(record.Key) == nil {
			continues = visit(record)
		}
		return continues
	})
	if err != nil || !continues {
		return err
	}
	// Ranges are rare, so they scan every pending write, and puts keep no order.
	for _, records := range [...][]kv.Record{p.older.records, p.newer.records} {
		for i := range records {
			if record := &records[i]; keys.ContainsKey(record.Key) && record.Exists() && p.findRecord(record.Key) == record && !visit(*record) {
				return nil
			}
		}
	}
	return nil
}
