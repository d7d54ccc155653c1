package service

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/kv"
)

// watchGroup holds the watches of one range, so that a key is matched once for all of them.
type watchGroup struct {
	watches []*Watch
	// matched spans the changes that have not been marked in watches yet.
	matched cursorSpan
	// isSorted is true if watches has not changed since sortWatches.
	isSorted bool
}

// sortWatches puts the watches of each connection together. They are then woken together, so that one write to the socket carries many.
func (g *watchGroup) sortWatches() {
	if g.isSorted {
		return
	}
	slices.SortFunc(g.watches, func(a, b *Watch) int { return cmp.Compare(a.connectionID, b.connectionID) })
	for index, watch := range g.watches {
		watch.groupIndex = index
	}
	g.isSorted = true
}

// recordChanges appends g to matched if it had no change yet. g may be nil.
func (g *watchGroup) recordChanges(matched []*watchGroup, span cursorSpan) []*watchGroup {
	if g == nil {
		return matched
	}
	if g.matched.isEmpty() {
		matched = append(matched, g)
	}
	g.matched.includeSpan(span)
	return matched
}

// maxHashedLength bounds the distinct prefix lengths, each of which costs a match one map lookup.
const maxHashedLength = 128

// rangeIndex finds the watched ranges that contain a key, however many there are. Single keys
// and prefixes are in hash tables, and all other ranges in an interval tree, which is slower.
type rangeIndex struct {
	groups          map[rangeBounds]*watchGroup
	byKey, byPrefix map[string]*watchGroup
	// prefixLengths holds, in order, each length for which prefixCounts is not 0.
	prefixLengths []int
	prefixCounts  [maxHashedLength + 1]int
	intervals     *rangeTree
}

type rangeBounds struct{ key, end string }

func getBounds(keys kv.Range) rangeBounds { return rangeBounds{string(keys.Key), string(keys.End)} }

func newRangeIndex() *rangeIndex {
	return &rangeIndex{groups: map[rangeBounds]*watchGroup{}, byKey: map[string]*watchGroup{}, byPrefix: map[string]*watchGroup{}}
}

func (x *rangeIndex) isEmpty() bool { return len(x.groups) == 0 }

func (x *rangeIndex) addWatch(watch *Watch) {
	keys := watch.keys
	group := cmp.Or(x.groups[getBounds(keys)], new(watchGroup))
	watch.group, watch.groupIndex = group, len(group.watches)
	group.watches, group.isSorted = append(group.watches, watch), false
	if len(group.watches) > 1 {
		return
	}
	x.groups[getBounds(keys)] = group
	switch {
	case keys.IsSingleKey():
		x.byKey[string(keys.Key)] = group
	case isHashedPrefix(keys):
		x.byPrefix[string(keys.Key)] = group
		x.countPrefix(len(keys.Key), 1)
	default:
		x.intervals = x.intervals.addRange(keys, group)
	}
}

func (x *rangeIndex) removeWatch(watch *Watch) {
	keys, group := watch.keys, watch.group
	lastIndex := len(group.watches) - 1
	moved := group.watches[lastIndex]
	group.watches[watch.groupIndex], moved.groupIndex = moved, watch.groupIndex
	group.watches, group.isSorted = slices.Delete(group.watches, lastIndex, lastIndex+1), false
	if lastIndex > 0 {
		return
	}
	delete(x.groups, getBounds(keys))
	switch {
	case keys.IsSingleKey():
		delete(x.byKey, string(keys.Key))
	case isHashedPrefix(keys):
		delete(x.byPrefix, string(keys.Key))
		x.countPrefix(len(keys.Key), -1)
	default:
		x.intervals = x.intervals.removeRange(keys)
	}
}

func isHashedPrefix(keys kv.Range) bool {
	return len(keys.Key) <= maxHashedLength && bytes.Equal(keys.End, kv.NewPrefixRange(keys.Key).End)
}

func (x *rangeIndex) countPrefix(length, delta int) {
	x.prefixCounts[length] += delta
	x.prefixLengths = x.prefixLengths[:0]
	for length, count := range x.prefixCounts {
		if count > 0 {
			x.prefixLengths = append(x.prefixLengths, length)
		}
	}
}

// matchBlocks records the changes of blocks in the groups that contain their keys, and returns those groups.
// Its time follows the number of changes plus that of ranges, and not their product.
func (x *rangeIndex) matchBlocks(blocks []*changeBlock) (matched []*watchGroup) {
	var keys [][]byte
	for _, block := range blocks {
		for _, chunk := range block.chunks {
			for i := range chunk.changes {
				matched = x.matchHashed(matched, &chunk.changes[i])
				if x.intervals != nil {
					keys = append(keys, chunk.changes[i].Key)
				}
			}
		}
	}
	if len(keys) == 0 {
		return matched
	}
	// A span may hold other changes too, which its watches skip.
	span := cursorSpan{blocks[0].afterCursor + 1, blocks[len(blocks)-1].lastCursor}
	slices.SortFunc(keys, bytes.Compare)
	x.intervals.visitContaining(keys, func(group *watchGroup) { matched = group.recordChanges(matched, span) })
	return matched
}

func (x *rangeIndex) matchHashed(matched []*watchGroup, c *batch.SavedChange) []*watchGroup {
	span := cursorSpan{c.Cursor, c.Cursor}
	matched = x.byKey[string(c.Key)].recordChanges(matched, span)
	for _, length := range x.prefixLengths {
		if length <= len(c.Key) {
			matched = x.byPrefix[string(c.Key[:length])].recordChanges(matched, span)
		}
	}
	return matched
}

func (x *rangeIndex) listWatches() (watches []*Watch) {
	for _, group := range x.groups {
		watches = append(watches, group.watches...)
	}
	return watches
}
