// Package recordset holds the records of a mirror in a persistent data structure: a hash trie for
// gets, and a B-tree of the keys for lists. A new version shares every unchanged node with the previous one.
package recordset

import (
	"hash/maphash"
	"iter"
	"strings"

	"github.com/tidwall/btree"
)

// recordOverhead estimates the heap bytes of one record besides its key and value.
const recordOverhead = 200

var hashSeed = maphash.MakeSeed()

// Record is one version of a key. It is immutable once it is in a Set.
type Record struct {
	Key     string
	Value   []byte
	Version uint64
	// TTLDeadline is the value of the TTL clock, in milliseconds, at which the key ends, or 0.
	TTLDeadline int64
	// HasLease is true for a key with a TTL or an etcd lease.
	HasLease bool
	// Checksum is the record's term in Set.Checksum.
	Checksum uint32
	// keyCopy begins with Key, if that fits. A lookup then has one cache miss for both, and Record has 128 bytes.
	keyCopy [64]byte
}

func (r *Record) hasKey(key string) bool {
	if len(r.Key) > len(r.keyCopy) {
		return r.Key == key
	}
	return string(r.keyCopy[:len(r.Key)]) == key
}

func (r *Record) getSize() int64 { return int64(len(r.Key) + len(r.Value) + recordOverhead) }

// Set is immutable, and safe for concurrent reads. The zero value is empty.
type Set struct {
	root trieNode
	keys *btree.Set[string]
	// Size estimates the heap bytes of the records.
	Size int64
	// Count is their number, and Checksum the wrapping sum of their checksums.
	Count    uint64
	Checksum uint32
}

// GetRecord returns nil if key is absent.
func (s *Set) GetRecord(key string) *Record {
	return s.root.findRecord(maphash.String(hashSeed, key), key)
}

// ScanPrefix calls visit for the records under prefix in key order, until it returns false.
func (s *Set) ScanPrefix(prefix string, visit func(*Record) bool) { s.ScanRange(prefix, "", visit) }

// ScanRange is ScanPrefix without the keys before startKey.
func (s *Set) ScanRange(prefix, startKey string, visit func(*Record) bool) {
	if s.keys != nil {
		s.keys.Ascend(max(prefix, startKey), func(key string) bool { return strings.HasPrefix(key, prefix) && visit(s.GetRecord(key)) })
	}
}

// ListChanges yields, in no order, each key whose version differs in previous, with its record in s or nil.
// It skips the nodes that the two share, so its cost follows the number of changes.
func (s *Set) ListChanges(previous *Set) iter.Seq2[string, *Record] {
	return func(yield func(string, *Record) bool) {
		visitPut := func(record *Record) bool {
			old := previous.GetRecord(record.Key)
			return old != nil && old.Version == record.Version || yield(record.Key, record)
		}
		visitDelete := func(old *Record) bool { return s.GetRecord(old.Key) != nil || yield(old.Key, nil) }
		visitDifferences(s.root, previous.root, visitPut, visitDelete)
	}
}
