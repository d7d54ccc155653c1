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

// ListMissingValues lists the missing values of the keys at the head, or of the staged index if there is one.
func (r *valueReader) ListMissingValues() *MissingValues {
	list := &MissingValues{state: r.state, index: r.listIndexes()[0], ids: make([]index.ValueID, 0, r.GetHead().CopyTarget.MissingCount)}
	var sweep index.Sweep
	runSteps(r.mutex.GetReader(), func() bool {
		return list.index.SweepValues(&sweep, lockStepLength, func(id index.ValueID, revision *index.Revision) {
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
func (m *MissingValues) IsOutdated() bool { return m.index != m.state.listIndexes()[0] }

// RefBuffer is the memory of a list of ValueRefs, which later lists reuse. The zero value is ready to use.
type RefBuffer struct {
	refs []ValueRef
	// ids has an element for each of refs.
	ids  []index.ValueID
	keys []byte
}

// GetRefs returns the elements in [start, end) that are still missing and not superseded.
func (m *MissingValues) GetRefs(start, end int) []ValueRef {
	return m.GetRefsInto(new(RefBuffer), start, end)
}

// GetRefsInto is GetRefs into a buffer that it grows. The result is valid until the buffer is used again.
func (m *MissingValues) GetRefsInto(buffer *RefBuffer, start, end int) []ValueRef {
	m.state.resolveValueIDs(buffer, m.index, m.ids[start:end], func(value *index.Value) bool {
		return value.IsValueMissing() && !value.Superseded
	})
	return buffer.refs
}

// resolveValueIDs fills buffer with those of ids that are still retained in source and that isSelected accepts.
func (s *state) resolveValueIDs(buffer *RefBuffer, source *index.Index, ids []index.ValueID, isSelected func(*index.Value) bool) {
	buffer.refs, buffer.ids = slices.Grow(buffer.refs[:0], len(ids)), slices.Grow(buffer.ids[:0], len(ids))
	buffer.keys = slices.Grow(buffer.keys[:0], len(ids)*typicalKeySize)
	var value index.Value
	runGroups(s.mutex.GetReader(), ids, func(_ int, group []index.ValueID) {
		source.PrefetchValues(len(group), func(i int) index.ValueID { return group[i] })
		for _, id := range group {
			var found bool
			value, found = source.GetValue(id)
			if found && isSelected(&value) {
				keyOffset := len(buffer.keys)
				buffer.keys = append(buffer.keys, value.Key...)
				buffer.refs = append(buffer.refs, ValueRef{Key: slices.Clip(buffer.keys[keyOffset:]), Version: id.Version, Size: value.GetStoredSize()})
				buffer.ids = append(buffer.ids, id)
			}
		}
	})
}
