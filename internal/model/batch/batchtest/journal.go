// Package batchtest builds valid chains of batches for tests, without a cluster.
package batchtest

import (
	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/compression"
	"github.com/dosmark/tidemark/internal/model/delta"
	"github.com/dosmark/tidemark/internal/model/kv"
)

// ClusterID is the ID of every Journal.
var ClusterID = batch.ClusterID{0x7e, 0x57}

// Write puts Value at Key, or deletes Key if Value is nil.
type Write struct {
	Key   string
	Value []byte
	// Base, if it exists, makes the value travel as a delta.
	Base kv.Record
}

// Journal builds batches that follow batch.Genesis, and is the model of the state after them.
type Journal struct {
	// Builder holds the open batch: call Seal to get it, or AppendEntry for an entry without changes.
	*batch.Builder
	// Records is the state after the transactions appended so far.
	Records map[string]kv.Record
	// dictionaries is empty, and values are stored as they are, until AddDictionary.
	dictionaries compression.Dictionaries
}

// NewJournal returns an empty journal in epoch 1.
func NewJournal() *Journal {
	return &Journal{Builder: batch.NewBuilder(ClusterID, batch.Genesis, 1), Records: map[string]kv.Record{}}
}

// NewVersion1Journal is NewJournal for a cluster of release 0.1.0, until Upgrade.
func NewVersion1Journal() *Journal {
	j := NewJournal()
	j.Builder = batch.Cluster{FormatVersion: batch.FormatVersion1}.NewBuilder(ClusterID, batch.Genesis, 1)
	return j
}

// StartEpoch returns the first batch of the next epoch. The open batch must be empty.
func (j *Journal) StartEpoch(membership *batch.Membership) batch.Batch {
	previous := j.GetPrevious()
	j.Builder = j.GetCluster().NewBuilder(ClusterID, previous, previous.Epoch+1)
	return j.Seal(membership)
}

// AppendTransaction adds writes, which must have distinct keys, to the open
// batch as one entry. It sets entry.Cursor, and returns that cursor.
func (j *Journal) AppendTransaction(entry batch.Entry, writes ...Write) uint64 {
	version := j.GetCursor() + 1
	var changes []batch.Change
	for _, write := range writes {
		change := batch.Change{Record: kv.Record{Key: []byte(write.Key)}, Previous: j.Records[write.Key].Metadata}
		if write.Value != nil {
			change.Value, change.Metadata = write.Value, change.Previous.ApplyPut(version, write.Value)
			j.Records[write.Key] = change.Record
			if write.Base.Exists() {
				change.Delta = EncodeDelta(write.Base, write.Value)
			}
			if len(j.dictionaries) > 0 && j.GetCluster().FormatVersion > batch.FormatVersion1 {
				change.CompressedValue = compression.CompressValue(write.Value)
			} else if len(j.dictionaries) > 0 {
				change.CompressedValue = j.dictionaries.CompressValue(write.Value)
			}
		} else {
			delete(j.Records, write.Key)
		}
		if change.Exists() || change.Previous.Exists() {
			changes = append(changes, change)
		}
	}
	if entry.Cursor = j.GetCursor(); len(changes) > 0 {
		entry.Cursor = version
	}
	j.AppendEntry(entry, changes)
	return entry.Cursor
}

// AddDictionary adds dictionary to the open batch, which must have format version 1. The values after it are compressed.
func (j *Journal) AddDictionary(dictionary []byte) {
	j.AppendEntry(batch.Entry{RequestResult: batch.RequestResult{Cursor: j.GetCursor()}, Dictionary: dictionary}, nil)
	j.dictionaries = j.dictionaries.AddDictionary(dictionary)
}

// BuildBatch returns a batch with one transaction for each write.
func (j *Journal) BuildBatch(writes ...Write) batch.Batch {
	for _, write := range writes {
		j.AppendTransaction(batch.Entry{}, write)
	}
	return j.Seal(nil)
}

// EncodeDelta returns value as a delta from base, which must resemble it.
func EncodeDelta(base kv.Record, value []byte) batch.Delta {
	data, isEncoded := delta.AppendEncoded(nil, base.Value, value, len(value)/2)
	if !isEncoded {
		panic("the value does not resemble its base")
	}
	return batch.Delta{BaseVersion: base.Version, Data: data}
}
