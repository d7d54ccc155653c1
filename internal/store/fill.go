package store

import (
	"fmt"
	"slices"

	"github.com/dosmark/tidemark/internal/model/compression"
	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/store/index"
	"github.com/dosmark/tidemark/internal/store/segment"
)

// MissingValues lists the values that were missing at one time, in version
// order, which is roughly their order on a peer's disk. It needs 16 bytes for each.
type MissingValues struct {
	reader *Reader
	index  *index.Index // the only one in which ids are valid
	ids    []index.ValueID
}

// ListMissingValues lists the missing values of the keys at the head.
func (r *Reader) ListMissingValues() *MissingValues {
	list := &MissingValues{reader: r, index: r.getIndex(), ids: make([]index.ValueID, 0, r.GetHead().MissingCount)}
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

func (r *Reader) getIndex() *index.Index {
	defer r.mutex.RLock().Unlock()
	return r.index
}

// GetLength returns the length of the list.
func (m *MissingValues) GetLength() int { return len(m.ids) }

// GetVersion returns the version of the element at position.
func (m *MissingValues) GetVersion(position int) uint64 { return m.ids[position].Version }

// IsOutdated reports whether a snapshot has replaced the index that the list describes.
func (m *MissingValues) IsOutdated() bool { return m.index != m.reader.getIndex() }

// GetRefs returns the elements in [start, end) that are still missing and not superseded.
func (m *MissingValues) GetRefs(start, end int) []ValueRef {
	_, refs := m.reader.resolveValueIDs(m.index, m.ids[start:end], func(value *index.Value) bool {
		return value.IsValueMissing() && !value.Superseded
	})
	return refs
}

// resolveValueIDs returns those of ids that are still retained in source and
// that isSelected accepts, and a ValueRef for each.
func (r *Reader) resolveValueIDs(source *index.Index, ids []index.ValueID, isSelected func(*index.Value) bool) ([]index.ValueID, []ValueRef) {
	selected, refs := make([]index.ValueID, 0, len(ids)), make([]ValueRef, 0, len(ids))
	var keys []byte
	var value index.Value
	runGroups(r.mutex.GetReader(), ids, func(_ int, group []index.ValueID) {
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

// valueMove is a verified value that is to get a new location.
type valueMove struct {
	id    index.ValueID
	value compression.StoredValue
}

// FillValues supplies missing values, by the Key, Version and stored form of each
// record, and retains them. They are readable when it returns. It ignores those
// that are not missing, and stores none if any contradicts the index.
//
// A call that completes a segment also writes it, so callers run no faster than the disk.
func (s *Store) FillValues(records []kv.Record) error {
	if err := s.limitBacklog(); err != nil {
		return err
	}
	target := s.getIndex()
	moves, err := s.verifyFill(target, records)
	if err != nil {
		return err
	}
	sealed, err := s.moveValues(target, moves)
	if err != nil {
		return err
	}
	s.changed.Broadcast()
	return s.flushSegments(sealed)
}

func (s *Store) verifyFill(target *index.Index, records []kv.Record) ([]valueMove, error) {
	values := make([]index.Value, len(records))
	ids := make([]index.ValueID, len(records))
	runGroups(s.mutex.GetReader(), records, func(start int, group []kv.Record) {
		target.PrefetchKeys(len(group), func(i int) []byte { return group[i].Key })
		for i, record := range group {
			ids[start+i] = target.FindValue(record.Key, record.Version)
			values[start+i], _ = target.GetValue(ids[start+i])
		}
	})
	moves := make([]valueMove, 0, len(records))
	for i, record := range records {
		if expected := &values[i].Revision; expected.IsValueMissing() {
			if err := s.verifyStored(record.Value, expected); err != nil {
				return nil, fmt.Errorf("key %q: %w", record.Key, err)
			}
			moves = append(moves, valueMove{id: ids[i], value: compression.StoredValue{Data: record.Value, Size: int(expected.ValueSize)}})
		}
	}
	return moves, nil
}

// moveValues appends values to the open values segment and points target at them,
// unless they were trimmed meanwhile. It returns the segments that it sealed. If a
// snapshot has replaced target, the copies are garbage for the next checkpoint.
func (s *Store) moveValues(target *index.Index, moves []valueMove) (sealed []*segment.Segment, err error) {
	s.fillMutex.Lock()
	defer s.fillMutex.Unlock()
	if s.closed.Load() {
		return nil, ErrClosed
	}
	head := s.GetHead()
	for i := range moves {
		moves[i].value.Data = head.convertValue(moves[i].value)
	}
	runGroups(s.mutex, moves, func(_ int, group []valueMove) {
		target.PrefetchValues(len(group), func(i int) index.ValueID { return group[i].id })
		for _, move := range group {
			if value, found := target.GetValue(move.id); found && move.value.Data != nil {
				location := s.bufferValue(value.Key, value.Version, move.value.Data)
				target.SetLocation(move.id, location, uint32(len(move.value.Data)))
				if s.buffers.values.segment == nil {
					sealed = append(sealed, s.segments[location.Segment])
				}
			}
		}
		s.refreshHead()
	})
	return sealed, nil
}
