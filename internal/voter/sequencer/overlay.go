package sequencer

import (
	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/model/lease"
)

// overlay holds the effects of consecutive batches.
type overlay struct {
	// records has the latest record of each key, in order of first write. A deleted key has zero Metadata.
	records    []kv.Record
	indexByKey map[string]int
	requests   map[batch.RequestID]batch.RequestResult
	// numbers has those of requests, if they are not empty.
	numbers map[batch.RequestID]batch.Numbers
	// indexesByLease lists the records that have had each granted lease, some of them repeatedly.
	indexesByLease map[int64][]int
	// expiryCost counts the keys and leases that were removed because a lease ended.
	expiryCost int
	// These count the requests whose IDs are retained.
	retainedCount         int
	retainedCountByAuthor map[string]int
	// valuesSize sums the values that were set, replaced ones included.
	valuesSize int
	// largeDeletes holds the ranges whose deleted keys records does not list, and largeDeleteIndex the batch of the last.
	largeDeletes     []*kv.RangeSet
	largeDeleteIndex uint64
	// largeDeleteKeyCount sums the changes of those transactions.
	largeDeleteKeyCount int
	// lastIndex is that of the last batch with an entry.
	lastIndex uint64
}

// newOverlay returns an empty overlay with room for as much as previous holds.
func newOverlay(previous *overlay) overlay {
	return overlay{
		records:    make([]kv.Record, 0, len(previous.records)),
		indexByKey: make(map[string]int, len(previous.records)),
		requests:   make(map[batch.RequestID]batch.RequestResult, len(previous.requests)),

		retainedCountByAuthor: map[string]int{},
		numbers:               map[batch.RequestID]batch.Numbers{},
		indexesByLease:        map[int64][]int{},
	}
}

// findRecord returns nil if the overlay has not written key. The record is valid until the next setRecord.
func (o *overlay) findRecord(key []byte) *kv.Record {
	if index, found := o.indexByKey[string(key)]; found {
		return &o.records[index]
	}
	for _, deleted := range o.largeDeletes {
		if deleted.ContainsKey(key) {
			return &kv.Record{Key: key}
		}
	}
	return nil
}

func (o *overlay) deleteRanges(batchIndex uint64, deleted kv.RangeSet) {
	for i := range o.records {
		if record := &o.records[i]; deleted.ContainsKey(record.Key) {
			*record = kv.Record{Key: record.Key}
		}
	}
	o.largeDeletes, o.largeDeleteIndex = append(o.largeDeletes, &deleted), batchIndex
}

func (o *overlay) setRecord(record kv.Record) {
	o.valuesSize += len(record.Value)
	index, found := o.indexByKey[string(record.Key)]
	if !found {
		index = len(o.records)
		o.indexByKey[string(record.Key)], o.records = index, append(o.records, kv.Record{})
	}
	if record.Lease != 0 && !lease.IsTTLDeadline(record.Lease) && record.Lease != o.records[index].Lease {
		o.indexesByLease[record.Lease] = append(o.indexesByLease[record.Lease], index)
	}
	o.records[index] = record
}
