package mirroring

import (
	"bytes"
	"fmt"
	"slices"
	"strings"

	"github.com/tidwall/btree"

	"github.com/dosmark/tidemark/internal/model/kv"
)

// The limits of api.SubscribeStart.Prefixes.
const (
	MaxPrefixCount     = 5000
	MaxTotalPrefixSize = 1 << 20
)

// topic is a prefix that some mirror holds.
type topic struct {
	prefix    string
	interests []*interest
	// open is the run that the step in progress adds to, or nil.
	open *run
}

// interest joins one subscription and one topic.
type interest struct {
	subscription *Subscription
	topic        *topic
	// topicIndex is the index of the interest in topic.interests.
	topicIndex int
	// lastChangeIndex is 0, or the index of a step that has changed the topic and that the mirror has not acknowledged.
	// The mirror is then only known to have the topic's keys as of confirmed.
	lastChangeIndex uint64
	confirmed       position
}

// topicIndex finds the topics of a key with one hash lookup for each length that a prefix has. The zero value is empty.
type topicIndex struct {
	topics map[string]*topic
	// lengthCounts holds the number of topics with each length of prefix.
	lengthCounts btree.Map[int, int]
}

func (x *topicIndex) addInterest(added *interest, prefix []byte) {
	existing, isFound := x.topics[string(prefix)]
	if !isFound {
		if x.topics == nil {
			x.topics = map[string]*topic{}
		}
		existing = &topic{prefix: string(prefix)}
		x.topics[existing.prefix] = existing
		x.addLengthCount(len(prefix), 1)
	}
	added.topic, added.topicIndex = existing, len(existing.interests)
	existing.interests = append(existing.interests, added)
}

func (x *topicIndex) removeInterest(removed *interest) {
	interests := removed.topic.interests
	lastIndex := len(interests) - 1
	interests[lastIndex].topicIndex = removed.topicIndex
	interests[removed.topicIndex], interests[lastIndex] = interests[lastIndex], nil
	removed.topic.interests = interests[:lastIndex]
	if lastIndex == 0 {
		delete(x.topics, removed.topic.prefix)
		x.addLengthCount(len(removed.topic.prefix), -1)
	}
}

func (x *topicIndex) addLengthCount(length, delta int) {
	count, _ := x.lengthCounts.Delete(length)
	if count+delta > 0 {
		x.lengthCounts.Set(length, count+delta)
	}
}

// appendMatches appends each topic that is a prefix of key, the longest first.
func (x *topicIndex) appendMatches(matches []*topic, key []byte) []*topic {
	x.lengthCounts.Descend(len(key), func(length, _ int) bool {
		if found := x.topics[string(key[:length])]; found != nil {
			matches = append(matches, found)
		}
		return true
	})
	return matches
}

// NormalizePrefixes returns prefixes in order, without those that another one covers.
func NormalizePrefixes(prefixes [][]byte) (disjoint [][]byte, _ error) {
	if len(prefixes) == 0 || len(prefixes) > MaxPrefixCount {
		return nil, fmt.Errorf("%w: it has %d prefixes, expected from 1 to %d", ErrInvalid, len(prefixes), MaxPrefixCount)
	}
	totalSize := 0
	for _, prefix := range slices.SortedFunc(slices.Values(prefixes), bytes.Compare) {
		totalSize += len(prefix)
		if len(prefix) > kv.MaxKeySize || totalSize > MaxTotalPrefixSize {
			return nil, fmt.Errorf("%w: a prefix may have %d bytes, and all prefixes together %d", ErrInvalid, kv.MaxKeySize, MaxTotalPrefixSize)
		}
		if len(disjoint) == 0 || !bytes.HasPrefix(prefix, disjoint[len(disjoint)-1]) {
			disjoint = append(disjoint, prefix)
		}
	}
	return disjoint, nil
}

// overlapsPrefix reports whether the mirror holds a key that starts with prefix.
func (s *Subscription) overlapsPrefix(prefix string) bool {
	index, _ := slices.BinarySearchFunc(s.interests, prefix, func(held interest, prefix string) int { return strings.Compare(held.topic.prefix, prefix) })
	return index < len(s.interests) && strings.HasPrefix(s.interests[index].topic.prefix, prefix) ||
		index > 0 && strings.HasPrefix(prefix, s.interests[index-1].topic.prefix)
}
