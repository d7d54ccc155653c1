package store

import (
	"fmt"
	"sync"

	"github.com/dosmark/tidemark/internal/model/compression"
	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/store/index"
	"github.com/dosmark/tidemark/internal/store/segment"
)

// filler gives values new locations: those from peers, and those that compaction copies.
type filler struct {
	*state
	buffers *writeBuffers
	values  *valueReader
	// fillMutex lets only one of many FillValues calls compete with Apply for mutex.
	fillMutex sync.Mutex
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
func (f *filler) FillValues(records []kv.Record) error {
	if err := f.buffers.limitBacklog(); err != nil {
		return err
	}
	target := f.getIndex()
	moves, err := f.verifyFill(target, records)
	if err != nil {
		return err
	}
	sealed, err := f.moveValues(target, moves)
	if err != nil {
		return err
	}
	f.changed.Broadcast()
	return f.buffers.flushSegments(sealed)
}

func (f *filler) verifyFill(target *index.Index, records []kv.Record) ([]valueMove, error) {
	values := make([]index.Value, len(records))
	ids := make([]index.ValueID, len(records))
	runGroups(f.mutex.GetReader(), records, func(start int, group []kv.Record) {
		target.PrefetchKeys(len(group), func(i int) []byte { return group[i].Key })
		for i, record := range group {
			ids[start+i] = target.FindValue(record.Key, record.Version)
			values[start+i], _ = target.GetValue(ids[start+i])
		}
	})
	moves := make([]valueMove, 0, len(records))
	for i, record := range records {
		if expected := &values[i].Revision; expected.IsValueMissing() {
			if err := f.values.verifyStored(record.Value, expected); err != nil {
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
func (f *filler) moveValues(target *index.Index, moves []valueMove) (sealed []*segment.Segment, err error) {
	f.fillMutex.Lock()
	defer f.fillMutex.Unlock()
	if f.closed.Load() {
		return nil, ErrClosed
	}
	head := f.GetHead()
	for i := range moves {
		moves[i].value.Data = head.convertValue(moves[i].value)
	}
	runGroups(f.mutex, moves, func(_ int, group []valueMove) {
		target.PrefetchValues(len(group), func(i int) index.ValueID { return group[i].id })
		for _, move := range group {
			if value, found := target.GetValue(move.id); found && move.value.Data != nil {
				location := f.buffers.bufferValue(value.Key, value.Version, move.value.Data)
				target.SetLocation(move.id, location, uint32(len(move.value.Data)))
				if f.buffers.values.segment == nil {
					sealed = append(sealed, f.segments[location.Segment])
				}
			}
		}
		f.refreshHead()
	})
	return sealed, nil
}
