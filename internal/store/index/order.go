package index

import (
	"bytes"
	"slices"
	"sort"

	"github.com/dosmark/tidemark/internal/model/lease"
)

const (
	maxLeafItems = 256
	// searchStride is the square root of maxLeafItems: a search reads every
	// searchStride-th item in one round of cache misses, and one stride in another.
	searchStride = 16
)

// leaf is a node of a two-level B+tree whose root is Index.leaves. It holds the
// items with keys from lowerBound up to the next leaf's lowerBound.
type leaf struct {
	lowerBound []byte
	items      []itemID // sorted by key; includes deleted keys that have history
	// At every cursor from changedAt on, liveCount keys are live, and ttlCount of those have a TTL deadline.
	liveCount, ttlCount int
	changedAt           uint64
}

func newLeaf(lowerBound []byte) *leaf {
	return &leaf{lowerBound: bytes.Clone(lowerBound), items: make([]itemID, 0, maxLeafItems)}
}

// recordExistenceChange accounts for a revision that creates or deletes a key.
func (l *leaf) recordExistenceChange(revision *Revision) {
	if revision.IsLive() {
		l.liveCount++
	} else {
		l.liveCount--
	}
	l.changedAt = max(l.changedAt, revision.Version)
}

// findLeaf returns the index of the leaf that key belongs to.
func (x *Index) findLeaf(key []byte) int {
	return sort.Search(len(x.leaves), func(i int) bool { return bytes.Compare(x.leaves[i].lowerBound, key) > 0 }) - 1
}

// findChangedLeaf returns the leaf of key. It spares the search for the consecutive keys of a range delete.
func (x *Index) findChangedLeaf(key []byte) *leaf {
	startsAfterKey := func(i int) bool { return i >= len(x.leaves) || bytes.Compare(x.leaves[i].lowerBound, key) > 0 }
	if startsAfterKey(x.changedLeafIndex) || !startsAfterKey(x.changedLeafIndex+1) {
		x.changedLeafIndex = x.findLeaf(key)
	}
	return x.leaves[x.changedLeafIndex]
}

// findPosition returns the leaf of key, and the index in it of the first item
// whose key is not less than key.
func (x *Index) findPosition(key []byte) (leafIndex, itemIndex int) {
	leafIndex = x.findLeaf(key)
	items := x.leaves[leafIndex].items
	samples := make([]itemID, 0, searchStride)
	for i := searchStride - 1; i < len(items); i += searchStride {
		samples = append(samples, items[i])
	}
	start := x.searchItems(samples, key) * searchStride
	return leafIndex, start + x.searchItems(items[start:min(start+searchStride, len(items))], key)
}

func (x *Index) searchItems(items []itemID, key []byte) int {
	x.prefetchItems(items)
	return sort.Search(len(items), func(i int) bool { return bytes.Compare(x.getKey(items[i]), key) >= 0 })
}

func (x *Index) insertAt(leafIndex, itemIndex int, id itemID) {
	l := x.leaves[leafIndex]
	l.items = slices.Insert(l.items, itemIndex, id)
	l.recordExistenceChange(&x.items.getItem(id).revision)
	if len(l.items) < maxLeafItems {
		return
	}
	splitIndex := maxLeafItems / 2
	if leafIndex == len(x.leaves)-1 && itemIndex == maxLeafItems-1 {
		splitIndex = itemIndex // Keys that arrive in order leave full leaves behind.
	}
	right := newLeaf(x.getKey(l.items[splitIndex]))
	right.items, l.items = append(right.items, l.items[splitIndex:]...), l.items[:splitIndex]
	right.liveCount, right.changedAt = x.countLiveItems(right.items, latestCursor, BeforeAnyDeadline), l.changedAt
	if l.ttlCount > 0 {
		right.ttlCount = right.liveCount - x.countLiveItems(right.items, latestCursor, lease.EndOfTime)
	}
	l.liveCount -= right.liveCount
	l.ttlCount -= right.ttlCount
	x.leaves = slices.Insert(x.leaves, leafIndex+1, right)
}

// removeOrdered removes a deleted key, and merges its leaf with a neighbour if
// the two are sparse.
func (x *Index) removeOrdered(key []byte) {
	leafIndex, itemIndex := x.findPosition(key)
	l := x.leaves[leafIndex]
	l.items = slices.Delete(l.items, itemIndex, itemIndex+1)
	x.mergeWithPrevious(leafIndex + 1)
	x.mergeWithPrevious(leafIndex)
}

func (x *Index) mergeWithPrevious(leafIndex int) {
	if leafIndex == 0 || leafIndex == len(x.leaves) {
		return
	}
	left, right := x.leaves[leafIndex-1], x.leaves[leafIndex]
	if len(left.items)+len(right.items) > maxLeafItems/2 {
		return
	}
	left.items = append(left.items, right.items...)
	left.liveCount += right.liveCount
	left.ttlCount += right.ttlCount
	left.changedAt = max(left.changedAt, right.changedAt)
	x.leaves = slices.Delete(x.leaves, leafIndex, leafIndex+1)
}
