package index

import "slices"

// ChangeList collects the cursors at which some keys changed, after AfterCursor and through LastCursor.
type ChangeList struct {
	// AfterCursor must not be below the trim point. ListChanges lowers LastCursor to keep Cursors within MaxCount, which must be at least 1.
	AfterCursor, LastCursor uint64
	MaxCount                int
	// Cursors is in no order, and may have duplicates.
	Cursors []uint64
}

// EstimateItemCount returns the number of keys in interval, those that are deleted but have history included, within about a factor of two.
func (x *Index) EstimateItemCount(interval *Interval) int {
	const meanLeafItemCount = 3 * maxLeafItems / 4
	bounds := x.findBounds(interval)
	if bounds.getLeafCount() == 1 {
		return bounds.endItem - bounds.startItem
	}
	return len(bounds.getItems(x, bounds.firstLeaf)) + (bounds.getLeafCount()-2)*meanLeafItemCount + bounds.endItem
}

// ListChanges adds the changes of the keys of interval within one leaf to list. It removes those keys
// from interval, and returns their number and whether nothing remains.
func (x *Index) ListChanges(interval *Interval, list *ChangeList) (itemCount int, done bool) {
	bounds := x.findBounds(interval)
	items := bounds.getItems(x, bounds.firstLeaf)
	x.prefetchItems(items)
	for _, id := range items {
		for !x.appendVersions(x.items.getItem(id), list) {
			list.LastCursor -= (list.LastCursor - list.AfterCursor) / 2
			list.Cursors = slices.DeleteFunc(list.Cursors, func(cursor uint64) bool { return cursor > list.LastCursor })
		}
	}
	if bounds.getLeafCount() > 1 {
		interval.resumeAt(x.leaves[bounds.firstLeaf+1].lowerBound, false)
	}
	return len(items), bounds.getLeafCount() == 1
}

// appendVersions returns false if list has no room for all changes of s. It has room if it spans one cursor.
func (x *Index) appendVersions(s *item, list *ChangeList) bool {
	revision, id := x.findRevision(s, list.LastCursor)
	for revision != nil && revision.Version > list.AfterCursor {
		if count := len(list.Cursors); count == 0 || list.Cursors[count-1] != revision.Version {
			if count == list.MaxCount {
				return false
			}
			list.Cursors = append(list.Cursors, revision.Version)
		}
		entry := x.getHistoryEntry(id)
		if entry == nil {
			break
		}
		revision, id = &entry.revision, id.followLink(entry.previousDistance)
	}
	return true
}
