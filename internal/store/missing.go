package store

import (
	"slices"

	"github.com/dosmark/tidemark/internal/store/index"
)

// MissingValues lists the values that were missing at one time, in version
// order, which is roughly their order on a peer's disk. It needs 16 bytes for each.
type MissingValues struct {
	state *state
	index *index.Index // the only one in which ids are valid
	ids   []index.ValueID
}

// ListMissingValues lists the missing values of the keys at the head.
func (r *valueReader) ListMissingValues() *MissingValues {
	list := &MissingValues{state: r.state, index: r.getIndex(), ids: make([]index.ValueID, 0, r.GetHead().MissingCount)}
	var sweep index.Sweep
	runSteps(r.mutex.GetReader(), func() bool {
		return list.index.SweepValues(&sweep, sweepStepLength, func(id index.ValueID, revision *index.Revision) {
			if revision.IsValueMissing() {
				list.ids = append(list.ids, id)
			}
		})
	})
	index.SortValueIDs(list.ids)
	return list
}

func (s *state) getIndex() *index.Index {
	defer s.mutex.RLock().Unlock()
	return s.index
}

// GetLength returns the length of the list.
func (m *MissingValues) GetLength() int { return len(m.ids) }

// GetVersion returns the version of the element at position.
func (m *MissingValues) GetVersion(position int) uint64 { return m.ids[position].Version }

// IsOutdated reports whether a snapshot has replaced the index that the list describes.
func (m *MissingValues) IsOutdated() bool { return m.index != m.state.getIndex() }

// GetRefs returns the elements in [start, end) that are still missing and not superseded.
func (m *MissingValues) GetRefs(start, end int) []ValueRef {
	_, refs := m.state.resolveValueIDs(m.index, m.ids[start:end], func(value *index.Value) bool {
		return value.IsValueMissing() && !value.Superseded
	})
	return refs
}

// resolveValueIDs returns those of ids that are still retained in source and
// that isSelected accepts, and a ValueRef for each.
func (s *state) resolveValueIDs(source *index.Index, ids []index.ValueID, isSelected func(*index.Value) bool) ([]index.ValueID, []ValueRef) {
	selected, refs := make([]index.ValueID, 0, len(ids)), make([]ValueRef, 0, len(ids))
	keys := make([]byte, 0, len(ids)*typicalKeySize)
	var value index.Value
	runGroups(s.mutex.GetReader(), ids, func(_ int, group []index.ValueID) {
		source.PrefetchValues(len(group), func(i int) index.ValueID { return group[i] })
		for _, id := range group {
			var found bool
			if value, found = source.GetValue(id); found && isSelected(&value) {
				keys = append(keys, value.Key...)
				refs = append(refs, ValueRef{Key: slices.Clip(keys[len(keys)-len(value.Key):]), Version: id.Version, Size: value.GetStoredSize()})
				selected = append(selected, id)
			}
		}
	})
	return selected, refs
}
