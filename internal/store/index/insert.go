package index

import (
	"bytes"
	"runtime"
)

// Position is where a new key belongs in the ordered leaves. It is only ever a hint.
type Position struct{ leafIndex, itemIndex int }

// Search is memory that FindPositions reuses. The zero value is ready to use.
type Search struct {
	positions [GroupLength]Position
	middles   [GroupLength]int
	elements  [GroupLength][]byte
}

// FindPositions returns a hint for Set of each key, at most GroupLength. It does not modify the
// index, and is faster than the searches that Set would make. The result is valid until search is used again.
func (x *Index) FindPositions(search *Search, keys [][]byte) []Position {
	positions := search.positions[:len(keys)]
	var leafCounts, itemCounts [GroupLength]int
	for i := range keys {
		leafCounts[i] = len(x.leaves)
	}
	search.runSearches(keys, &leafCounts, func(indexes []int, elements [][]byte) {
		for i, index := range indexes {
			elements[i] = x.leaves[index].lowerBound
		}
	})
	for i := range keys {
		positions[i].leafIndex = leafCounts[i] - 1
		itemCounts[i] = len(x.leaves[positions[i].leafIndex].items)
	}
	search.runSearches(keys, &itemCounts, func(indexes []int, elements [][]byte) {
		var ids [GroupLength]itemID
		for i, index := range indexes {
			if items := x.leaves[positions[i].leafIndex].items; len(items) > 0 {
				ids[i] = items[index]
			}
		}
		x.prefetchItems(ids[:len(indexes)])
		for i := range indexes {
			elements[i] = x.getKey(ids[i])
		}
	})
	for i := range keys {
		positions[i].itemIndex = itemCounts[i]
	}
	return positions
}

// runSearches runs one binary search for each key, in a sorted list of counts[i] elements, and
// replaces that count by the number of elements up to the key. The searches advance in
// lockstep, so that the cache misses of one level overlap. getElements sets the element at
// each index, which is 0 for a search that has ended.
func (s *Search) runSearches(keys [][]byte, counts *[GroupLength]int, getElements func(indexes []int, elements [][]byte)) {
	var lows [GroupLength]int
	middles, elements := s.middles[:len(keys)], s.elements[:len(keys)]
	for isDone := false; !isDone; {
		for i := range keys {
			if lows[i] < counts[i] {
				middles[i] = (lows[i] + counts[i]) / 2
			} else {
				middles[i] = 0
			}
		}
		getElements(middles, elements)
		var sum byte
		for _, element := range elements {
			if len(element) > 0 {
				sum += element[0]
			}
		}
		runtime.KeepAlive(sum)
		isDone = true
		for i, key := range keys {
			if lows[i] == counts[i] {
				continue
			}
			if bytes.Compare(elements[i], key) <= 0 {
				lows[i] = middles[i] + 1
			} else {
				counts[i] = middles[i]
			}
			isDone = false
		}
	}
}

// insertOrdered adds the item of a new key to the leaves. hint may be wrong, as it is after
// an insertion nearby. Keys that arrive in order go right after the previous one instead.
func (x *Index) insertOrdered(key []byte, id itemID, hint Position) {
	if !x.isPositionOf(key, hint) {
		if hint = x.afterInsertion; !x.isPositionOf(key, hint) {
			hint.leafIndex, hint.itemIndex = x.findPosition(key)
		}
	}
	x.insertAt(hint.leafIndex, hint.itemIndex, id)
	x.afterInsertion = Position{hint.leafIndex, hint.itemIndex + 1}
}

// isPositionOf reports whether key, which is absent, lies between the neighbours of p.
func (x *Index) isPositionOf(key []byte, p Position) bool {
	if p.leafIndex >= len(x.leaves) || p.itemIndex > len(x.leaves[p.leafIndex].items) {
		return false
	}
	l := x.leaves[p.leafIndex]
	lowerBound := l.lowerBound
	if p.itemIndex > 0 {
		lowerBound = x.getKey(l.items[p.itemIndex-1])
	}
	switch {
	case bytes.Compare(lowerBound, key) > 0:
		return false
	case p.itemIndex < len(l.items):
		return bytes.Compare(key, x.getKey(l.items[p.itemIndex])) < 0
	default:
		return p.leafIndex == len(x.leaves)-1 || bytes.Compare(key, x.leaves[p.leafIndex+1].lowerBound) < 0
	}
}
