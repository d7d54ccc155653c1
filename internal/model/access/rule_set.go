package access

import (
	"encoding/binary"
	"slices"
	"sort"
	"strings"
	"sync"

	"github.com/dosmark/tidemark/internal/model/kv"
)

const (
	// minIndexedSize is that of the shortest list whose search pays for the lookup of its index.
	minIndexedSize = 512
	// maxIndexCacheSize bounds the bytes of the lists and offsets in indexCache.
	maxIndexCacheSize = 8 << 20
	offsetSize        = 4
)

// ruleSet is a list in which a check takes logarithmic time. Equal lists give equal sets.
type ruleSet struct {
	list ruleList
	// offsets is empty for a short list. Otherwise it has the big-endian offset in list
	// of each rule that no other one covers, in the order of compareRules.
	offsets string
}

// indexCache lets the writer alternate between clients without sorting their rules each time.
var indexCache struct {
	mutex sync.Mutex
	sets  map[ruleList]ruleSet
	size  int
}

func newRuleSet(list ruleList) ruleSet {
	if len(list) < minIndexedSize {
		return ruleSet{list: list}
	}
	indexCache.mutex.Lock()
	set, isCached := indexCache.sets[list]
	indexCache.mutex.Unlock()
	if isCached {
		return set
	}
	set = ruleSet{list, indexRules(list)}
	indexCache.mutex.Lock()
	defer indexCache.mutex.Unlock()
	if indexCache.sets == nil || indexCache.size > maxIndexCacheSize {
		indexCache.sets, indexCache.size = map[ruleList]ruleSet{}, 0
	}
	indexCache.sets[list] = set
	indexCache.size += len(list) + len(set.offsets)
	return set
}

func indexRules(list ruleList) string {
	type locatedRule struct {
		rule
		offset int
	}
	var rules []locatedRule
	for offset := 0; offset < len(list); {
		next, size := list[offset:].cutRule()
		if size == 0 {
			break
		}
		rules, offset = append(rules, locatedRule{next, offset}), offset+size
	}
	slices.SortFunc(rules, func(a, b locatedRule) int { return compareRules(a.rule, b.rule) })
	var offsets []byte
	var widest rule
	for i, next := range rules {
		if i == 0 || next.action != widest.action || !strings.HasPrefix(next.prefix, widest.prefix) {
			offsets, widest = binary.BigEndian.AppendUint32(offsets, uint32(next.offset)), next.rule
		}
	}
	return string(offsets)
}

// findLastRule returns the last indexed rule of an action for which isBefore holds, as it must for all earlier ones.
func (s ruleSet) findLastRule(requested action, isBefore func(prefix string) bool) (prefix string, isFound bool) {
	getRule := func(index int) rule {
		found, _ := s.list[binary.BigEndian.Uint32([]byte(s.offsets[index*offsetSize:][:offsetSize])):].cutRule()
		return found
	}
	count := sort.Search(len(s.offsets)/offsetSize, func(index int) bool {
		next := getRule(index)
		return next.action > requested || next.action == requested && !isBefore(next.prefix)
	})
	if count == 0 {
		return "", false
	}
	last := getRule(count - 1)
	return last.prefix, last.action == requested
}

// findWidestPrefix returns the shortest prefix of key on which a rule allows an action.
func (s ruleSet) findWidestPrefix(requested action, key []byte) (widest string, isFound bool) {
	isPrefix := func(prefix string) bool { return string(key[:min(len(key), len(prefix))]) == prefix }
	if s.offsets != "" {
		widest, isFound = s.findLastRule(requested, func(prefix string) bool { return prefix <= string(key) })
		return widest, isFound && isPrefix(widest)
	}
	for next := range s.list.listRules {
		if next.action == requested && (!isFound || len(next.prefix) < len(widest)) && isPrefix(next.prefix) {
			widest, isFound = next.prefix, true
		}
	}
	return widest, isFound
}

// coversRange reports whether one rule allows an action on all of keys.
func (s ruleSet) coversRange(requested action, keys kv.Range) bool {
	prefix, isFound := s.findWidestPrefix(requested, keys.Key)
	return isFound && (keys.IsSingleKey() || kv.NewPrefixRange(keys.Key[:len(prefix)]).ContainsRange(keys))
}

func (s ruleSet) hasAction(requested action) (isFound bool) {
	if s.offsets != "" {
		_, isFound = s.findLastRule(requested, func(string) bool { return true })
		return isFound
	}
	for next := range s.list.listRules {
		isFound = isFound || next.action == requested
	}
	return isFound
}
