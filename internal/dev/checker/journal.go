package checker

import (
	"cmp"
	"maps"
	"slices"
	"sort"
)

// journal is the oracle: the changes that the saved writes make when they are
// applied in cursor order to an empty key space.
type journal struct {
	// changes is ordered by cursor, then key. A deletion has no WriteID.
	changes []Record
	// changesByKey holds the same changes for each key.
	changesByKey map[Key][]Record
}

// replayWrites builds the journal of the writes at the given cursors.
func replayWrites(writesByCursor map[uint64]*Write) *journal {
	j := &journal{changesByKey: map[Key][]Record{}}
	for _, cursor := range slices.Sorted(maps.Keys(writesByCursor)) {
		write := writesByCursor[cursor]
		var changes []Record
		for _, key := range write.Puts {
			changes = append(changes, Record{Key: key, WriteID: write.ID, Count: write.Count, Version: cursor})
		}
		for _, key := range write.listDeletedKeys() {
			if j.getRecord(key, cursor).Version != 0 {
				changes = append(changes, Record{Key: key, Version: cursor})
			}
		}
		slices.SortFunc(changes, compareChanges)
		j.changes = append(j.changes, changes...)
		for _, change := range changes {
			j.changesByKey[change.Key] = append(j.changesByKey[change.Key], change)
		}
	}
	return j
}

func (w *Write) listDeletedKeys() []Key {
	keys := slices.Clone(w.Deletes)
	for _, group := range w.DeletedGroups {
		keys = append(keys, group.listKeys()...)
	}
	return keys
}

func (g Group) listKeys() []Key {
	keys := make([]Key, groupSize)
	for offset := range keys {
		keys[offset] = g.getKey(offset)
	}
	return keys
}

func compareChanges(a, b Record) int {
	return cmp.Or(cmp.Compare(a.Version, b.Version), cmp.Compare(a.Key, b.Key))
}

// countChangesThrough returns how many of the ordered changes are at or before cursor.
func countChangesThrough(changes []Record, cursor uint64) int {
	return sort.Search(len(changes), func(index int) bool { return changes[index].Version > cursor })
}

// getRecord returns the state of key at cursor.
func (j *journal) getRecord(key Key, cursor uint64) Record {
	changes := j.changesByKey[key]
	if count := countChangesThrough(changes, cursor); count > 0 && changes[count-1].WriteID != 0 {
		return changes[count-1]
	}
	return Record{Key: key}
}

// getRecords returns the records that read must show at its cursor.
func (j *journal) getRecords(read *Read) []Record {
	keys := read.Keys
	if keys == nil && read.Group == AllGroups {
		keys = slices.Sorted(maps.Keys(j.changesByKey))
	} else if keys == nil {
		keys = read.Group.listKeys()
	}
	records := make([]Record, 0, len(keys))
	for _, key := range keys {
		if record := j.getRecord(key, read.Cursor); record.Version != 0 || read.Keys != nil {
			records = append(records, record)
		}
	}
	return records
}

// hasChangedSince reports whether read would show other records at cursor, if that is after its own.
func (j *journal) hasChangedSince(read *Read, cursor uint64) bool {
	later := *read
	later.Cursor = cursor
	return cursor > read.Cursor && !slices.Equal(j.getRecords(read), j.getRecords(&later))
}

// getChanges returns the changes to group after one cursor and through another.
func (j *journal) getChanges(group Group, afterCursor, throughCursor uint64) []Record {
	var changes []Record
	for _, change := range j.changes[countChangesThrough(j.changes, afterCursor):] {
		if change.Version > throughCursor {
			break
		}
		if group.containsKey(change.Key) {
			changes = append(changes, change)
		}
	}
	return changes
}

func (j *journal) satisfiesConditions(conditions []Condition, cursor uint64) bool {
	return !slices.ContainsFunc(conditions, func(condition Condition) bool {
		return j.getRecord(condition.Key, cursor).Version != condition.Version
	})
}
