package main

import (
	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/delta"
	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/store"
)

// encoder is the design that the product does not use. It keeps no deltas, and encodes each
// value of a stored batch again, from the version that its key had before that batch.
type encoder struct {
	source      *store.Store
	value, base []byte
}

// encodeGroup returns the packed batches after afterIndex, for one read of the store.
func (e *encoder) encodeGroup(afterIndex uint64) (group [][]byte) {
	for _, saved := range requireValue(e.source.ReadBatches(afterIndex, 1<<20)) {
		group = append(group, e.encodeBatch(saved))
	}
	return group
}

// encodeBatch supports only puts, and no changes of the cluster state.
func (e *encoder) encodeBatch(saved batch.Batch) []byte {
	previous := requireValue(e.source.GetPosition(saved.GetIndex() - 1))
	builder := batch.NewBuilder(saved.GetClusterID(), previous, saved.GetEpoch())
	builder.AdvanceTime(saved.GetUptime(), saved.GetTime())
	for _, put := range saved.GetChangeSet().Changes {
		e.value = requireValue(e.source.GetHead().Dictionaries.AppendDecoded(e.value[:0], put.Value))
		base := requireValue(e.source.Get(put.Key, previous.Cursor, e.base[:0]))
		change := batch.Change{
			Record: kv.Record{Key: put.Key, Value: e.value, Metadata: put.Metadata}, CompressedValue: put.Value.Data,
			Previous: requireValue(e.source.GetMetadata(put.Key, put.Cursor-1)),
		}
		if data, isEncoded := delta.AppendEncoded(nil, base.Value, e.value, len(e.value)/8); isEncoded {
			change.Delta = batch.Delta{BaseVersion: base.Version, Data: data}
		}
		e.base = base.Value
		builder.AppendEntry(batch.Entry{RequestResult: batch.RequestResult{Cursor: put.Cursor}}, []batch.Change{change})
	}
	return builder.Seal(nil).Pack()
}
