package sequencer

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/store"
)

// maxPendingDeleteKeyCount keys take a node about 10 ms to delete.
const maxPendingDeleteKeyCount = 32 << 10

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
	// saturatedCursor is the latest cursor whose results have filled the request table, or 0.
	saturatedCursor uint64
	// A transaction with more than largeDeleteCount changes is kept as its ranges. Tests lower both limits.
	largeDeleteCount, witnessLimit int
}

func newPendingState(saved *store.Reader, lastIndex uint64) *pendingState {
	state := &pendingState{saved: saved, droppedIndex: lastIndex, newer: newOverlay(&overlay{}), compactCursor: saved.GetHead().CompactCursor}
	state.currentRequestCount, state.requestCapacity = saved.CountRequestsAtHead()
	state.saturatedCursor = saved.GetSaturatedRequestCursor()
	state.largeDeleteCount, state.witnessLimit = 4096, 1024
	return state
}

// addEntry records the effects of entry. deleted, if not nil, holds the ranges that its deletes have emptied.
func (p *pendingState) addEntry(batchIndex uint64, entry *batch.Entry, changes []batch.Change, deleted *kv.RangeSet) {
	p.newer.lastIndex = batchIndex
	isLargeDelete := deleted != nil && len(changes) > p.largeDeleteCount
	if isLargeDelete {
		p.newer.deleteRanges(batchIndex, *deleted)
		p.newer.largeDeleteKeyCount += len(changes)
	}
	for i := range changes {
		if !isLargeDelete || changes[i].Exists() {
			p.newer.setRecord(changes[i].Record)
		}
	}
	if len(changes) > 0 {
		p.currentRequestCount = 0
	}
	if !entry.RequestID.IsZero() {
		if len(entry.Numbers) > 0 {
			p.newer.numbers[entry.RequestID] = entry.Numbers
		}
		if p.newer.requests[entry.RequestID] = entry.RequestResult; entry.IsRetained {
			p.newer.retainedCount++
			p.newer.retainedCountByAuthor[string(entry.Author)]++
		} else {
			p.currentRequestCount++
			if p.currentRequestCount >= p.requestCapacity {
				p.saturatedCursor = entry.Cursor
			}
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

// lookupRequest returns the first result of id, which must be one of the current write's.
func (p *pendingState) lookupRequest(id batch.RequestID) (result store.RequestResult, isKnown bool) {
	for _, effects := range [...]*overlay{&p.newer, &p.older} {
		if first, isPending := effects.requests[id]; isPending {
			return store.RequestResult{RequestResult: first, Numbers: effects.numbers[id]}, true
		}
	}
	if p.lookup.isNewRequest {
		return store.RequestResult{}, false
	}
	return p.saved.LookupRequest(id)
}

// getEvictedRequestCursor returns a cursor above which the preceding calls of lookupRequest missed no result.
func (p *pendingState) getEvictedRequestCursor() uint64 {
	if p.lookup.isNewRequest {
		return p.lookup.evictedCursor
	}
	return p.saved.GetEvictedRequestCursor()
}

func (p *pendingState) getMetadata(key []byte) (kv.Metadata, error) {
	if record := p.findRecord(key); record != nil {
		return record.Metadata, nil
	}
	if bytes.Equal(key, p.lookup.key) {
		return p.lookup.metadata, nil
	}
	return p.saved.GetMetadata(key, store.HeadCursor)
}

// getUnlistedIndex returns the last batch that may have changes of keys which visitRecords omits.
func (p *pendingState) getUnlistedIndex(keys *kv.RangeSet) uint64 {
	for _, effects := range [...]*overlay{&p.newer, &p.older} {
		if slices.ContainsFunc(effects.largeDeletes, keys.OverlapsSet) {
			return effects.largeDeleteIndex
		}
	}
	return p.droppedIndex
}

// getLargeDeleteIndex returns the batch that the store must hold before another large delete is ordered, or 0.
// Other writes wait while each node applies a delete, so they must not find several in front of them (I12).
func (p *pendingState) getLargeDeleteIndex() uint64 {
	if p.older.largeDeleteKeyCount+p.newer.largeDeleteKeyCount < maxPendingDeleteKeyCount {
		return 0
	}
	return max(p.older.largeDeleteIndex, p.newer.largeDeleteIndex)
}

// visitRecords visits the latest pending record of each of keys. Ranges are
// rare, so they pass over every pending write, and puts keep no order.
func (p *pendingState) visitRecords(keys *kv.RangeSet, visit func(kv.Record)) {
	for _, records := range [...][]kv.Record{p.older.records, p.newer.records} {
		for i := range records {
			if record := &records[i]; keys.ContainsKey(record.Key) && p.findRecord(record.Key) == record {
				visit(*record)
			}
		}
	}
}

// visitLeased calls visit for each key whose lease is from firstID through lastID, until it returns false.
// It may repeat a key. It finds every key of one granted lease, but those with a TTL only once they are saved.
// It gives up after maxScannedCount keys, which include those that a pending write has taken from the lease.
func (p *pendingState) visitLeased(firstID, lastID int64, maxScannedCount int, visit func(kv.Record) bool) (scannedCount int) {
	visitLatest := func(record kv.Record) bool {
		if pending := p.findRecord(record.Key); pending != nil {
			record = *pending
		}
		scannedCount++
		return (record.Lease < firstID || record.Lease > lastID || visit(record)) && scannedCount < maxScannedCount
	}
	for _, effects := range [...]*overlay{&p.older, &p.newer} {
		for _, index := range effects.indexesByLease[firstID] {
			if !visitLatest(effects.records[index]) {
				return scannedCount
			}
		}
	}
	p.saved.ScanLeased(firstID, lastID, visitLatest)
	return scannedCount
}
