// Package clusterstate holds what must be the same on every node but is not user
// data (I14). A change does not advance the cursor. It advances the state's own version, which its rows record.
package clusterstate

import (
	"iter"
	"slices"
	"sync"

	"github.com/tidwall/btree"
)

// State is an immutable set of tables. The nil State is empty.
type State struct {
	tables [tableCount]*Rows
	digest uint64
	// version is the highest version of any change so far.
	version uint64
}

// Rows is one immutable table. The nil Rows is empty. States share the tables that
// they do not change, so the pointer can be the key of a cache of decoded rows.
type Rows struct {
	// copyMutex serializes values.Copy, which changes nothing that a read uses.
	copyMutex sync.Mutex
	values    *btree.Map[string, versionedValue]
	// removalVersion is that of the latest removal. It is the version of every absent row, so a removal needs no tombstone.
	removalVersion uint64
	// latestVersion is that of the latest change.
	latestVersion uint64
	// latestChange is nil except in Agents, the one large table that nodes decode and follow.
	latestChange *changeRecord
}

type versionedValue struct {
	value   string
	version uint64
}

// GetRows returns one table.
func (s *State) GetRows(table Table) *Rows {
	if s == nil {
		return nil
	}
	return s.tables[table]
}

// GetRow returns one row without its version. Its value is "" if it is absent.
func (s *State) GetRow(table Table, key string) Change {
	return Change{Table: table, Key: key, Value: s.GetRows(table).GetValue(key)}
}

// GetVersion returns a version that no row exceeds, and that every later change exceeds.
func (s *State) GetVersion() uint64 {
	if s == nil {
		return 0
	}
	return s.version
}

// AssignVersion returns a copy of changes with the version that follows that of s.
func (s *State) AssignVersion(changes ...Change) []Change {
	versioned := slices.Clone(changes)
	for i := range versioned {
		if versioned[i].Table != ReportRequests {
			versioned[i].Version = s.GetVersion() + 1
		}
	}
	return versioned
}

// GetDigest returns the state's part of batch.Position.Digest.
func (s *State) GetDigest() uint64 {
	if s == nil {
		return 0
	}
	return s.digest
}

// ListChanges iterates over the changes that build the state from an empty one, ordered by table and key.
// A table from which a row was removed begins with a removal, which holds the version of its absent rows.
func (s *State) ListChanges() iter.Seq[Change] {
	return func(yield func(Change) bool) {
		for table := range tableCount {
			rows := s.GetRows(table)
			if rows != nil && rows.removalVersion != 0 && !yield(rows.getLatestRemoval(table)) {
				return
			}
			for key, value := range rows.ListFrom("") {
				if !yield(Change{Table: table, Key: key, Value: value, Version: rows.GetVersion(key)}) {
					return
				}
			}
		}
	}
}

// ApplyChanges returns the state after changes, in time logarithmic in the size of the tables.
func (s *State) ApplyChanges(changes ...Change) *State {
	if len(changes) == 0 {
		return s
	}
	var next State
	if s != nil {
		next = *s
	}
	for _, change := range changes {
		if shared := s.GetRows(change.Table); next.tables[change.Table] == shared {
			next.tables[change.Table] = shared.clone()
		}
		next.digest += next.tables[change.Table].applyChange(change)
		next.version = max(next.version, change.Version)
	}
	return &next
}

// applyChange modifies r, which no published State may hold yet, and returns the difference of the digest.
func (r *Rows) applyChange(change Change) (digestDelta uint64) {
	r.latestVersion = max(r.latestVersion, change.Version)
	var previous versionedValue
	if change.Value == "" {
		previous, _ = r.values.Delete(change.Key)
		digestDelta -= r.getLatestRemoval(change.Table).computeHash()
		r.removalVersion = max(r.removalVersion, change.Version)
		digestDelta += r.getLatestRemoval(change.Table).computeHash()
	} else {
		previous, _ = r.values.Set(change.Key, versionedValue{change.Value, change.Version})
		digestDelta += change.computeHash()
	}
	if change.Table == Agents {
		r.latestChange = r.latestChange.appendKey(change.Key)
	}
	change.Value, change.Version = previous.value, previous.version
	return digestDelta - change.computeHash()
}

func (r *Rows) getLatestRemoval(table Table) Change {
	return Change{Table: table, Version: r.removalVersion}
}

func (r *Rows) clone() *Rows {
	if r == nil {
		return &Rows{values: new(btree.Map[string, versionedValue])}
	}
	r.copyMutex.Lock()
	defer r.copyMutex.Unlock()
	return &Rows{values: r.values.Copy(), removalVersion: r.removalVersion, latestVersion: r.latestVersion, latestChange: r.latestChange}
}

// GetValue returns the value of key, or "" if it is absent.
func (r *Rows) GetValue(key string) string {
	if r == nil {
		return ""
	}
	row, _ := r.values.Get(key)
	return row.value
}

// GetVersion returns the version of the latest change of key. For an absent key, that is an upper bound.
func (r *Rows) GetVersion(key string) uint64 {
	if r == nil {
		return 0
	}
	row, isFound := r.values.Get(key)
	if !isFound {
		return r.removalVersion
	}
	return row.version
}

// GetLatestVersion returns the version of the latest change of any row, or 0.
func (r *Rows) GetLatestVersion() uint64 {
	if r == nil {
		return 0
	}
	return r.latestVersion
}

// GetCount returns the number of rows.
func (r *Rows) GetCount() int {
	if r == nil {
		return 0
	}
	return r.values.Len()
}

// ListFrom iterates over the keys from firstKey on, in order, with their values.
func (r *Rows) ListFrom(firstKey string) iter.Seq2[string, string] {
	return func(yield func(key, value string) bool) {
		if r != nil {
			r.values.Ascend(firstKey, func(key string, row versionedValue) bool { return yield(key, row.value) })
		}
	}
}
