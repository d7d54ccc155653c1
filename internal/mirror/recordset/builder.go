package recordset

import (
	"hash/maphash"
	"sync/atomic"

	"github.com/tidwall/btree"
)

var lastBuilderID atomic.Uint64

// Builder makes the next version of a Set. It copies each node at most once, and never changes the base.
// One goroutine at a time may use the builders of one base.
type Builder struct {
	Set
	id       uint64
	ownsKeys bool
}

// NewBuilder starts with the records of base.
func NewBuilder(base Set) *Builder { return &Builder{Set: base, id: lastBuilderID.Add(1)} }

// Build returns the records so far, which later edits do not change.
func (b *Builder) Build() Set {
	b.id, b.ownsKeys = lastBuilderID.Add(1), false
	return b.Set
}

// PutRecord takes ownership of record.
func (b *Builder) PutRecord(record *Record) {
	hash := maphash.String(hashSeed, record.Key)
	if previous := b.root.findRecord(hash, record.Key); previous != nil {
		record.Key = previous.Key // The B-tree holds that copy.
		b.subtractRecord(previous)
	} else {
		b.editKeys().Insert(record.Key)
	}
	b.Size += record.getSize()
	b.Count++
	b.Checksum += record.Checksum
	b.root = b.root.putEntry(b.id, 0, newTrieEntry(hash, record))
}

// DeleteRecord does nothing if key is absent.
func (b *Builder) DeleteRecord(key string) {
	hash := maphash.String(hashSeed, key)
	if previous := b.root.findRecord(hash, key); previous != nil {
		b.subtractRecord(previous)
		b.editKeys().Delete(key)
		b.root = b.root.deleteEntry(b.id, 0, trieEntry{hash, previous})
	}
}

func (b *Builder) subtractRecord(record *Record) {
	b.Size -= record.getSize()
	b.Count--
	b.Checksum -= record.Checksum
}

func (b *Builder) editKeys() *btree.Set[string] {
	if b.keys == nil {
		b.keys = new(btree.Set[string])
	} else if !b.ownsKeys {
		b.keys = b.keys.Copy()
	}
	b.ownsKeys = true
	return b.keys
}
