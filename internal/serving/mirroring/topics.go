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

// topicIndex finds the topics of a key. The zero value is empty.
type topicIndex struct{ topics btree.Map[string, *topic] }

func (x *topicIndex) addInterest(added *interest, prefix []byte) {
	existing, isFound := x.topics.Get(string(prefix))
	if !isFound {
		existing = &topic{prefix: string(prefix)}
		x.topics.Set(existing.prefix, existing)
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
		x.topics.Delete(removed.topic.prefix)
	}
}

// appendMatches appends each topic that is a prefix of key. Every such topic is also
// a prefix of the last topic up to key, so each search leaves a shorter string to look for.
func (x *topicIndex) appendMatches(matches []*topic, key string) []*topic {
	for {
		var last *topic
		x.topics.Descend(key, func(_ string, found *topic) bool {
			last = found
			return false
		})
		switch {
		case last == nil:
			return matches
		case last.prefix == "":
			return append(matches, last)
		case strings.HasPrefix(key, last.prefix):
			matches, key = append(matches, last), key[:len(last.prefix)-1]
		default:
			key = key[:countCommonBytes(key, last.prefix)]
		}
	}
}

func countCommonBytes(a, b string) (count int) {
	for count < min(len(a), len(b)) && a[count] == b[count] {
		count++
	}
	return count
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
