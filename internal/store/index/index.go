// Package index is the store's in-memory multi-version index: it maps a key and
// a cursor to the key's metadata and the location of its value.
//
// Four structures share the work, and their bulk is free of pointers, so the
// garbage collector's cost does not grow with the number of keys:
//
//   - items hold each key and its newest revision;
//   - a hash table finds the item of a key;
//   - leaves keep the items in key order, and change only on create and delete;
//   - the history queues superseded revisions, so trimming removes its prefix.
//
// An Index is not synchronized. Operations whose cost depends on the number of
// keys do a bounded amount of work per call and return where to resume, so that
// the caller can release its lock in between.
package index

import (
	"bytes"
	"cmp"
	"fmt"
	"hash/maphash"

	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/store/deque"
	"github.com/dosmark/tidemark/internal/store/hashtable"
)

// Location is the position of a value in a segment. The zero Location means
// that the store does not hold the value.
type Location struct {
	Segment uint32
	Offset  uint32
}

// Revision is the state of a key from Version until its next change. A
// tombstone has a Version and no other field set.
type Revision struct {
	// These are the fields of kv.Metadata, without the lease.
	Version, CreateVersion, PutCount, ValueHash uint64
	// SecureHash is zero if the value is empty, or is from before format version 5 and has not been hashed yet.
	SecureHash kv.SecureHash

	Location  Location
	ValueSize uint32
	// CompressedSize is the size at Location if the value is compressed, and otherwise 0.
	CompressedSize uint16
	// IsUnreadable is set if the last read at Location failed. The location is kept
	// until another copy replaces it: the failure may pass, and may have hit every node.
	IsUnreadable bool
	// hasLease is true if the leaseIndex lists the revision.
	hasLease bool
}

// NewRevision returns a revision without a value or a lease.
func NewRevision(metadata kv.Metadata) Revision {
	return Revision{Version: metadata.Version, CreateVersion: metadata.CreateVersion, PutCount: metadata.PutCount, ValueHash: metadata.ValueHash}
}

// GetStoredSize returns the size of the value at Location.
func (r *Revision) GetStoredSize() uint32 { return cmp.Or(uint32(r.CompressedSize), r.ValueSize) }

// SetSizes records the sizes of a value, which must have passed compression.ValidateSizes.
func (r *Revision) SetSizes(size, storedSize int) {
	if r.ValueSize, r.CompressedSize = uint32(size), 0; storedSize < size {
		r.CompressedSize = uint16(storedSize)
	}
}

// IsLive reports whether the key exists in this revision.
func (r *Revision) IsLive() bool { return r.PutCount != 0 }

// IsValueMissing reports whether the revision has a value that must come from a
// peer. An empty value needs no segment.
func (r *Revision) IsValueMissing() bool {
	return r.ValueSize != 0 && (r.Location.Segment == 0 || r.IsUnreadable)
}

// IsValueUnhashed reports whether the revision has a value whose SecureHash is unknown.
func (r *Revision) IsValueUnhashed() bool { return r.ValueSize != 0 && r.SecureHash.IsZero() }

// Index is the multi-version index. Create one with New.
type Index struct {
	items   itemArena
	table   hashtable.Table[itemID]
	seed    maphash.Seed
	leaves  []*leaf // never empty; leaves[0].lowerBound is the empty key
	history deque.Deque[historyEntry]
	leases  leaseIndex
	// afterInsertion was the position after the newest item, when that was added.
	afterInsertion Position
	// changedLeafIndex was that of the last leaf in which Set deleted or revived a key.
	changedLeafIndex int

	usageTable
}

// New returns an empty index.
func New() *Index {
	x := &Index{items: newItemArena(), seed: maphash.MakeSeed(), leaves: []*leaf{newLeaf(nil)}, usageTable: newUsageTable()}
	x.leases = newLeaseIndex()
	x.history.Append(historyEntry{})
	x.history.RemoveFirst() // historyID 0 is now below the start, like any trimmed entry.
	return x
}

// Get returns the revision of key at cursor, which must not be below the trim
// point. It returns the zero Revision if the key does not exist at cursor.
func (x *Index) Get(key []byte, cursor uint64) Revision {
	if id := x.findItem(key, x.hashKey(key)); id != 0 {
		if revision := x.findLiveRevision(x.items.getItem(id), cursor); revision != nil {
			return *revision
		}
	}
	return Revision{}
}

// Set makes revision, which may be a tombstone, the newest one of key. Versions
// must not decrease. If key is new, a correct hint spares the search for its position.
func (x *Index) Set(key []byte, revision Revision, hint Position) {
	hash := x.hashKey(key)
	id := x.findItem(key, hash)
	if id == 0 {
		if revision.IsLive() {
			id = x.addItem(key, revision)
			x.table.Insert(hash, id)
			x.insertOrdered(key, id, hint)
		}
		return
	}
	s := x.items.getItem(id)
	superseded := s.revision
	if revision.Version < superseded.Version {
		panic(fmt.Sprintf("version %d follows version %d of a key", revision.Version, superseded.Version))
	}
	if superseded.hasLease {
		x.detachItem(revisionID{id, superseded.Version}, revision.Version)
	}
	s.previous = x.appendHistory(id, s)
	s.revision = revision
	x.addTotals(len(key), &superseded, -1)
	x.addTotals(len(key), &revision, +1)
	x.addSegmentUsage(len(key), &revision, +1)
	if superseded.IsLive() != revision.IsLive() {
		x.findChangedLeaf(key).recordExistenceChange(&revision)
	}
}

func (x *Index) getKey(id itemID) []byte { return x.items.getItem(id).getKey() }

func (x *Index) hashKey(key []byte) uint64 { return maphash.Bytes(x.seed, key) }

func (x *Index) findItem(key []byte, hash uint64) itemID {
	return x.table.Find(hash, func(id itemID) bool {
		x.prefetchItems([]itemID{id})
		return bytes.Equal(x.getKey(id), key)
	})
}

// addItem allocates an item, which the caller adds to the hash table and the leaves.
func (x *Index) addItem(key []byte, revision Revision) itemID {
	x.addTotals(len(key), &revision, +1)
	x.addSegmentUsage(len(key), &revision, +1)
	return x.items.addItem(key, revision)
}

// removeItem frees an item that holds only a tombstone.
func (x *Index) removeItem(id itemID) {
	key := x.getKey(id)
	x.removeOrdered(key)
	x.table.Remove(x.hashKey(key), id)
	x.items.freeItem(id)
}
