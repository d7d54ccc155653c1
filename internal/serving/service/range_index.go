package service

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/dosmark/tidemark/internal/model/kv"
)

// watchGroup holds the watches of one range, so that a key is matched once for all of them.
type watchGroup struct {
	watches []*Watch
	// matched spans the changes that have not been marked in watches yet.
	matched cursorSpan
}

// recordChange appends g to matched if it had no change yet. g may be nil.
func (g *watchGroup) recordChange(matched []*watchGroup, cursor uint64) []*watchGroup {
	if g == nil {
		return matched
	}
	if g.matched.isEmpty() {
		matched = append(matched, g)
	}
	g.matched.includeSpan(cursorSpan{cursor, cursor})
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
	if group.watches = append(group.watches, watch); len(group.watches) > 1 {
		return
	}
	switch x.groups[getBounds(keys)] = group; {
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
	if group.watches = slices.Delete(group.watches, lastIndex, lastIndex+1); lastIndex > 0 {
		return
	}
	switch delete(x.groups, getBounds(keys)); {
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

// matchBlock is matchKey for each change in block.
func (x *rangeIndex) matchBlock(matched []*watchGroup, block *changeBlock) []*watchGroup {
	for _, chunk := range block.chunks {
		for i := range chunk.changes {
			matched = x.matchKey(matched, chunk.changes[i].Key, chunk.changes[i].cursor)
		}
	}
	return matched
}

// matchKey records a change of key at cursor in the groups that contain key.
// It appends those that had no change yet to matched.
func (x *rangeIndex) matchKey(matched []*watchGroup, key []byte, cursor uint64) []*watchGroup {
	matched = x.byKey[string(key)].recordChange(matched, cursor)
	for _, length := range x.prefixLengths {
		if length <= len(key) {
			matched = x.byPrefix[string(key[:length])].recordChange(matched, cursor)
		}
	}
	return x.intervals.matchKey(matched, key, cursor)
}

func (x *rangeIndex) listWatches() (watches []*Watch) {
	for _, group := range x.groups {
		watches = append(watches, group.watches...)
	}
	return watches
}
