package index

import "runtime"

// GroupLength is the most keys that one call prefetches.
//
// The index is far larger than the processor's caches, so its speed is set by
// cache misses. A miss that depends on the previous one costs about 20 times as
// much as one of many independent misses, which the processor overlaps. The
// functions here take the misses of a whole group in a few passes of independent
// loads. They have no other effect.
const GroupLength = 64

// PrefetchKeys prepares for lookups of count keys, at most GroupLength.
func (x *Index) PrefetchKeys(count int, getKey func(i int) []byte) {
	var ids [GroupLength]itemID
	x.prefetchKeys(ids[:count], getKey)
}

// PrefetchUpdates prepares for Set of count keys, at most GroupLength.
func (x *Index) PrefetchUpdates(count int, getKey func(i int) []byte) {
	var ids [GroupLength]itemID
	x.prefetchKeys(ids[:count], getKey)
	var links [GroupLength]historyID
	for i, id := range ids[:count] {
		links[i] = x.items.getItem(id).previous
	}
	for range 2 { // appendHistory reads the previous entry, and then the target of its jump.
		for i, link := range links[:count] {
			if entry := x.getHistoryEntry(link); entry != nil {
				links[i] = link - historyID(entry.jumpDistance)
			}
		}
	}
}

// PrefetchValues prepares for GetValue of count IDs, at most GroupLength.
func (x *Index) PrefetchValues(count int, getID func(i int) ValueID) {
	var ids [GroupLength]itemID
	for i := range count {
		ids[i] = getID(i).item
	}
	var sum uint64
	for _, id := range ids[:count] {
		sum += x.items.usages[id/chunkWordCount].starts[id%chunkWordCount/64]
	}
	runtime.KeepAlive(sum)
	x.prefetchItems(ids[:count])
}

// prefetchKeys sets ids to the items that the keys probably have.
func (x *Index) prefetchKeys(ids []itemID, getKey func(i int) []byte) {
	var hashes [GroupLength]uint64
	for i := range ids {
		hashes[i] = x.hashKey(getKey(i))
	}
	x.table.Prefetch(hashes[:len(ids)])
	for i := range ids {
		ids[i] = x.table.Find(hashes[i], func(itemID) bool { return true })
	}
	x.prefetchItems(ids)
}

// prefetchItems loads the two or three cache lines that an item with a short key spans.
func (x *Index) prefetchItems(ids []itemID) {
	const lineWordCount, itemWordCount = 8, 14
	var sum uint64
	for _, id := range ids {
		chunk := x.items.chunks[id/chunkWordCount]
		sum += chunk[id%chunkWordCount] + chunk[(id+lineWordCount)%chunkWordCount] + chunk[(id+itemWordCount-1)%chunkWordCount]
	}
	runtime.KeepAlive(sum)
}
