package clusterstate

import "slices"

// maxChangeRecordCount bounds the memory of a table's list of changes. A follower scans the table once for each such list.
const maxChangeRecordCount = 8192

// changeRecord is an element of an immutable list of changed keys, which begins with the latest.
type changeRecord struct {
	key      string
	previous *changeRecord
	count    int
}

func (c *changeRecord) appendKey(key string) *changeRecord {
	if c == nil || c.count == maxChangeRecordCount {
		return &changeRecord{key: key, count: 1}
	}
	return &changeRecord{key: key, previous: c, count: c.count + 1}
}

// ListChangedKeys returns, in order, each key whose row differs from that in previous, and perhaps others that were changed back.
// If r is a version of Agents that follows previous, the time usually does not depend on the size of the table.
func (r *Rows) ListChangedKeys(previous *Rows) []string {
	if r == previous {
		return nil
	}
	keys, isComplete := r.listRecordedKeys(previous)
	if !isComplete {
		keys = r.compareRows(previous)
	}
	slices.Sort(keys)
	return slices.Compact(keys)
}

func (r *Rows) listRecordedKeys(previous *Rows) (keys []string, isComplete bool) {
	if r == nil || previous == nil {
		return nil, false
	}
	for record := r.latestChange; record != nil; record = record.previous {
		if record == previous.latestChange {
			return keys, true
		}
		keys = append(keys, record.key)
	}
	return nil, false
}

func (r *Rows) compareRows(previous *Rows) (keys []string) {
	if r != nil {
		r.values.Scan(func(key string, row versionedValue) bool {
			if previous.getRow(key) != row {
				keys = append(keys, key)
			}
			return true
		})
	}
	for key := range previous.ListFrom("") {
		if r.GetValue(key) == "" {
			keys = append(keys, key)
		}
	}
	return keys
}

func (r *Rows) getRow(key string) (row versionedValue) {
	if r != nil {
		row, _ = r.values.Get(key)
	}
	return row
}
