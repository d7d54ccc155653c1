// Package hashtable provides a pointer-free hash table that refers to entries
// stored elsewhere. It needs 11 to 21 bytes for each entry and one cache miss
// for each lookup.
package hashtable

import "runtime"

const (
	// shardCount bounds the pause for rehashing: shards grow one at a time, and
	// each holds about 20,000 of 20 million entries.
	shardCount     = 1024
	minBucketCount = 8
)

// Table maps hashes to non-zero references, by linear probing. The high half of
// a hash selects the shard, and the low half the home bucket within it. The zero
// value is empty.
type Table[Ref ~uint32] struct {
	shards [shardCount]shard[Ref]
}

type shard[Ref ~uint32] struct {
	buckets   []bucket[Ref] // the length is 0 or a power of two; at most 3/4 are used
	usedCount int
}

// bucket keeps the hash, so that neither probing nor rehashing reads other entries.
type bucket[Ref ~uint32] struct {
	hash uint32
	ref  Ref // 0 if the bucket is empty
}

func getShardIndex(hash uint64) uint64 { return hash >> 32 % shardCount }

func (t *Table[Ref]) getShard(hash uint64) *shard[Ref] { return &t.shards[getShardIndex(hash)] }

// Find returns the reference with this hash for which matches is true, or 0.
func (t *Table[Ref]) Find(hash uint64, matches func(Ref) bool) Ref {
	buckets := t.getShard(hash).buckets
	if len(buckets) == 0 {
		return 0
	}
	mask := uint32(len(buckets) - 1)
	for i := uint32(hash) & mask; ; i = (i + 1) & mask {
		if b := buckets[i]; b.ref == 0 || (b.hash == uint32(hash) && matches(b.ref)) {
			return b.ref
		}
	}
}

// Prefetch loads the home buckets of hashes into the processor's cache, in parallel.
func (t *Table[Ref]) Prefetch(hashes []uint64) {
	var sum Ref
	for _, hash := range hashes {
		if buckets := t.getShard(hash).buckets; len(buckets) > 0 {
			sum += buckets[uint32(hash)&uint32(len(buckets)-1)].ref
		}
	}
	runtime.KeepAlive(sum)
}

// Insert adds ref, which must not be 0.
func (t *Table[Ref]) Insert(hash uint64, ref Ref) {
	s := t.getShard(hash)
	if s.usedCount++; s.usedCount*4 > len(s.buckets)*3 {
		s.growBuckets()
	}
	s.storeBucket(bucket[Ref]{hash: uint32(hash), ref: ref})
}

// Remove deletes ref, which must be present. It reinserts the rest of the probe
// sequence, so the table needs no tombstones.
func (t *Table[Ref]) Remove(hash uint64, ref Ref) {
	s := t.getShard(hash)
	mask := uint32(len(s.buckets) - 1)
	i := uint32(hash) & mask
	for s.buckets[i].ref != ref {
		i = (i + 1) & mask
	}
	s.buckets[i] = bucket[Ref]{}
	s.usedCount--
	for i = (i + 1) & mask; s.buckets[i].ref != 0; i = (i + 1) & mask {
		displaced := s.buckets[i]
		s.buckets[i] = bucket[Ref]{}
		s.storeBucket(displaced)
	}
}

func (s *shard[Ref]) growBuckets() {
	previous := s.buckets
	s.buckets = make([]bucket[Ref], max(minBucketCount, 2*len(previous)))
	for _, b := range previous {
		if b.ref != 0 {
			s.storeBucket(b)
		}
	}
}

func (s *shard[Ref]) storeBucket(b bucket[Ref]) {
	mask := uint32(len(s.buckets) - 1)
	i := b.hash & mask
	for s.buckets[i].ref != 0 {
		i = (i + 1) & mask
	}
	s.buckets[i] = b
}
