package store

import (
	"fmt"
	"slices"
	"sync"

	"github.com/dosmark/tidemark/internal/model/compression"
	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/platform/syncutil"
	"github.com/dosmark/tidemark/internal/store/index"
	"github.com/dosmark/tidemark/internal/store/segment"
)

// groupsPerSegment bounds how far a values segment exceeds Options.SegmentSize.
const groupsPerSegment = 32

// filler gives values new locations: those from peers, and those that compaction copies.
type filler struct {
	*state
	buffers *writeBuffers
	values  *valueReader
	// Each move holds fillMutex for reading, so that Close and the retirement of dictionaries can exclude all.
	fillMutex sync.RWMutex
	// appendMutex is held from the append of a group until the index refers to it. It
	// also lets only one of many FillValues calls compete with Apply for mutex.
	appendMutex sync.Mutex
}

// valueMove is a verified value that is to get a new location.
type valueMove struct {
	key               []byte
	id                index.ValueID
	value             compression.StoredValue
	isFromWarmSegment bool
}

var moveBuffers = syncutil.NewFreeList(func() *[]valueMove { return new([]valueMove) })

// FillValues supplies missing values, by the Key, Version and stored form of each
// record. They are readable when it returns. It ignores those
// that are not missing, and stores none if any contradicts the index.
//
// A call that completes a segment also writes it, so callers run no faster than the disk.
func (f *filler) FillValues(records []kv.Record) error {
	if err := f.buffers.limitBacklog(); err != nil {
		return fmt.Errorf("%w: %w", ErrBacklogFull, err)
	}
	var sealed []*segment.Segment
	for _, target := range f.listIndexes() {
		full, err := f.fillIndex(target, records)
		if err != nil {
			return err
		}
		sealed = append(sealed, full...)
	}
	if f.GetHead().IsComplete() {
		f.valueCache.removeValues()
	}
	f.changed.Broadcast()
	return f.buffers.flushSegments(sealed)
}

// fillIndex returns the segments that it sealed.
func (f *filler) fillIndex(target *index.Index, records []kv.Record) ([]*segment.Segment, error) {
	buffer := moveBuffers.Get()
	defer moveBuffers.Put(buffer)
	*buffer = slices.Grow((*buffer)[:0], len(records))
	defer clear((*buffer)[:len(records)]) // So as not to retain the records.
	moves, err := f.appendVerifiedMoves(*buffer, target, records)
	if err != nil {
		return nil, err
	}
	isCached := f.directory.ShouldCacheBases()
	for i := range moves {
		moves[i].isFromWarmSegment = isCached
	}
	return f.moveValues(target, moves)
}

// appendVerifiedMoves also records the secure hashes that target lacks, if all records are valid.
func (f *filler) appendVerifiedMoves(moves []valueMove, target *index.Index, records []kv.Record) ([]valueMove, error) {
	var values [index.GroupLength]index.Value
	var newHashes []valueHash
	for group := range slices.Chunk(records, index.GroupLength) {
		readLock := f.mutex.RLock()
		target.PrefetchKeys(len(group), func(i int) []byte { return group[i].Key })
		for i := range group {
			values[i], _ = target.FindValue(group[i].Key, group[i].Version)
		}
		readLock.Unlock()
		for i, record := range group {
			if expected := &values[i]; expected.IsValueMissing() {
				hash, err := f.values.verifyFetched(record.Value, &expected.Revision)
				if err != nil {
					return nil, fmt.Errorf("key %q: %w", record.Key, err)
				}
				if hash != expected.SecureHash {
					newHashes = append(newHashes, valueHash{expected.ID, hash})
				}
				moves = append(moves, valueMove{key: record.Key, id: expected.ID, value: compression.StoredValue{Data: record.Value, Size: int(expected.ValueSize)}})
			}
		}
	}
	f.recordValueHashes(target, newHashes)
	return moves, nil
}

// moveValues appends values to the open values segment and points target at them,
// unless they were trimmed meanwhile. It returns the segments that it sealed. If a
// snapshot has replaced target, the copies are garbage for the next checkpoint.
func (f *filler) moveValues(target *index.Index, moves []valueMove) (sealed []*segment.Segment, err error) {
	f.fillMutex.RLock()
	defer f.fillMutex.RUnlock()
	if f.closed.Load() {
		return nil, ErrClosed
	}
	head := f.GetHead()
	for i := range moves {
		moves[i].value.Data = head.convertValue(moves[i].value)
	}
	moves = slices.DeleteFunc(moves, func(move valueMove) bool { return move.value.Data == nil })
	for len(moves) > 0 {
		group, length := encodeValueGroup(moves, min(int(f.options.SegmentSize/groupsPerSegment), segment.GroupBufferSize))
		if full := f.appendGroup(target, group, moves[:length]); full != nil {
			sealed = append(sealed, full)
		}
		moves = moves[length:]
	}
	return sealed, nil
}

// encodeValueGroup encodes the first length of moves: as many as fit in maxSize, and at least one.
func encodeValueGroup(moves []valueMove, maxSize int) (group *segment.ValueGroup, length int) {
	var bodySize, footerSize int
	for _, move := range moves {
		valueSize, entrySize := len(move.value.Data), segment.ValueEntryOverhead+len(move.key)
		if length > 0 && bodySize+valueSize+footerSize+entrySize > maxSize {
			break
		}
		bodySize, footerSize = bodySize+valueSize, footerSize+entrySize
		length++
	}
	group = segment.NewValueGroup(bodySize, footerSize)
	group.IsFromWarmSegment = moves[0].isFromWarmSegment
	for _, move := range moves[:length] {
		group.AddValue(move.key, move.id.Version, move.value.Data)
	}
	return group, length
}

// appendGroup returns the segment that group has completed, if any.
func (f *filler) appendGroup(target *index.Index, group *segment.ValueGroup, moves []valueMove) (sealed *segment.Segment) {
	f.appendMutex.Lock()
	defer f.appendMutex.Unlock()
	f.mutex.Lock()
	location := f.buffers.bufferValues(group)
	if f.buffers.values.segment == nil {
		sealed = f.segments[location.Segment]
	}
	f.mutex.Unlock()
	runGroups(f.mutex, moves, func(start int, step []valueMove) {
		target.PrefetchValues(len(step), func(i int) index.ValueID { return step[i].id })
		for i := range step {
			size := uint32(len(step[i].value.Data))
			if _, found := target.GetValue(step[i].id); found {
				target.SetLocation(step[i].id, location, size)
			}
			location.Offset += size
		}
		if start+len(step) == len(moves) {
			f.refreshHead()
		}
	})
	return sealed
}
