package index

import (
	"bytes"
	"math"
	"slices"

	"github.com/dosmark/tidemark/internal/model/lease"
)

const (
	// latestCursor selects the newest revision of every key.
	latestCursor = math.MaxUint64
	// countBudget bounds the leaves and items that one call of Count reads.
	countBudget = 512
	// BeforeAnyDeadline is a value of the TTL clock at which no key has expired.
	BeforeAnyDeadline lease.Milliseconds = -1
)

// Interval is the keys from Start up to, but not including, End. A nil End
// means no upper bound.
type Interval struct {
	Start, End []byte
}

// Visitor receives a live key and its revision. Both are valid only during the
// call, and must not be modified.
type Visitor func(key []byte, revision *Revision)

// Scan visits, in key order, the keys that are live at cursor among the first
// maxItems (descending: the last) of interval. It removes what it covered from
// interval, and reports whether nothing remains.
func (x *Index) Scan(interval *Interval, cursor uint64, descending bool, maxItems int, visit Visitor) (done bool) {
	bounds := x.findBounds(interval)
	for i := range bounds.getLeafCount() {
		leafIndex := bounds.firstLeaf + i
		if descending {
			leafIndex = bounds.lastLeaf - i
		}
		items, order := bounds.getItems(x, leafIndex), slices.All[[]itemID]
		if length := min(len(items), maxItems+1); descending {
			items, order = items[len(items)-length:], slices.Backward
		} else {
			items = items[:length]
		}
		x.prefetchItems(items)
		for _, id := range order(items) {
			s := x.items.getItem(id)
			key := s.getKey()
			if maxItems--; maxItems < 0 {
				interval.resumeAt(key, descending)
				return false
			}
			if revision := x.findLiveRevision(s, cursor); revision != nil {
				visit(key, revision)
			}
		}
	}
	return true
}

// FindKeyAfter returns a copy of the key that is itemCount items after start, or nil if there
// is none. Deleted keys with history count too, so at no retained cursor do more keys lie between the two.
func (x *Index) FindKeyAfter(start []byte, itemCount int) []byte {
	leafIndex, itemIndex := x.findPosition(start)
	itemIndex += itemCount
	for _, l := range x.leaves[leafIndex:] {
		if itemIndex < len(l.items) {
			return bytes.Clone(x.getKey(l.items[itemIndex]))
		}
		itemIndex -= len(l.items)
	}
	return nil
}

// Count returns the number of keys in a prefix of interval that are live at cursor, and have not
// expired when the TTL clock reads now. It removes that prefix from interval, and reports whether nothing remains.
// A leaf without TTLs, in which no key was created or deleted after cursor, is counted without reading its items.
func (x *Index) Count(interval *Interval, cursor uint64, now lease.Milliseconds) (count int, done bool) {
	bounds, budget := x.findBounds(interval), countBudget
	for leafIndex := bounds.firstLeaf; leafIndex <= bounds.lastLeaf; leafIndex++ {
		l, items := x.leaves[leafIndex], bounds.getItems(x, leafIndex)
		if budget <= 0 {
			interval.resumeAt(l.lowerBound, false)
			return count, false
		}
		if len(items) == len(l.items) && l.changedAt <= cursor && (l.ttlCount == 0 || now == BeforeAnyDeadline) {
			count += l.liveCount
			budget--
		} else {
			count += x.countLiveItems(items, cursor, now)
			budget -= len(items)
		}
	}
	return count, true
}

func (x *Index) countLiveItems(items []itemID, cursor uint64, now lease.Milliseconds) (count int) {
	x.prefetchItems(items)
	for _, id := range items {
		revision := x.findLiveRevision(x.items.getItem(id), cursor)
		if revision == nil {
			continue
		}
		if !revision.hasLease || !lease.HasExpired(x.leases.byRevision[revisionID{id, revision.Version}], now) {
			count++
		}
	}
	return count
}

// resumeAt narrows the interval so that key is the next one to be visited.
func (interval *Interval) resumeAt(key []byte, descending bool) {
	if descending {
		interval.End = slices.Concat(key, []byte{0})
	} else {
		interval.Start = bytes.Clone(key)
	}
}

// bounds is an Interval resolved to positions in the leaves.
type bounds struct {
	firstLeaf, startItem int
	lastLeaf, endItem    int
}

func (x *Index) findBounds(interval *Interval) (b bounds) {
	b.firstLeaf, b.startItem = x.findPosition(interval.Start)
	switch {
	case interval.End == nil:
		b.lastLeaf = len(x.leaves) - 1
		b.endItem = len(x.leaves[b.lastLeaf].items)
	case bytes.Compare(interval.End, interval.Start) <= 0:
		b.lastLeaf, b.endItem = b.firstLeaf, b.startItem
	default:
		b.lastLeaf, b.endItem = x.findPosition(interval.End)
	}
	return b
}

func (b bounds) getLeafCount() int { return b.lastLeaf - b.firstLeaf + 1 }

// getItems returns the items of one leaf that lie within the bounds.
func (b bounds) getItems(x *Index, leafIndex int) []itemID {
	items := x.leaves[leafIndex].items
	if leafIndex == b.lastLeaf {
		items = items[:b.endItem]
	}
	if leafIndex == b.firstLeaf {
		items = items[b.startItem:]
	}
	return items
}
