package service

import (
	"bytes"
	"iter"
	"slices"

	"github.com/dosmark/tidemark/internal/model/kv"
)

// watchGroup holds the watches of one range, so that a key is matched once for all of them.
type watchGroup struct {
	keys    kv.Range
	watches map[*Watch]struct{}
	// matched spans the changes that have not been marked in watches yet.
	matched cursorSpan
}

func (g *watchGroup) markWatches() {
	for watch := range g.watches {
		watch.markPending(g.matched)
	}
	g.matched = cursorSpan{}
}

func (g *watchGroup) notifyWatches() {
	for watch := range g.watches {
		watch.onReady()
	}
}

// rangeIndex finds the watched ranges that contain a key. It files each range
// under the prefix that all its keys share, so a match costs one map lookup for
// each distinct prefix length, however many watches there are. The zero value is empty.
type rangeIndex struct {
	// levels is sorted by prefixLength, and has no empty level.
	levels []prefixLevel
}

type prefixLevel struct {
	prefixLength   int
	groupsByPrefix map[string][]*watchGroup
}

// getSharedPrefix returns a prefix of every key in keys.
func getSharedPrefix(keys kv.Range) []byte {
	if keys.IsSingleKey() || bytes.Equal(keys.End, kv.NewPrefixRange(keys.Key).End) && !keys.IsUnbounded() {
		return keys.Key
	}
	length := 0
	for !keys.IsUnbounded() && length < min(len(keys.Key), len(keys.End)) && keys.Key[length] == keys.End[length] {
		length++
	}
	return keys.Key[:length]
}

func (x *rangeIndex) isEmpty() bool { return len(x.levels) == 0 }

func (x *rangeIndex) findLevel(prefix []byte) (index int, exists bool) {
	return slices.BinarySearchFunc(x.levels, len(prefix), func(level prefixLevel, length int) int { return level.prefixLength - length })
}

func findGroup(groups []*watchGroup, keys kv.Range) int {
	return slices.IndexFunc(groups, func(group *watchGroup) bool {
		return bytes.Equal(group.keys.Key, keys.Key) && bytes.Equal(group.keys.End, keys.End)
	})
}

func (x *rangeIndex) addWatch(watch *Watch) {
	prefix := getSharedPrefix(watch.keys)
	levelIndex, exists := x.findLevel(prefix)
	if !exists {
		x.levels = slices.Insert(x.levels, levelIndex, prefixLevel{len(prefix), map[string][]*watchGroup{}})
	}
	groupsByPrefix := x.levels[levelIndex].groupsByPrefix
	groups := groupsByPrefix[string(prefix)]
	if i := findGroup(groups, watch.keys); i >= 0 {
		groups[i].watches[watch] = struct{}{}
	} else {
		groupsByPrefix[string(prefix)] = append(groups, &watchGroup{keys: watch.keys, watches: map[*Watch]struct{}{watch: {}}})
	}
}

func (x *rangeIndex) removeWatch(watch *Watch) {
	prefix := getSharedPrefix(watch.keys)
	levelIndex, _ := x.findLevel(prefix)
	groupsByPrefix := x.levels[levelIndex].groupsByPrefix
	groups := groupsByPrefix[string(prefix)]
	i := findGroup(groups, watch.keys)
	delete(groups[i].watches, watch)
	switch {
	case len(groups[i].watches) > 0:
	case len(groups) > 1:
		groupsByPrefix[string(prefix)] = slices.Delete(groups, i, i+1)
	case len(groupsByPrefix) > 1:
		delete(groupsByPrefix, string(prefix))
	default:
		x.levels = slices.Delete(x.levels, levelIndex, levelIndex+1)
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
	for _, level := range x.levels {
		if level.prefixLength > len(key) {
			break
		}
		for _, group := range level.groupsByPrefix[string(key[:level.prefixLength])] {
			if !group.keys.ContainsKey(key) {
				continue
			}
			if group.matched.isEmpty() {
				matched = append(matched, group)
			}
			group.matched.includeSpan(cursorSpan{cursor, cursor})
		}
	}
	return matched
}

func (x *rangeIndex) getWatches() iter.Seq[*Watch] {
	return func(yield func(*Watch) bool) {
		for _, level := range x.levels {
			for _, groups := range level.groupsByPrefix {
				for _, group := range groups {
					for watch := range group.watches {
						if !yield(watch) {
							return
						}
					}
				}
			}
		}
	}
}
