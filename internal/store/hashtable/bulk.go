package hashtable

import (
	"math/bits"

	"github.com/dosmark/tidemark/internal/platform/syncutil"
)

// Entries collects references by shard, for Build. The zero value is empty.
type Entries[Ref ~uint32] struct {
	shards [shardCount][]bucket[Ref]
}

// Add appends ref, which must not be 0.
func (e *Entries[Ref]) Add(hash uint64, ref Ref) {
	shard := &e.shards[getShardIndex(hash)]
	*shard = append(*shard, bucket[Ref]{hash: uint32(hash), ref: ref})
}

// Build fills an empty table from lists, on one goroutine for each list. It allocates each
// shard at its final size and fills it while it is in the processor's cache.
func (t *Table[Ref]) Build(lists []*Entries[Ref]) {
	syncutil.RunTasks(len(lists), shardCount, func(_, shardIndex int) {
		s := &t.shards[shardIndex]
		for _, list := range lists {
			s.usedCount += len(list.shards[shardIndex])
		}
		if s.usedCount == 0 {
			return
		}
		minCount := (s.usedCount*4 + 2) / 3
		s.buckets = make([]bucket[Ref], max(minBucketCount, 1<<bits.Len(uint(minCount-1))))
		for _, list := range lists {
			for _, b := range list.shards[shardIndex] {
				s.storeBucket(b)
			}
		}
	})
}
